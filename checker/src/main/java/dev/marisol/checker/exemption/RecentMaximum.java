package dev.marisol.checker.exemption;

import dev.marisol.checker.history.Nanos;

/** The highest value of the latest two seconds in which values were added. */
final class RecentMaximum {
  private long second;
  private long current;
  private long previous;

  /** Adds {@code value}; {@code timeNanos} must not decrease. */
  void addValue(long timeNanos, long value) {
    if (timeNanos / Nanos.SECOND != second) {
      second = timeNanos / Nanos.SECOND;
      previous = current;
      current = 0;
    }
    current = Math.max(current, value);
  }

  long getMaximum() {
    return Math.max(current, previous);
  }
}
