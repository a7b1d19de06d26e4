package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;

/** The largest value of the current and the previous window of time, or 0. Thread-safe. */
final class RecentMaximum {
  private final NanoClock clock;
  private final long windowNanos;
  private long windowIndex;
  private long current;
  private long previous;

  RecentMaximum(NanoClock clock, long windowNanos) {
    this.clock = clock;
    this.windowNanos = windowNanos;
  }

  synchronized void recordValue(long value) {
    rotateWindows();
    current = Math.max(current, value);
  }

  synchronized long getValue() {
    rotateWindows();
    return Math.max(current, previous);
  }

  private void rotateWindows() {
    long index = Math.floorDiv(clock.nanoTime(), windowNanos);
    if (index != windowIndex) {
      previous = index == windowIndex + 1 ? current : 0;
      current = 0;
      windowIndex = index;
    }
  }
}
