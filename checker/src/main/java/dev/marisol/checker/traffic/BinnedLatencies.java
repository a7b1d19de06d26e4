package dev.marisol.checker.traffic;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;
import org.jspecify.annotations.Nullable;

/**
 * A latency histogram for each second of the run, in microseconds, accurate to 1%, and a count of
 * the requests that never got an answer.
 */
final class BinnedLatencies {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final int NANOS_PER_MICROSECOND = 1000;

  private @Nullable IntCountsHistogram[] histograms = new IntCountsHistogram[128];

  private final BinnedCounter unanswered = new BinnedCounter();

  void recordUnanswered(long timeNanos) {
    unanswered.increment(timeNanos);
  }

  void recordLatency(long timeNanos, long latencyNanos) {
    getHistogram((int) (timeNanos / Nanos.SECOND))
        .recordValue(latencyNanos / NANOS_PER_MICROSECOND);
  }

  void mergeSummary(SummaryMerger merger) {
    unanswered.mergeSummary(merger);
    int ownCount = histograms.length;
    while (ownCount > 0 && histograms[ownCount - 1] == null) {
      ownCount--;
    }
    int secondCount =
        merger.exchangeSize(ownCount, (int) (RiderHistoryFormat.MAX_TIME_NANOS / Nanos.SECOND) + 1);
    for (int second = 0; second < secondCount; second++) {
      merger.addHistogram(getHistogram(second));
    }
  }

  /**
   * Returns a percentile of all requests, or NaN if there is none. A request without an answer is
   * slower than every answer, so the p99 is infinite if over 1% have none. The bounds of {@code
   * interval} are rounded down to seconds.
   */
  double getPercentileMillis(int percentile, Interval interval) {
    Interval seconds =
        new Interval(roundDown(interval.startNanos()), roundDown(interval.endNanos()));
    return findPercentileMillis(percentile, sumAnswers(interval), unanswered.sumInterval(seconds));
  }

  /** As {@link #getPercentileMillis}, but leaves out the requests without an answer. */
  double getAnswerPercentileMillis(int percentile, Interval interval) {
    return findPercentileMillis(percentile, sumAnswers(interval), 0);
  }

  private static double findPercentileMillis(
      int percentile, Histogram answers, long unansweredCount) {
    long answerCount = answers.getTotalCount();
    long rank = (percentile * (answerCount + unansweredCount) + 99) / 100;
    if (rank == 0) {
      return Double.NaN;
    }
    if (rank > answerCount) {
      return Double.POSITIVE_INFINITY;
    }
    // The histogram rounds a percentile up to a rank, so half a rank less is safe from rounding.
    long micros = answers.getValueAtPercentile(100 * ((double) rank - 0.5) / (double) answerCount);
    return Nanos.toMillis((double) micros * NANOS_PER_MICROSECOND);
  }

  private static long roundDown(long timeNanos) {
    return timeNanos / Nanos.SECOND * Nanos.SECOND;
  }

  private Histogram sumAnswers(Interval interval) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    long endSecond = Math.min(interval.endNanos() / Nanos.SECOND, histograms.length);
    for (int second = (int) (interval.startNanos() / Nanos.SECOND); second < endSecond; second++) {
      IntCountsHistogram histogram = histograms[second];
      if (histogram != null) {
        sum.add(histogram);
      }
    }
    return sum;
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
