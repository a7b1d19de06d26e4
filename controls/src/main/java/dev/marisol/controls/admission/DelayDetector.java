package dev.marisol.controls.admission;

/**
 * Tells whether a route is far slower than it recently was, as in a queue for a shared resource.
 * Not thread-safe. See journal/open-polls-hide-overload.md.
 */
final class DelayDetector {
  /** The latency is averaged over this many requests, so that a few fast ones set no baseline. */
  private static final int WINDOW_SIZE = 16;

  /** The time constant with which the baseline rises to the mean. */
  private static final double DECAY_NANOS = 30e9;

  /** A route is delayed if its mean exceeds this many times its baseline by the minimum delay. */
  private static final int DELAY_FACTOR = 2;

  private static final long MIN_DELAY_NANOS = 100_000_000;

  /** Fewer slow requests than this in the window are outliers, however far they move the mean. */
  private static final int MIN_SLOW_COUNT = 4;

  /** One bit for each request in the window, set if its own latency exceeded the threshold. */
  private int slowBits;

  private int sampleCount;
  private double meanNanos;
  private double baselineNanos;
  private long sampleNanos;

  void addSample(long latencyNanos, long nowNanos) {
    if (sampleCount < WINDOW_SIZE) {
      meanNanos += (latencyNanos - meanNanos) / ++sampleCount;
      baselineNanos = meanNanos;
    } else {
      baselineNanos +=
          (meanNanos - baselineNanos) * Math.min(1, (nowNanos - sampleNanos) / DECAY_NANOS);
      meanNanos += (latencyNanos - meanNanos) / WINDOW_SIZE;
      baselineNanos = Math.min(baselineNanos, meanNanos);
    }
    sampleNanos = nowNanos;
    slowBits =
        ((slowBits << 1) | (exceedsThreshold((double) latencyNanos) ? 1 : 0))
            & ((1 << WINDOW_SIZE) - 1);
  }

  boolean isDelayed() {
    return exceedsThreshold(meanNanos);
  }

  /** Like {@link #isDelayed}, but returns false if only a few outliers have raised the mean. */
  boolean isRepeatedlyDelayed() {
    return isDelayed() && Integer.bitCount(slowBits) >= MIN_SLOW_COUNT;
  }

  private boolean exceedsThreshold(double latencyNanos) {
    return latencyNanos > DELAY_FACTOR * baselineNanos + MIN_DELAY_NANOS;
  }
}
