package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.List;

/**
 * Detects a queue that grows inside the service. Not thread-safe. See journal/adaptive-limit.md.
 *
 * <p>It keeps the requests that have started since concurrency began to grow steadily, and splits
 * them into two segments. A sign test asks of each whether its second half is slower than its
 * first. A change of speed lies in only one segment, so both must be. The segments grow with the
 * queue, so noisy latencies only delay the result.
 */
final class BacklogDetector {
  /**
   * Per start. Slower growth may be a ramp of the service time, or the interval between two
   * slowdowns.
   */
  private static final double MIN_GROWTH = 1.0 / 12;

  /** Growth has ended once concurrency lags behind that rate by this share, plus this count. */
  private static final double MAX_LAG_SHARE = 0.3;

  private static final int MAX_LAG_COUNT = 3;

  /** The first segment is a window's size over this. Its concurrency grows by a larger factor. */
  private static final int FIRST_SEGMENT_DIVISOR = 5;

  /** A smaller window has too few pairs to reach {@link #MIN_SCORE}. */
  private static final int MIN_WINDOW_SIZE = 128;

  private static final int TESTS_PER_WINDOW = 16;

  /** The rise of log latency over that of log concurrency that a pair must exceed. */
  private static final double MIN_ELASTICITY = 0.1;

  /** In standard deviations. */
  private static final double MIN_SCORE = 3.6;

  /** In start order. */
  private final List<LatencySample> samples = new ArrayList<>();

  private double expectedConcurrency;
  private int untestedCount;

  /** Returns a concurrency at which there was contention, or 0 without evidence of any. */
  int recordStart(LatencySample sample) {
    addSample(sample);
    if (++untestedCount < samples.size() / TESTS_PER_WINDOW
        || sample.concurrency < 2 * samples.get(0).concurrency) {
      return 0;
    }
    untestedCount = 0;
    // The latest requests may have run too briefly to compare, so shorter windows are tested too.
    for (int size = samples.size(); size >= MIN_WINDOW_SIZE; size = size * 2 / 3) {
      int splitIndex = size / FIRST_SEGMENT_DIVISOR;
      if (isRising(samples.subList(0, splitIndex), sample.startNanos)
          && isRising(samples.subList(splitIndex, size), sample.startNanos)) {
        // The median concurrency of the first segment's faster half.
        int concurrency = samples.get(splitIndex / 4).concurrency;
        samples.clear();
        return concurrency;
      }
    }
    return 0;
  }

  private void addSample(LatencySample sample) {
    // A CUSUM test for the end of the growth.
    // Twice the share, since the fast requests of a heavy tail count as bypasses too.
    double growth = MIN_GROWTH * Math.min(1, 2 * sample.partition.getBottleneckShare());
    expectedConcurrency = Math.max(sample.concurrency, expectedConcurrency + growth);
    if (expectedConcurrency > (1 + MAX_LAG_SHARE) * sample.concurrency + MAX_LAG_COUNT) {
      samples.clear();
      expectedConcurrency = sample.concurrency;
    }
    samples.add(sample);
  }

  private static boolean isRising(List<LatencySample> segment, long nowNanos) {
    int risingCount = 0;
    int otherCount = 0;
    for (List<LatencySample> group : LatencySample.groupByPartition(segment).values()) {
      int pairCount = group.size() / 2;
      for (int index = 0; index < pairCount; index++) {
        LatencySample low = group.get(index);
        LatencySample high = group.get(group.size() - pairCount + index);
        double factor = 1 + Math.max(0, low.computeRise(high, MIN_ELASTICITY));
        int sign = high.compareRatio(low, factor, nowNanos);
        risingCount += sign > 0 ? 1 : 0;
        otherCount += sign < 0 ? 1 : 0;
      }
    }
    return risingCount - otherCount > MIN_SCORE * Math.sqrt(risingCount + otherCount);
  }
}
