package dev.marisol.controls.admission;

import java.util.Arrays;

/**
 * The mean service time. Not thread-safe. See journal/admission.md.
 *
 * <p>It keeps moving averages of several lengths and uses the longest. If a shorter one differs
 * from that by over five of its standard errors, all restart from the shorter. So it follows a
 * slowdown of a regular service from the first sample, and does not take a heavy tail for one.
 */
final class ServiceTimeEstimator {
  private static final int[] WINDOW_SIZES = {256, 64, 16, 4, 1};
  private static final double MAX_STANDARD_ERRORS = 5;
  private static final double MIN_RELATIVE_VARIANCE = 0.01;

  /** The weight of an average that is restarted from, which still holds older samples. */
  private static final int RESTART_SAMPLE_COUNT = 4;

  private static final int SETTLED_SAMPLE_COUNT = 16;

  private final double[] windowMeans = new double[WINDOW_SIZES.length];
  private int sampleCount;
  private int meanSampleCount;
  private double lastNanos;
  private double relativeVariance;

  /** Returns 0 before the first sample. */
  double getMeanNanos() {
    return windowMeans[0];
  }

  /** Returns the variance over the square of the mean. */
  double getRelativeVariance() {
    return relativeVariance;
  }

  /** Returns the relative standard error of predicting the sum of {@code serviceCount} services. */
  double getRelativeError(int serviceCount) {
    return Math.sqrt(
        relativeVariance * (1.0 / Math.max(1, serviceCount) + 1.0 / Math.max(1, meanSampleCount)));
  }

  /** Returns whether the mean has changed within the last few samples. */
  boolean isChanging() {
    return meanSampleCount < Math.min(sampleCount, SETTLED_SAMPLE_COUNT);
  }

  void addSample(double sampleNanos) {
    sampleCount = Math.min(sampleCount + 1, WINDOW_SIZES[0]);
    meanSampleCount = Math.min(meanSampleCount + 1, WINDOW_SIZES[0]);
    for (int index = 0; index < WINDOW_SIZES.length; index++) {
      int size = Math.min(meanSampleCount, WINDOW_SIZES[index]);
      windowMeans[index] += (sampleNanos - windowMeans[index]) / size;
      // The standard error of the logarithm of a mean, if that mean is lognormal.
      double logError =
          Math.sqrt(StrictMath.log1p(Math.max(relativeVariance, MIN_RELATIVE_VARIANCE) / size));
      if (Math.abs(StrictMath.log(windowMeans[index] / windowMeans[0]))
          > MAX_STANDARD_ERRORS * logError) {
        Arrays.fill(windowMeans, 0, index, windowMeans[index]);
        meanSampleCount = Math.min(size, RESTART_SAMPLE_COUNT);
      }
    }
    // Consecutive samples differ by the spread alone, except at a change.
    double difference = meanSampleCount == 1 ? 0 : (sampleNanos - lastNanos) / windowMeans[0];
    relativeVariance += (difference * difference / 2 - relativeVariance) / sampleCount;
    lastNanos = sampleNanos;
  }
}
