package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The least time between the polls of a loop that stalls repeatedly. At a moderate load, wake-ups
 * take most of a loop's CPU. A process that is short of CPU pays for them with stalls that are
 * longer than the waits that they save. See journal/wake-ups-used-the-cpu-quota.md.
 */
final class StallBackoff {
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(15);

  /** A pause or a collection is a single stall, and says nothing about the next second. */
  private static final int MIN_STALL_COUNT = 3;

  private static final long MAX_STALL_GAP_NANOS = SECONDS.toNanos(1);

  /** A refusal that passes through the loop twice must still take under 50 ms. */
  private static final long MAX_CYCLE_NANOS = MILLISECONDS.toNanos(15);

  private static final long MIN_CYCLE_NANOS = MILLISECONDS.toNanos(2);

  /** Only a shorter cycle shows whether the shortage has ended. */
  private static final double HALF_LIFE_NANOS = (double) SECONDS.toNanos(3);

  /** Every refusal behind such a stall is late, however little of the work it interrupts. */
  private static final long LONG_STALL_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A long stall this soon after another shows that sleeping does not fit the loop into its CPU. It
   * then only delays input, so it is suspended for one half-life.
   */
  private static final long MIN_USEFUL_RUN_NANOS = 2 * MAX_CYCLE_NANOS;

  private static final long RATE_WINDOW_NANOS = MILLISECONDS.toNanos(100);

  private int stallCount;
  private long stallEndNanos;
  private long suspensionEndNanos;
  private boolean isSuspended;
  private long decayStartNanos;
  private long initialCycleNanos;
  private long cycleNanos;
  private long windowStartNanos;
  private long eventCount;
  private long eventIntervalNanos = Long.MAX_VALUE;

  StallBackoff(long nowNanos) {
    stallEndNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  void recordEvents(int count) {
    eventCount += count;
  }

  /** Records a poll at {@code nowNanos}, from which the loop was kept for {@code delayNanos}. */
  void recordPoll(long nowNanos, long delayNanos) {
    if (nowNanos - windowStartNanos > RATE_WINDOW_NANOS) {
      eventIntervalNanos = (nowNanos - windowStartNanos) / Math.max(1, eventCount);
      eventCount = 0;
      windowStartNanos = nowNanos;
      cycleNanos = computeCycleNanos(nowNanos);
      isSuspended &= nowNanos - suspensionEndNanos < 0;
    }
    if (delayNanos < MIN_STALL_NANOS) {
      return;
    }
    long runNanos = nowNanos - delayNanos - stallEndNanos;
    stallEndNanos = nowNanos;
    if (isActive() && delayNanos > LONG_STALL_NANOS && runNanos < MIN_USEFUL_RUN_NANOS) {
      isSuspended = true;
      suspensionEndNanos = nowNanos + (long) HALF_LIFE_NANOS;
    }
    boolean isRepeated = runNanos < MAX_STALL_GAP_NANOS;
    stallCount = isRepeated ? Math.min(stallCount + 1, MIN_STALL_COUNT) : 1;
    if (stallCount == MIN_STALL_COUNT || (cycleNanos > 0 && isRepeated)) {
      cycleNanos = Math.max(cycleNanos, Math.min(MAX_CYCLE_NANOS, delayNanos / 2));
      initialCycleNanos = cycleNanos;
      decayStartNanos = nowNanos;
    }
  }

  boolean isActive() {
    return cycleNanos > 0;
  }

  /**
   * Returns 0 if the loop has not stalled, stalls despite sleeping, or has so few events that
   * blocking wakes it less.
   */
  long getMinCycleNanos() {
    return !isSuspended && eventIntervalNanos < 2 * cycleNanos ? cycleNanos : 0;
  }

  private long computeCycleNanos(long nowNanos) {
    double factor = StrictMath.pow(0.5, (double) (nowNanos - decayStartNanos) / HALF_LIFE_NANOS);
    long decayedNanos = (long) (factor * (double) initialCycleNanos);
    return decayedNanos < MIN_CYCLE_NANOS ? 0 : decayedNanos;
  }
}
