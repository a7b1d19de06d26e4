package dev.marisol.controls.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/**
 * Verifies a detector's finding by an experiment. Not thread-safe. See journal/adaptive-limit.md.
 *
 * <p>A detector sees that latency and concurrency rose together, but not which caused the other. So
 * this halves the concurrency, and pairs each request that then starts with one of its route from
 * just before. Under contention the later one is faster. If the service has only slowed, it is not.
 */
final class LimitVerifier {
  enum Result {
    PENDING,
    CONFIRMED,
    REFUTED
  }

  /** The ratios of the latency of {@code high} to that of {@code low} at the two elasticities. */
  private record Pair(
      LatencySample low, LatencySample high, double confirmingRatio, double refutingRatio) {
    Pair(LatencySample low, LatencySample high) {
      this(
          low,
          high,
          1 + low.computeRise(high, CONFIRMING_ELASTICITY),
          1 + low.computeRise(high, REFUTING_ELASTICITY));
    }

    /** Returns the latency of {@code low} below which the pair supports the limit. */
    double getTargetNanos(long nowNanos) {
      return high.getMinLatencyNanos(nowNanos) / confirmingRatio;
    }

    boolean isCensored(long nowNanos) {
      return low.getAgeNanos(nowNanos) < getTargetNanos(nowNanos);
    }
  }

  private static final int MIN_RECENT_COUNT = 48;
  private static final double MIN_CONCURRENCY_RATIO = 1.4;

  /**
   * The fall of log latency over that of log concurrency: 1 in a queue, 0 without contention.
   * Evidence of more than this confirms a limit.
   */
  private static final double CONFIRMING_ELASTICITY = 0.2;

  /** Evidence of less than this refutes a limit that is not yet confirmed. */
  private static final double REFUTING_ELASTICITY = 0.5;

  /** In standard deviations of a sign test. */
  private static final double DECISIVE_SCORE = 3;

  /** In standard deviations: the least evidence that confirms a limit when the experiment ends. */
  private static final double MIN_SCORE = 2;

  /** A round is as many starts as the experiment's limit, and at least this many. */
  private static final int MIN_ROUND_SIZE = 24;

  private static final int MAX_ROUNDS = 3;

  /** The experiment ends before a request that it delays reaches the gate's longest wait. */
  private static final long TIMEOUT_NANOS = GateQueue.MAX_WAIT_NANOS;

  /** An experiment on a healthy service lasts up to about this many service times. */
  private static final int MAX_SERVICE_TIMES = 10;

  /** A test takes linear time, so it runs once for each such fraction of the pairs. */
  private static final int TEST_PERIOD_DIVISOR = 32;

  /** In start order: as many as run at once, and at least {@link #MIN_RECENT_COUNT}. */
  private final Deque<LatencySample> recentSamples = new ArrayDeque<>();

  private final List<Pair> pairs = new ArrayList<>();
  private List<LatencySample> highSamples = List.of();
  private Map<Partition, List<LatencySample>> unpairedSamples = Map.of();
  private int limit = Integer.MAX_VALUE;
  private int remainingStartCount;
  private int untestedCount;
  private long startNanos;
  private long completionNanos;
  private boolean hasExpiredWaiter;

  /** Returns the experiment's concurrency limit, or {@code Integer.MAX_VALUE} if none runs. */
  int getLimit() {
    return limit;
  }

  boolean isRunning() {
    return limit < Integer.MAX_VALUE;
  }

  /** Requires an earlier call of {@link #recordStart}. */
  void startExperiment(int minLimit, int maxLimit, long nowNanos) {
    int peak = Collections.max(recentSamples, LatencySample.BY_CONCURRENCY).concurrency;
    limit = Math.max(minLimit, Math.min(maxLimit, peak / 2));
    highSamples =
        recentSamples.stream()
            .filter(sample -> sample.concurrency >= MIN_CONCURRENCY_RATIO * limit)
            .toList();
    unpairedSamples = LatencySample.groupByPartition(highSamples);
    remainingStartCount = MAX_ROUNDS * Math.max(MIN_ROUND_SIZE, limit);
    startNanos = nowNanos;
    hasExpiredWaiter = false;
  }

  void recordCompletion(long nowNanos) {
    completionNanos = nowNanos;
  }

  /** An experiment that loses requests ends after one round, unless latency has fallen. */
  void recordExpiredWaiter() {
    hasExpiredWaiter = true;
    untestedCount = pairs.size();
  }

  void endExperiment() {
    limit = Integer.MAX_VALUE;
    highSamples = List.of();
    unpairedSamples = Map.of();
    pairs.clear();
  }

  void recordStart(LatencySample sample) {
    recentSamples.add(sample);
    while (recentSamples.size() > Math.max(MIN_RECENT_COUNT, sample.concurrency)) {
      recentSamples.remove();
    }
    // A route below its share also starts requests above the limit.
    if (isRunning() && sample.concurrency <= limit && remainingStartCount > 0) {
      remainingStartCount--;
      List<LatencySample> group = unpairedSamples.getOrDefault(sample.partition, List.of());
      if (!group.isEmpty()) {
        LatencySample high = group.remove(group.size() - 1);
        pairs.add(new Pair(sample, high));
      }
    }
  }

