package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.List;

/**
 * Detects contention from the first few completions after a jump of the arrival rate, as at a start
 * in an overload. Not thread-safe. See journal/start-in-overload.md.
 *
 * <p>Without contention, a request that ends at some age is a random one of those of its route that
 * reached that age. With it, it is one of the first to have started. The test needs no earlier
 * latency, and counts requests that are still running, which in a collapse are nearly all.
 */
final class SurgeDetector {
  /** A surge lasts while concurrency has grown by this much per start. */
  private static final double MIN_GROWTH = 0.4;

  /** A slowdown also makes concurrency grow, but does not raise the arrival rate by this factor. */
  private static final double MIN_RATE_RATIO = 2;

  /** The number of starts that the earlier arrival rate is averaged over. */
  private static final int RATE_WINDOW_SIZE = 256;

  private static final int MIN_SAMPLE_COUNT = 32;
  private static final int MAX_SAMPLE_COUNT = 256;
  private static final int TEST_PERIOD_DIVISOR = 32;

  /**
   * Most completions must be among this many first starts. A larger bottleneck completes enough
   * requests for the other detectors, which a single slowdown cannot mislead.
   */
  private static final int MAX_EARLY_COUNT = 56;

  private static final double MIN_MAJORITY_SHARE = 0.75;

  /** Latencies within this ratio count as equal. */
  private static final double LATENCY_MARGIN = 1.15;

  /** The significance level is e to the minus this. */
  private static final double MIN_SCORE = 10;

  /** The same for a gate's first surge, which is its only chance of that false positive. */
  private static final double MIN_FIRST_SCORE = 5;

  /** The first requests of the surge, in start order. */
  private final List<LatencySample> samples = new ArrayList<>();

  private long startCount;
  private long lastStartNanos;
  private double meanIntervalNanos;
  private double earlierIntervalNanos;
  private int surgeSize;
  private int nextTestSize;

  /** Returns a concurrency at which there was contention, or 0 without evidence of any. */
  int recordStart(LatencySample sample) {
    addSample(sample);
    if (surgeSize < nextTestSize
        || MIN_RATE_RATIO * (sample.startNanos - samples.get(0).startNanos)
            > surgeSize * earlierIntervalNanos) {
      return 0;
    }
    nextTestSize = surgeSize + surgeSize / TEST_PERIOD_DIVISOR + 1;
    List<LatencySample> early =
        samples.stream().limit(MAX_EARLY_COUNT).filter(LatencySample::isMeasured).toList();
    long completedCount = samples.stream().filter(LatencySample::isMeasured).count();
    if (early.size() <= MIN_MAJORITY_SHARE * completedCount
        || !isContended(early, sample.startNanos)) {
      return 0;
    }
    samples.clear();
    return early.get(early.size() / 2).concurrency;
  }

  private boolean isContended(List<LatencySample> early, long nowNanos) {
    return Double.isInfinite(earlierIntervalNanos)
        ? computeScore(nowNanos) > MIN_FIRST_SCORE
        : isRising(early, nowNanos) && computeScore(nowNanos) > MIN_SCORE;
  }

  /** A slowdown in a burst makes the running requests slower, but not the completed ones. */
  private static boolean isRising(List<LatencySample> completed, long nowNanos) {
    int pairCount = completed.size() / 2;
    int risingCount = 0;
    for (int index = 0; index < pairCount; index++) {
      LatencySample later = completed.get(completed.size() - pairCount + index);
      risingCount += later.compareRatio(completed.get(index), LATENCY_MARGIN, nowNanos) > 0 ? 1 : 0;
    }
    return risingCount > MIN_MAJORITY_SHARE * pairCount;
  }

  private void addSample(LatencySample sample) {
    if (samples.isEmpty()
        || sample.concurrency < samples.get(0).concurrency + MIN_GROWTH * surgeSize) {
      samples.clear();
      surgeSize = 0;
      nextTestSize = MIN_SAMPLE_COUNT;
      earlierIntervalNanos =
          startCount < MIN_SAMPLE_COUNT ? Double.POSITIVE_INFINITY : meanIntervalNanos;
    }
    if (surgeSize++ < MAX_SAMPLE_COUNT) {
      samples.add(sample);
    }
    if (startCount > 0) {
      meanIntervalNanos +=
          (sample.startNanos - lastStartNanos - meanIntervalNanos)
              / Math.min(startCount, RATE_WINDOW_SIZE);
    }
    startCount++;
    lastStartNanos = sample.startNanos;
  }

  /** Returns minus the log of the Chernoff bound for Fisher's combination of the start ranks. */
  private double computeScore(long nowNanos) {
    int count = 0;
    double sum = 0;
    for (List<LatencySample> group : LatencySample.groupByPartition(samples).values()) {
      for (int index = 0; index < group.size(); index++) {
        if (group.get(index).isMeasured()) {
          count++;
          sum -= StrictMath.log(computeStartRank(group, index, nowNanos));
        }
      }
    }
    return sum <= count ? 0 : sum - count - count * StrictMath.log(sum / count);
  }

  /** Returns the start rank, in (0, 1), of a completed request among those that ran as long. */
  private static double computeStartRank(
      List<LatencySample> group, int completedIndex, long nowNanos) {
    long latencyNanos = group.get(completedIndex).latencyNanos;
    int earlierCount = 0;
    int laterCount = 0;
    for (int index = 0; index < group.size(); index++) {
      long otherNanos = group.get(index).getMinLatencyNanos(nowNanos);
      earlierCount += index < completedIndex && LATENCY_MARGIN * otherNanos >= latencyNanos ? 1 : 0;
      laterCount += index > completedIndex && otherNanos > LATENCY_MARGIN * latencyNanos ? 1 : 0;
    }
    return (earlierCount + 0.5) / (earlierCount + laterCount + 1);
  }
}
