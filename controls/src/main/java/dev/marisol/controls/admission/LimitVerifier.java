package dev.marisol.controls.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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
    if (isRunning() && sample.concurrency <= limit) {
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
    pairs.removeIf(pair -> pair.low.isIgnored || pair.high.isIgnored);
    if (computeScore(Pair::confirmingRatio, nowNanos) >= DECISIVE_SCORE) {
      return Result.CONFIRMED;
    }
    if (isTimedOut && isTooSlowToVerify(nowNanos)) {
      return Result.REFUTED;
    }
    boolean isOver = isTimedOut || remainingStartCount <= 0;
    if ((isOver || computeScore(Pair::refutingRatio, nowNanos) <= -DECISIVE_SCORE)
        && isMeanLatencyUnimproved(nowNanos)) {
      return Result.REFUTED;
    }
    return isOver ? Result.CONFIRMED : Result.PENDING;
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

  /** Returns whether long service times, and not a backlog, explain the experiment's timeout. */
  private boolean isTooSlowToVerify(long nowNanos) {
    boolean isLate =
        LatencySample.computeLateShare(highSamples, nowNanos) > AdaptiveLimit.MAX_LATE_SHARE;
    return !isLate
        && highSamples.stream()
            .mapToLong(sample -> sample.expectedNanos)
            .anyMatch(nanos -> nanos == 0 || nanos > TIMEOUT_NANOS / MAX_SERVICE_TIMES);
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
