package dev.marisol.controls.admission;

/**
 * How many requests a {@link WorkerGate} lets run at once. Between its bounds, the limit stays a
 * little above the concurrency that gives the service's highest throughput. Immutable.
 *
 * @param min the lowest limit, at least 1
 * @param initial the limit until there is evidence of contention
 * @param max the highest limit
 */
public record ConcurrencyLimit(int min, int initial, int max) {
  /** Stays at 10,000 until latency rises with concurrency. */
  public static final ConcurrencyLimit ADAPTIVE = new ConcurrencyLimit(1, 10_000, 10_000);

  /** Validates the components. */
  public ConcurrencyLimit {
    if (min < 1 || initial < min || max < initial) {
      throw new IllegalArgumentException(
          "the concurrency limit must have 1 <= min <= initial <= max, got min "
              + min
              + ", initial "
              + initial
              + ", max "
              + max);
    }
  }

  /** Returns a limit that is always {@code workerCount}. */
  public static ConcurrencyLimit ofFixed(int workerCount) {
    return new ConcurrencyLimit(workerCount, workerCount, workerCount);
  }

  /** Returns whether the limit cannot move. */
  public boolean isFixed() {
    return min == max;
  }
}
