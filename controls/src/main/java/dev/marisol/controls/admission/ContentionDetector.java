package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds out, without delaying a request, whether latency rises with concurrency. Not thread-safe.
 *
 * <p>It splits consecutive requests into thirds by concurrency, and counts the triples whose
 * latency rises at both steps. Without contention at most one in six does, whatever the
 * distribution. Across a change of the service's speed at most one in two does. Contention is a
 * share above that. Two changes could make every triple rise. So a window of more than a few
 * service times counts only if it begins with steady traffic, or if a {@link KneeEstimator} agrees.
 */
final class ContentionDetector {
  private static final int MIN_WINDOW_SIZE = 24;
  private static final int MAX_WINDOW_SIZE = 1536;

  /** A generation is as many requests as run at once. They start within one service time. */
  private static final int MAX_GENERATIONS = 6;

  private static final double MAX_STEADY_RATIO = 1.3;

  private static final int[] LAG_FACTORS = {1, 1, 1, 3, 1, 9};

  /** A window is tested this many times while as many requests as it holds start or complete. */
  private static final int TESTS_PER_WINDOW = 6;

  /** The rise of log latency over that of log concurrency, at the first step and at the second. */
  private static final double LOWER_ELASTICITY = 0.25;

  private static final double UPPER_ELASTICITY = 0.6;

  /** The share of rising triples that the likelihood ratio compares with one half. */
  private static final double RISING_SHARE = 0.8;

  private static final double MIN_LOG_LIKELIHOOD_RATIO = 3;

  private final List<LatencySample> history = new ArrayList<>();
  private long eventCount;

  void addSample(LatencySample sample) {
    history.add(sample);
    if (history.size()
        > 2 * MAX_WINDOW_SIZE + LAG_FACTORS[LAG_FACTORS.length - 1] * sample.concurrency) {
      history.subList(0, MAX_WINDOW_SIZE).clear();
    }
  }

  /**
   * Returns a concurrency at which there was contention, or 0 without evidence of any. Call it at
   * each start and completion.
   */
  int findContention(int runningCount, long nowNanos) {
    eventCount++;
    for (int size = MIN_WINDOW_SIZE;
        size <= MAX_WINDOW_SIZE && eventCount % getTestPeriod(size) == 0;
        size *= 2) {
      // Running requests have no latency yet, so the window ends before them. They span more of the
      // history if others overtake them, and a test in which the last third still runs is sooner.
      int turn = (int) (eventCount / getTestPeriod(size) % LAG_FACTORS.length);
      int overlap = turn % 2 == 0 ? Math.min(runningCount / 2, size / 3) : 0;
      int lagFactor = size < LatencySample.BLOCK_SIZE * MIN_WINDOW_SIZE ? 1 : LAG_FACTORS[turn];
      int end = history.size() - lagFactor * runningCount + overlap;
      if (end >= size
          && isComparable(history.subList(end - size, end))
          && isContended(history.subList(end - size, end), nowNanos)) {
        List<LatencySample> sorted =
            LatencySample.sortByConcurrency(history.subList(end - size, end));
        history.clear();
        return sorted.get(size / 2).concurrency;
      }
    }
    return 0;
  }

  /** The shortest window is tested most often: in a collapse, each further request is costly. */
  private static int getTestPeriod(int windowSize) {
    return windowSize == MIN_WINDOW_SIZE ? 2 : windowSize / TESTS_PER_WINDOW;
  }

  /** Returns whether a rise in {@code window} is unlikely to be two changes of speed. */
  private static boolean isComparable(List<LatencySample> window) {
    int generationSize = window.get(window.size() / 2).concurrency;
    return window.size() <= Math.max(MIN_WINDOW_SIZE, MAX_GENERATIONS * generationSize)
        || window.get(window.size() - 1).partition.kneeEstimator.suggestsContention()
        || startsSteadily(window);
  }

  /**
   * Returns whether the first two thirds of {@code window} have about the same mean concurrency.
   */
  private static boolean startsSteadily(List<LatencySample> window) {
    int thirdSize = window.size() / 3;
    double firstSum = 0;
    double secondSum = 0;
    for (int index = 0; index < thirdSize; index++) {
      firstSum += window.get(index).concurrency;
      secondSum += window.get(thirdSize + index).concurrency;
    }
    return Math.max(firstSum, secondSum) < MAX_STEADY_RATIO * Math.min(firstSum, secondSum);
  }

  private static boolean isContended(List<LatencySample> window, long nowNanos) {
    double separateScore = 0;
    for (List<LatencySample> samples : LatencySample.groupByPartition(window).values()) {
      separateScore += computeScore(samples, nowNanos);
    }
    // Many routes on one resource have too few samples each, so they are also tested together.
    // A burst of one route counts twice, or three bursts of ever slower routes would be evidence.
    List<LatencySample> mixedSamples = new ArrayList<>();
    for (int index = 0; index < window.size(); index++) {
      if ((index < 2 || !isInBurst(window, index)) && !window.get(index).isIgnored) {
        mixedSamples.add(window.get(index));
      }
    }
    return Math.max(separateScore, computeScore(mixedSamples, nowNanos)) > MIN_LOG_LIKELIHOOD_RATIO;
  }

  private static boolean isInBurst(List<LatencySample> window, int index) {
    Partition partition = window.get(index).partition;
    return partition == window.get(index - 1).partition
        && partition == window.get(index - 2).partition;
  }

  /** Returns the log likelihood ratio, if {@code samples} are contended with probability 1/2. */
  private static double computeScore(List<LatencySample> samples, long nowNanos) {
    List<LatencySample> sorted =
        samples.size() < 3 ? samples : LatencySample.sortByConcurrency(samples);
    List<LatencySample> slowest =
        LatencySample.findSlowest(sorted, LatencySample.BLOCK_SIZE, nowNanos);
    return StrictMath.log(
        (1 + Math.max(computeRatio(sorted, nowNanos), computeRatio(slowest, nowNanos))) / 2);
  }

  private static double computeRatio(List<LatencySample> sorted, long nowNanos) {
    int tripleCount = sorted.size() / 3;
    double ratio = 1;
    for (int index = 0; index < tripleCount; index++) {
      LatencySample low = sorted.get(index);
      LatencySample middle = sorted.get(index + tripleCount);
      LatencySample high = sorted.get(index + 2 * tripleCount);
      boolean isRising =
          low.risesTo(middle, LOWER_ELASTICITY, nowNanos)
              && middle.risesTo(high, UPPER_ELASTICITY, nowNanos);
      ratio *= 2 * (isRising ? RISING_SHARE : 1 - RISING_SHARE);
    }
    return ratio;
  }
}
