package dev.marisol.runtime.rpc;

import dev.marisol.controls.Timer;
import org.jspecify.annotations.Nullable;

/** A call that awaits its reply, with its links in {@link PendingCalls} and {@link CallTable}. */
final class PendingCall {
  final long callId;
  final long expiryNanos;
  final ReplyHandler handler;
  @Nullable PendingCall previous;
  @Nullable PendingCall next;
  @Nullable PendingCall nextInBucket;

  /** Set if the call expires before {@code expiryNanos}, which then only orders the list. */
  @Nullable Timer ownTimer;

  PendingCall(long callId, long expiryNanos, ReplyHandler handler) {
    this.callId = callId;
    this.expiryNanos = expiryNanos;
    this.handler = handler;
  }

  void cancelOwnTimer() {
    if (ownTimer != null) {
      ownTimer.cancel();
    }
  }
}
