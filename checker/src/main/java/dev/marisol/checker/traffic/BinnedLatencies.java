package dev.marisol.checker.traffic;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/** A latency histogram for each second of the run, in microseconds, accurate to 1%. */
final class BinnedLatencies {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final int NANOS_PER_MICROSECOND = 1000;

  private @Nullable IntCountsHistogram[] histograms = new IntCountsHistogram[128];

  void recordLatency(long timeNanos, long latencyNanos) {
    getHistogram((int) (timeNanos / Nanos.SECOND))
        .recordValue(latencyNanos / NANOS_PER_MICROSECOND);
  }

  void addAll(BinnedLatencies other) {
    for (int second = 0; second < other.histograms.length; second++) {
      IntCountsHistogram histogram = other.histograms[second];
      if (histogram != null) {
        getHistogram(second).add(histogram);
      }
    }
  }

  /** Returns a percentile, or NaN. The bounds of {@code interval} are rounded down to seconds. */
  double getPercentileMillis(double percentile, Interval interval) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    long endSecond = Math.min(interval.endNanos() / Nanos.SECOND, histograms.length);
    for (int second = (int) (interval.startNanos() / Nanos.SECOND); second < endSecond; second++) {
      IntCountsHistogram histogram = histograms[second];
      if (histogram != null) {
        sum.add(histogram);
      }
    }
    return sum.getTotalCount() == 0
        ? Double.NaN
        : Nanos.toMillis((double) sum.getValueAtPercentile(percentile) * NANOS_PER_MICROSECOND);
  }

  private IntCountsHistogram getHistogram(int second) {
    if (second >= histograms.length) {
      histograms = Arrays.copyOf(histograms, 2 * second);
    }
    IntCountsHistogram histogram = histograms[second];
    if (histogram == null) {
      histogram = new IntCountsHistogram(SIGNIFICANT_DIGITS);
      histograms[second] = histogram;
    }
    return histogram;
  }
}
