package dev.marisol.services.store.leadership;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;

/**
 * Keeps a replica from repeating a transfer that was undone. It outlives the replica's terms, and
 * doubles the interval between transfers to one follower for as long as they recur.
 */
public final class TransferBackoff {
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(16);

  private final NanoClock clock;
  private final long[] intervalNanos;
  private final long[] lastTransferNanos;

  public TransferBackoff(int replicaCount, NanoClock clock) {
    this.clock = clock;
    this.intervalNanos = new long[replicaCount];
    this.lastTransferNanos = new long[replicaCount];
  }

  boolean allowsTransfer(int follower) {
    return intervalNanos[follower] == 0 || getElapsedNanos(follower) >= intervalNanos[follower];
  }

  void recordTransfer(int follower) {
    intervalNanos[follower] =
        intervalNanos[follower] == 0 || getElapsedNanos(follower) > 2 * MAX_INTERVAL_NANOS
            ? MIN_INTERVAL_NANOS
            : Math.min(2 * intervalNanos[follower], MAX_INTERVAL_NANOS);
    lastTransferNanos[follower] = clock.nanoTime();
  }

  private long getElapsedNanos(int follower) {
    return clock.nanoTime() - lastTransferNanos[follower];
  }
}