  /**
   * Call it when a request completes or its wait expires. Returns {@code PENDING} if no experiment
   * runs.
   */
  Result evaluateExperiment(long nowNanos) {
    boolean isTimedOut = nowNanos - startNanos >= TIMEOUT_NANOS;
    if (!isRunning() || (!isTimedOut && ++untestedCount < pairs.size() / TEST_PERIOD_DIVISOR)) {
      return Result.PENDING;
    }
    untestedCount = 0;
    for (Pair pair : pairs) {
      if (pair.low.isIgnored && !pair.high.isIgnored) {
        Objects.requireNonNull(unpairedSamples.get(pair.high.partition)).add(pair.high);
      }
    }
    pairs.removeIf(pair -> pair.low.isIgnored || pair.high.isIgnored);
    double score = computeScore(Pair::confirmingRatio, nowNanos);
    if (score >= DECISIVE_SCORE || (isTimedOut && isBacklogged(nowNanos))) {
      return Result.CONFIRMED;
    }
    boolean hasEvidence =
        Math.max(score, computeMeanScore(/* isCensored= */ true, nowNanos)) >= MIN_SCORE;
    boolean isOver = isTimedOut || remainingStartCount <= 0;
    if (hasEvidence) {
      return isOver ? Result.CONFIRMED : Result.PENDING;
    }
    if (isTimedOut || (hasExpiredWaiter && isFutile(nowNanos))) {
      return Result.REFUTED;
    }
    // A lower mean may become evidence once the latencies are no longer censored.
    boolean isRefuted =
        isMeanLatencyUnimproved(nowNanos)
            ? isOver || computeScore(Pair::refutingRatio, nowNanos) <= -DECISIVE_SCORE
            : isOver && pairs.stream().noneMatch(pair -> pair.isCensored(nowNanos));
    return isRefuted ? Result.REFUTED : Result.PENDING;
  }

  /** Returns by how many standard deviations the pairs above a ratio outnumber those below. */
  private double computeScore(ToDoubleFunction<Pair> ratioGetter, long nowNanos) {
    int fallingCount = 0;
    int otherCount = 0;
    for (Pair pair : pairs) {
      int sign = pair.high.compareRatio(pair.low, ratioGetter.applyAsDouble(pair), nowNanos);
      fallingCount += sign > 0 ? 1 : 0;
      otherCount += sign < 0 ? 1 : 0;
    }
    return (fallingCount - otherCount) / Math.sqrt(Math.max(1, fallingCount + otherCount));
  }

  /**
   * Returns whether a full round has started, and even its running requests promise no evidence.
   */
  private boolean isFutile(long nowNanos) {
    return pairs.size() >= MIN_ROUND_SIZE
        && computeMeanScore(/* isCensored= */ false, nowNanos) < DECISIVE_SCORE
        && !isBacklogged(nowNanos);
  }

  /**
   * Returns by how many standard deviations the mean latency fell. No single pair adds more than 1,
   * however heavy the tail.
   *
   * @param isCensored whether both latencies of a pair are cut off at the time since the later
   *     start. Otherwise the score is too high, since running requests count as if they ended now
   */
  private double computeMeanScore(boolean isCensored, long nowNanos) {
    double sum = 0;
    double squareSum = 0;
    for (Pair pair : pairs) {
      long maxNanos = isCensored ? pair.low.getAgeNanos(nowNanos) : Long.MAX_VALUE;
      double fallNanos =
          Math.min(pair.getTargetNanos(nowNanos), (double) maxNanos)
              - pair.low.getMinLatencyNanos(nowNanos);
      sum += fallNanos;
      squareSum += fallNanos * fallNanos;
    }
    return sum / Math.sqrt(Math.max(1, squareSum));
  }

  /** Returns whether a backlog, and not long service times, delays the experiment. */
  private boolean isBacklogged(long nowNanos) {
    long delayedCount =
        highSamples.stream()
            .filter(sample -> isExcessive(sample.getMinLatencyNanos(nowNanos), sample))
            .count();
    return 2 * delayedCount > highSamples.size()
        || isExcessive(nowNanos - completionNanos, recentSamples.getLast())
        || LatencySample.computeLateShare(highSamples, nowNanos) > AdaptiveLimit.MAX_LATE_SHARE;
  }

  /** Returns whether the usual service time of {@code sample} cannot explain {@code delayNanos}. */
  private static boolean isExcessive(long delayNanos, LatencySample sample) {
    return sample.expectedNanos > 0
        && delayNanos > Math.max(TIMEOUT_NANOS / 2, MAX_SERVICE_TIMES * sample.expectedNanos);
  }

  /** Contention that delays a minority of the requests, such as cache misses, shows in the mean. */
  private boolean isMeanLatencyUnimproved(long nowNanos) {
    double excessNanos = 0;
    for (Pair pair : pairs) {
      excessNanos +=
          pair.refutingRatio * pair.low.getMinLatencyNanos(nowNanos)
              - pair.high.getMinLatencyNanos(nowNanos);
    }
    return excessNanos > 0;
  }
}
