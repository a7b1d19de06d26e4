package dev.marisol.controls.admission;

/**
 * How many times longer critical work holds a worker than other work: the geometric mean over
 * consecutive completions of the two kinds, so that neither a slowdown nor a change of their mix
 * affects it. Not thread-safe.
 */
final class CostRatioEstimator {
  private static final int MAX_PAIR_COUNT = 256;

  /**
   * Pairs of equal cost that are assumed at the start, against the noise of the first real ones.
   */
  private int pairCount = 2;

  private double meanLog;
  private double ratio = 1;
  private boolean wasCritical;
  private double lastNanos;

  double getRatio() {
    return ratio;
  }

  void addSample(boolean isCritical, double sampleNanos) {
    if (lastNanos > 0 && isCritical != wasCritical) {
      pairCount = Math.min(pairCount + 1, MAX_PAIR_COUNT);
      meanLog += ((isCritical ? 1 : -1) * Math.log(sampleNanos / lastNanos) - meanLog) / pairCount;
      ratio = Math.exp(meanLog);
    }
    wasCritical = isCritical;
    lastNanos = sampleNanos;
  }
}
