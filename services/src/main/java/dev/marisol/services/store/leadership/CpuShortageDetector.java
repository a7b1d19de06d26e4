package dev.marisol.services.store.leadership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects that a leader has lost CPU: it stalls repeatedly under a load that it has served without
 * stalls in this term. Stalls that come with more load, or with the role, would follow the
 * leadership to a successor. See journal/throttled-leader-kept-its-role.md.
 */
final class CpuShortageDetector {
  private static final long MIN_STALLED_TICK_NANOS = MILLISECONDS.toNanos(70);

  /** A pause delays only one tick, and a brief stall of the whole host often two. */
  private static final int MIN_STALLED_TICK_COUNT = 3;

  /** So many consecutive ticks without a stall show that the leader can serve its load. */
  private static final int MIN_PUNCTUAL_TICK_COUNT = 80;

  private static final int RATE_WINDOW_TICKS = 400;
  private static final double MAX_RATE_RATIO = 1.5;

  private int tickRequestCount;
  private int punctualTickCount;
  private boolean hasKeptUp;
  private double punctualRequestCount;
  private double punctualNanos;
  private int stalledTickCount;
  private long stalledRequestCount;
  private long stalledNanos;

  void recordRequest() {
    tickRequestCount++;
  }

  /** Records a tick that has run {@code intervalNanos} after the previous one. */
  void recordTick(long intervalNanos) {
    if (intervalNanos > MIN_STALLED_TICK_NANOS) {
      punctualTickCount = 0;
      stalledTickCount++;
      stalledRequestCount += tickRequestCount;
      stalledNanos += intervalNanos;
    } else {
      hasKeptUp |= ++punctualTickCount == MIN_PUNCTUAL_TICK_COUNT;
      double decay = 1 - 1.0 / RATE_WINDOW_TICKS;
      punctualRequestCount = decay * punctualRequestCount + tickRequestCount;
      punctualNanos = decay * punctualNanos + (double) intervalNanos;
      clearStalls();
    }
    tickRequestCount = 0;
  }

  /**
   * Returns whether a tick that ran {@code intervalNanos} after the last could prove a shortage.
   */
  boolean isDecisiveTick(long intervalNanos) {
    return stalledTickCount == MIN_STALLED_TICK_COUNT - 1 && intervalNanos > MIN_STALLED_TICK_NANOS;
  }

  /** Returns whether the leader has lost CPU. A further true result needs further stalls. */
  boolean takeShortage() {
    boolean isShort =
        hasKeptUp
            && stalledTickCount >= MIN_STALLED_TICK_COUNT
            && (double) stalledRequestCount / (double) stalledNanos
                < MAX_RATE_RATIO * punctualRequestCount / punctualNanos;
    if (isShort) {
      clearStalls();
    }
    return isShort;
  }

  private void clearStalls() {
    stalledTickCount = 0;
    stalledRequestCount = 0;
    stalledNanos = 0;
  }
}
