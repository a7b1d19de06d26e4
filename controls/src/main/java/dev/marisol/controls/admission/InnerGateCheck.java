package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * Asks the gate of a {@link GatedDataSource} before a request of one route starts, if that gate
 * cannot shed the route's requests later. A handler that waits for two queries in tasks is an
 * example. Its requests would otherwise take the pool from all others, whatever their priority.
 * Thread-safe.
 */
final class InnerGateCheck {
  /** The weight of the latest request in {@link #unsheddableShare}. */
  private static final double SHARE_WEIGHT = 1.0 / 16;

  /** Below this share, most of the requests that the check sheds might not need the pool. */
  private static final double MIN_UNSHEDDABLE_SHARE = 0.25;

  /** The check goes on for this long after its last refusal or unsheddable request. */
  private static final long CHECK_NANOS = 1_000_000_000;

  private final WorkerGate innerGate;
  private double unsheddableShare;
  private long endNanos;

  InnerGateCheck(WorkerGate innerGate, long nowNanos) {
    this.innerGate = innerGate;
    endNanos = nowNanos;
  }

  /** Records that a running request got its first connection without the chance of a shed. */
  synchronized void recordUnsheddableConnection(long nowNanos) {
    unsheddableShare = Math.min(1, unsheddableShare + SHARE_WEIGHT);
    if (unsheddableShare > MIN_UNSHEDDABLE_SHARE) {
      endNanos = nowNanos + CHECK_NANOS;
    }
  }

  /** Records a request that is about to start, and returns the inner gate's refusal or null. */
  @Nullable Permit findRefusal(RequestContext context, long nowNanos) {
    if (!recordRequest(nowNanos)) {
      return null;
    }
    Permit refusal = innerGate.findRefusal(context);
    if (refusal != null) {
      synchronized (this) {
        endNanos = nowNanos + CHECK_NANOS;
      }
    }
    return refusal;
  }

  /** Returns whether the check applies. */
  private synchronized boolean recordRequest(long nowNanos) {
    unsheddableShare *= 1 - SHARE_WEIGHT;
    return nowNanos - endNanos < 0;
  }
}
