package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Lowers the wait limits of an {@link EventLoopQueue} that does not drain.
 *
 * <p>A long queue absorbs a burst or a pause, but only once. If it stays, it lowers the loop's
 * capacity: waiting requests leave the processor's caches, the collector copies them, and their
 * callers hedge. A loop that was just under its capacity then stays overloaded.
 *
 * <p>The limits are multiplied by {@code max(0.1, 1 - standingTime / 2.5 s)}. With a timeout of 1
 * s, a first attempt may wait 700 ms at first and 70 ms in the end, and a retry 250 and 25 ms. So a
 * lasting overload of retries gets only the capacity that first attempts leave. The fall is
 * gradual, since a sudden one would refuse every arrival until the queue had shrunk. See
 * journal/standing-loop-queue.md. Confined to the loop.
 */
final class StandingQueueTracker {
  private static final long DECAY_NANOS = MILLISECONDS.toNanos(2500);
  private static final double MIN_LIMIT_FACTOR = 0.1;

  /**
   * Time without a queue cancels this multiple of standing time. An overloaded queue can be empty
   * for a moment, as when its requests have expired, and must not get its full length back then.
   */
  private static final int RECOVERY_RATIO = 10;

  private long standingNanos;

  /** Records {@code durationNanos}, during which a queue stood if {@code isStanding}. */
  void recordTime(long durationNanos, boolean isStanding) {
    long changeNanos = Math.min(DECAY_NANOS, durationNanos) * (isStanding ? 1 : -RECOVERY_RATIO);
    standingNanos = Math.max(0, Math.min(DECAY_NANOS, standingNanos + changeNanos));
  }

  double getLimitFactor() {
    return Math.max(MIN_LIMIT_FACTOR, 1 - (double) standingNanos / DECAY_NANOS);
  }
}
