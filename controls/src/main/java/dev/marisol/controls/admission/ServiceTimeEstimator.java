package dev.marisol.controls.admission;

/**
 * The mean service time: a moving average that restarts when several consecutive samples lie far on
 * one side of it, so that it follows a sudden slowdown within a few requests. One very slow sample
 * is enough if nothing else finished meanwhile. Guarded by its {@link QueueTracker}.
 */
final class ServiceTimeEstimator {
  private static final int AVERAGE_SAMPLE_COUNT = 16;
  private static final double OUTLIER_RATIO = 2.5;
  private static final double STALL_RATIO = 5;
  private static final double MIN_STALL_NANOS = 10_000_000;
  private static final int SLOW_RUN_LENGTH = 3;
  private static final int FAST_RUN_LENGTH = 6;

  private volatile double meanNanos;
  private long lastEndNanos;
  private int sampleCount;
  private boolean runIsSlow;
  private int runLength;
  private double runSumNanos;

  /** Returns 0 before the first sample. */
  double getMeanNanos() {
    return meanNanos;
  }

  void addSample(long startNanos, long endNanos) {
    updateMean(endNanos - startNanos, endNanos - lastEndNanos);
    lastEndNanos = endNanos;
  }

  private void updateMean(long sampleNanos, long gapNanos) {
    double mean = meanNanos;
    boolean endsStall =
        Math.min(sampleNanos, gapNanos) > Math.max(STALL_RATIO * mean, MIN_STALL_NANOS);
    boolean isSlow = sampleNanos > OUTLIER_RATIO * mean;
    boolean isOutlier = isSlow || sampleNanos < mean / OUTLIER_RATIO;
    if (!isOutlier || isSlow != runIsSlow) {
      runLength = 0;
      runSumNanos = 0;
    }
    if (isOutlier) {
      runIsSlow = isSlow;
      runLength++;
      runSumNanos += sampleNanos;
    }
    if (endsStall || runLength >= (runIsSlow ? SLOW_RUN_LENGTH : FAST_RUN_LENGTH)) {
      meanNanos = runSumNanos / runLength;
      sampleCount = runLength;
      runLength = 0;
      runSumNanos = 0;
    } else {
      sampleCount = Math.min(sampleCount + 1, AVERAGE_SAMPLE_COUNT);
      meanNanos = mean + (sampleNanos - mean) / sampleCount;
    }
  }
}
