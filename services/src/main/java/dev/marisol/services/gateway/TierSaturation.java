package dev.marisol.services.gateway;

import dev.marisol.controls.NanoClock;

/**
 * Detects that a whole tier is saturated. Calls avoid a node with a backlog, so many of them meet
 * one only if no node is free. Confined to one loop.
 */
final class TierSaturation {
  private static final long WINDOW_NANOS = 50_000_000;
  private static final int MIN_CALL_COUNT = 16;
  private static final double MIN_BACKLOGGED_SHARE = 0.25;

  private final NanoClock clock;
  private long windowStartNanos;
  private int callCount;
  private int backloggedCount;
  private boolean hasBeenSaturated;
  private long saturatedNanos;

  TierSaturation(NanoClock clock) {
    this.clock = clock;
  }

  /** Counts a call. A window starts with a call whose node {@code hasBacklog}. */
  void recordCall(boolean hasBacklog) {
    if (callCount == 0 && !hasBacklog) {
      return;
    }
    long nowNanos = clock.nanoTime();
    if (callCount++ == 0) {
      windowStartNanos = nowNanos;
      backloggedCount = 0;
    }
    backloggedCount += hasBacklog ? 1 : 0;
    if (callCount >= MIN_CALL_COUNT && nowNanos - windowStartNanos >= WINDOW_NANOS) {
      if (backloggedCount >= MIN_BACKLOGGED_SHARE * callCount) {
        hasBeenSaturated = true;
        saturatedNanos = nowNanos;
      }
      callCount = 0;
    }
  }

  boolean wasSaturatedWithin(long periodNanos) {
    return hasBeenSaturated && clock.nanoTime() - saturatedNanos < periodNanos;
  }

  void reset() {
    hasBeenSaturated = false;
    callCount = 0;
  }
}
