package dev.marisol.checker.bound;

import dev.marisol.checker.history.Nanos;

/** Divides a run, and the timeout of its last request, into equal bins from time 0. */
record TimeBins(long widthNanos, int count) {
  private static final int MAX_COUNT = 200_000;

  static TimeBins covering(long endNanos) {
    long widthNanos = Math.max(Nanos.MILLISECOND, endNanos / MAX_COUNT + 1);
    return new TimeBins(widthNanos, (int) (endNanos / widthNanos) + 2);
  }

  /** Returns the nearest bin for a time outside of all bins. */
  int getIndex(long timeNanos) {
    return (int) Math.max(0, Math.min(count - 1, timeNanos / widthNanos));
  }

  long getStart(int index) {
    return index * widthNanos;
  }
}
