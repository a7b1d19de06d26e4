package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;
import java.util.Arrays;

/**
 * A series of events that are less than {@code maxGapNanos} apart, for each timeout level. A higher
 * level has a shorter timeout. An event counts at its own level and the higher ones: a queue that
 * is too long for one deadline says nothing about a longer one. Not thread-safe.
 */
final class Episode {
  static final int LEVEL_COUNT = 24;

  private final NanoClock clock;
  private final long maxGapNanos;
  private final long[] startNanos = new long[LEVEL_COUNT];
  private final long[] endNanos = new long[LEVEL_COUNT];

  Episode(NanoClock clock, long maxGapNanos) {
    this.clock = clock;
    this.maxGapNanos = maxGapNanos;
    Arrays.fill(endNanos, clock.nanoTime());
  }

  void recordEvent(int eventLevel) {
    long nowNanos = clock.nanoTime();
    for (int level = eventLevel; level < LEVEL_COUNT; level++) {
      startNanos[level] = nowNanos - endNanos[level] < 0 ? startNanos[level] : nowNanos;
      endNanos[level] = nowNanos + maxGapNanos;
    }
  }

  boolean isActive(int level) {
    return clock.nanoTime() - endNanos[level] < 0;
  }

  long getDurationNanos(int level) {
    return isActive(level) ? clock.nanoTime() - startNanos[level] : 0;
  }
}
