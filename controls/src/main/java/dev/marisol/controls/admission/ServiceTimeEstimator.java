package dev.marisol.controls.admission;

/**
 * The mean and spread of service times. The mean is a moving average that restarts when a two-sided
 * CUSUM test on the logarithms of the samples finds a change. The test is scaled by the measured
 * spread, so it follows a slowdown of a regular service within three requests, and does not take a
 * heavy tail for one. Not thread-safe. See journal/admission.md.
 */
final class ServiceTimeEstimator {
  /**
   * The state after a sample.
   *
   * @param meanNanos 0 before the first sample
   * @param relativeVariance the variance divided by the square of the mean
   * @param uncertainty 1 after a restart from one sample, and falling with the square root of the
   *     sample count
   */
  record Estimate(double meanNanos, double relativeVariance, double uncertainty) {}

  private static final int MEAN_SAMPLE_COUNT = 128;
  private static final int SPREAD_SAMPLE_COUNT = 512;
  private static final double MIN_LOG_DEVIATION = 0.25;

  /**
   * The standard deviation of a normal variable over the mean distance between two of its samples.
   */
  private static final double DEVIATION_PER_DISTANCE = Math.sqrt(Math.PI) / 2;

  /**
   * These three are in standard deviations. A steady service restarts about once in 100,000
   * samples.
   */
  private static final double TOLERATED_SCORE = 0.5;

  private static final double MAX_SCORE = 5;
  private static final double CHANGE_THRESHOLD = 10;
  private static final double MIN_STALL_NANOS = 10_000_000;

  private final Drift slower = new Drift();
  private final Drift faster = new Drift();
  private Estimate estimate = new Estimate(0, 0, 1);
  private double meanNanos;
  private double meanLog;
  private int sampleCount;
  private double logDistance;
  private int distanceCount;
  private double relativeVariance;
  private int varianceCount;
  private double pendingSquareSum;
  private int pendingCount;
  private double lastLog;
  private long lastEndNanos;

  Estimate getEstimate() {
    return estimate;
  }

  void addSample(double sampleNanos, long endNanos) {
    double log = Math.log(sampleNanos);
    if (sampleCount == 0) {
      restartMean(sampleNanos, log, 1);
    } else {
      updateMean(sampleNanos, log, endNanos - lastEndNanos);
      // Consecutive samples differ by the spread alone, also after the mean has changed.
      distanceCount = Math.min(distanceCount + 1, SPREAD_SAMPLE_COUNT);
      logDistance += (Math.abs(log - lastLog) - logDistance) / distanceCount;
    }
    lastLog = log;
    lastEndNanos = endNanos;
    estimate = new Estimate(meanNanos, relativeVariance, 1 / Math.sqrt(sampleCount));
  }

  private void updateMean(double sampleNanos, double log, long gapNanos) {
    double deviation = Math.max(MIN_LOG_DEVIATION, DEVIATION_PER_DISTANCE * logDistance);
    double score = (log - meanLog) / deviation;
    double stallNanos = Math.min(sampleNanos, (double) gapNanos);
    // Where very slow samples are common, it takes more of them to show a change.
    slower.addSample(
        relativeVariance > 1 ? Math.min(score, MAX_SCORE / 2) : score, sampleNanos, log);
    faster.addSample(-score, sampleNanos, log);
    Drift drift = slower.score > faster.score ? slower : faster;
    if (stallNanos > Math.max(MIN_STALL_NANOS, MAX_SCORE * (1 + relativeVariance) * meanNanos)
        && score > MAX_SCORE) {
      // One very slow sample is enough if nothing else finished meanwhile.
      restartMean(sampleNanos, log, 1);
    } else if (drift.score > CHANGE_THRESHOLD) {
      restartMean(drift.sumNanos / drift.count, drift.logSum / drift.count, drift.count);
    } else {
      sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
      // One sample from a heavy tail raises a settled mean by at most a quarter.
      double maxSampleNanos = meanNanos * Math.max(MAX_SCORE, sampleCount / 4.0);
      meanNanos += (Math.min(sampleNanos, maxSampleNanos) - meanNanos) / sampleCount;
      meanLog += (log - meanLog) / sampleCount;
      updateVariance(sampleNanos / meanNanos - 1, drift.score < CHANGE_THRESHOLD / 4);
    }
  }

  /** Samples count toward the variance only once they have turned out not to begin a change. */
  private void updateVariance(double relativeError, boolean isSteady) {
    pendingSquareSum += relativeError * relativeError;
    pendingCount++;
    if (isSteady) {
      varianceCount = Math.min(varianceCount, SPREAD_SAMPLE_COUNT) + pendingCount;
      relativeVariance += (pendingSquareSum - pendingCount * relativeVariance) / varianceCount;
      pendingSquareSum = 0;
      pendingCount = 0;
    }
  }

  private void restartMean(double newMeanNanos, double newMeanLog, int count) {
    meanNanos = newMeanNanos;
    meanLog = newMeanLog;
    sampleCount = Math.min(count, MEAN_SAMPLE_COUNT);
    pendingSquareSum = 0;
    pendingCount = 0;
    slower.score = 0;
    faster.score = 0;
  }

  /** One side of the test, and the samples since the change that it suspects. */
  private static final class Drift {
    private double score;
    private boolean hasExtremeSample;
    private int count;
    private double sumNanos;
    private double logSum;

    void addSample(double sampleScore, double sampleNanos, double log) {
      boolean isExtreme = sampleScore > MAX_SCORE;
      // A large change begins at its first extreme sample, whatever drifted by chance before it.
      if (score == 0 || (isExtreme && !hasExtremeSample)) {
        hasExtremeSample = isExtreme;
        count = 0;
        sumNanos = 0;
        logSum = 0;
        score = Math.min(score, TOLERATED_SCORE);
      }
      score = Math.max(0, score + Math.min(sampleScore, MAX_SCORE) - TOLERATED_SCORE);
      count++;
      sumNanos += sampleNanos;
      logSum += log;
    }
  }
}
