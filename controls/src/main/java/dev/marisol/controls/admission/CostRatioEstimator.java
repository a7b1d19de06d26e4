package dev.marisol.controls.admission;

/**
 * How many times longer critical work holds a worker than other work. It compares requests that
 * started one after the other, so neither a slowdown nor a change of their mix affects it. Not
 * thread-safe.
 */
final class CostRatioEstimator {
  private static final int MIN_PAIR_COUNT = 4;
  private static final int MAX_PAIR_COUNT = 256;

  /** The standard errors by which the costs must differ to count as different. */
  private static final double MIN_SCORE = 3;

  private int pairCount;
  private double meanLog;
  private double logVariance;
  private double ratio = 1;

  double getRatio() {
    return ratio;
  }

  void addPair(long criticalNanos, long otherNanos) {
    double error = Math.log((double) criticalNanos / otherNanos) - meanLog;
    pairCount = Math.min(pairCount + 1, MAX_PAIR_COUNT);
    meanLog += error / pairCount;
    logVariance += (error * error * (pairCount - 1) / pairCount - logVariance) / pairCount;
    boolean isSignificant =
        pairCount >= MIN_PAIR_COUNT
            && Math.abs(meanLog) > MIN_SCORE * Math.sqrt(logVariance / (pairCount - 1));
    ratio = isSignificant ? Math.exp(meanLog) : 1;
  }
}
