package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds the knee of one route: the concurrency above which its latency rises. Not thread-safe. See
 * journal/adaptive-limit.md.
 *
 * <p>Of a few requests that start at almost the same time, it pairs those at the lowest and the
 * highest concurrency. Without contention the latter is slower in at most half of the pairs,
 * whatever the service's speed is then. Each octave of concurrency has a CUSUM test for a larger
 * share. That takes thousands of requests, but no overload.
 */
final class KneeEstimator {
  private static final int MAX_GROUP_SIZE = 8;
  private static final int MAX_GROUP_SERVICE_TIMES = 2;
  private static final int MIN_CONCURRENCY_DIFFERENCE = 3;

  /** Small, since the lower request of a pair is usually far below the knee. */
  private static final double MIN_ELASTICITY = 0.04;

  /** The share of rising pairs that the likelihood ratio compares with one half. */
  private static final double RISING_SHARE = 0.75;

  private static final double RISING_SCORE = StrictMath.log(2 * RISING_SHARE);
  private static final double OTHER_SCORE = StrictMath.log(2 * (1 - RISING_SHARE));

  /** Without contention, a score exceeds x with a probability of at most e to the minus x. */
  private static final double KNEE_SCORE = 14;

  private static final double SUGGESTIVE_SCORE = 4;

  /** Bounds the pairs that it takes to forget a knee. */
  private static final double MAX_SCORE = 2 * KNEE_SCORE;

  /** Octaves overlap: this many begin within each doubling of concurrency. */
  private static final int LEVELS_PER_OCTAVE = 3;

  private static final double LOG_LEVEL_RATIO = StrictMath.log(2) / LEVELS_PER_OCTAVE;

  private final double[] scores = new double[LEVELS_PER_OCTAVE * Integer.SIZE];
  private final List<LatencySample> group = new ArrayList<>();

  void recordStart(LatencySample sample) {
    if (group.size() == MAX_GROUP_SIZE
        || (!group.isEmpty()
            && sample.startNanos - group.get(0).startNanos
                > MAX_GROUP_SERVICE_TIMES * sample.expectedNanos)) {
      LatencySample low = Collections.min(group, LatencySample.BY_CONCURRENCY);
      LatencySample high = Collections.max(group, LatencySample.BY_CONCURRENCY);
      group.clear();
      if (high.concurrency - low.concurrency >= MIN_CONCURRENCY_DIFFERENCE) {
        low.paired = high;
        high.paired = low;
        scorePair(low, sample.startNanos);
      }
    }
    group.add(sample);
  }

  /** Scores the pair of {@code sample}, if it has one and both requests have completed. */
  void scorePair(LatencySample sample, long nowNanos) {
    LatencySample other = sample.paired;
    if (other == null || !sample.isMeasured() || !other.isMeasured()) {
      return;
    }
    LatencySample low = sample.concurrency < other.concurrency ? sample : other;
    LatencySample high = low == sample ? other : sample;
    double score = low.risesTo(high, MIN_ELASTICITY, nowNanos) ? RISING_SCORE : OTHER_SCORE;
    int topLevel = (int) (StrictMath.log(high.concurrency) / LOG_LEVEL_RATIO);
    for (int level = Math.max(0, topLevel - LEVELS_PER_OCTAVE + 1); level <= topLevel; level++) {
      scores[level] = Math.max(0, Math.min(MAX_SCORE, scores[level] + score));
    }
  }

  /** Returns the start of the lowest octave with contention, or 0 without evidence of any. */
  int findKnee() {
    return findConcurrency(KNEE_SCORE);
  }

  /** Returns whether there is weak evidence of contention, which can support other evidence. */
  boolean suggestsContention() {
    return findConcurrency(SUGGESTIVE_SCORE) > 0;
  }

  private int findConcurrency(double minScore) {
    for (int level = 0; level < scores.length; level++) {
      if (scores[level] > minScore) {
        return (int) Math.ceil(StrictMath.exp(level * LOG_LEVEL_RATIO));
      }
    }
    return 0;
  }
}
