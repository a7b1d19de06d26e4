package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The concurrency limit of a gate. Not thread-safe. See journal/adaptive-limit.md.
 *
 * <p>It stays at its initial value until a detector finds contention. The new limit is provisional
 * until a {@link LimitVerifier} confirms it. While it holds requests back, it tries a higher or
 * lower value and compares the latencies in a sign test. The lower of the two is kept only if
 * latency rose about as much as concurrency, which by Little's law means that throughput did not.
 * It is also kept if the higher one makes requests run past their timeout. There is no baseline
 * latency that could drift.
 */
final class AdaptiveLimit {
  private static final double MIN_STEP = 1.2;
  private static final double MAX_STEP = 2;

  /** A round is the requests that start at the limit: this many, and at least the limit. */
  private static final int MIN_ROUND_SIZE = 12;

  private static final long MIN_ROUND_NANOS = 50_000_000;
  private static final int RECENT_ROUNDS = 3;
  private static final int MAX_TRIAL_ROUNDS = 6;
  private static final int MAX_BASELINE_ROUNDS = 24;

  /** In standard deviations: the score that ends a trial early, and the least that is evidence. */
  private static final double DECISIVE_SCORE = 2;

  private static final double MIN_SCORE = 1.2;

  /** A limit is too high if more of its requests run past their timeout. */
  static final double MAX_LATE_SHARE = 0.5;

  /** So is one at which that share exceeds a lower limit's by this much. */
  private static final double LATE_SHARE_MARGIN = 0.25;

  /** A limit that no request has reached for this long returns to its initial value. */
  private static final long EXPIRY_NANOS = 30_000_000_000L;

  private final ConcurrencyLimit bounds;
  private final ContentionDetector detector = new ContentionDetector();
  private final BacklogDetector backlogDetector = new BacklogDetector();
  private final SurgeDetector surgeDetector = new SurgeDetector();
  private final LimitVerifier verifier = new LimitVerifier();
  private final List<LatencySample> baseline = new ArrayList<>();
  private final List<LatencySample> trial = new ArrayList<>();
  private final SlowStart slowStart;
  private final Runnable searchListener;
  private int limit;
  private int baselineLimit;

  /** The limit that returns if the verifier refutes a provisional one, or else 0. */
  private int fallbackLimit;

  /** The limit that {@link #suspendLimit} has lifted, until it would have expired, or else 0. */
  private int suspendedLimit;

  /** Its fallback, so that it returns as provisional if it was. */
  private int suspendedFallbackLimit;

  /** The route whose use of the server's threads caused the provisional limit, if one did. */
  private @Nullable Partition blockingPartition;

  private double step = MIN_STEP;
  private boolean isRising = true;
  private long reachedNanos;
  private int baselineRoundCount = 1;
  private int roundCount;
  private int roundSize;
  private long roundStartNanos;
  private long roundNanos;

  /** {@code searchListener} runs whenever a detector sets a limit. */
  AdaptiveLimit(ConcurrencyLimit bounds, Runnable searchListener, long nowNanos) {
    this.searchListener = searchListener;
    this.bounds = bounds;
    this.limit = bounds.initial();
    this.baselineLimit = limit;
    this.reachedNanos = nowNanos;
    this.slowStart = new SlowStart(nowNanos);
  }

  int getLimit() {
    return Math.min(limit, Math.min(verifier.getLimit(), slowStart.getLimit()));
  }

  boolean isProvisional() {
    return fallbackLimit > 0 || slowStart.isRunning();
  }

  int getFallbackLimit() {
    return Math.max(fallbackLimit, limit);
  }

  /** If this returns true, call {@link #endSlowStart} after {@link SlowStart#DURATION_NANOS}. */
  boolean tryBeginSlowStart(long serverQueueNanos, int runningCount, long nowNanos) {
    return !bounds.isFixed()
        && runningCount < limit
        && slowStart.tryBegin(serverQueueNanos, runningCount, nowNanos);
  }

  void endSlowStart(int runningCount, long nowNanos) {
    if (slowStart.hasCollapsed(runningCount)) {
      recordContention(SlowStart.SEARCH_CONCURRENCY, nowNanos);
      if (isVerificationDue(runningCount)) {
        verifier.startExperiment(bounds.min(), limit, nowNanos);
      }
    }
    slowStart.removeLimit();
  }

  private boolean isVerificationDue(int runningCount) {
    return fallbackLimit > 0 && !verifier.isRunning() && runningCount >= limit;
  }

  void recordCompletion(LatencySample sample, int runningCount, long nowNanos) {
    sample.partition.kneeEstimator.scorePair(sample, nowNanos);
    verifier.recordCompletion(nowNanos);
    slowStart.recordCompletion(nowNanos);
    verifyLimit(nowNanos);
    if (suspendedLimit > 0
        && !(sample.isAsynchronous && sample.partition.wasAbsentFromOverload)
        && sample.partition.delayDetector.isRepeatedlyDelayed()) {
      resumeLimit(nowNanos);
    }
    recordContention(detector.findContention(runningCount, nowNanos), nowNanos);
    startVerificationIfDue(sample.partition, runningCount, nowNanos);
  }

  void recordStart(LatencySample sample) {
    if (bounds.isFixed()) {
      return;
    }
    detector.addSample(sample);
    sample.partition.kneeEstimator.recordStart(sample);
    long nowNanos = sample.startNanos;
    recordContention(detector.findContention(sample.concurrency, nowNanos), nowNanos);
    recordContention(sample.partition.slowdownDetector.findContention(nowNanos), nowNanos);
    recordContention(backlogDetector.recordStart(sample), nowNanos);
    recordContention(surgeDetector.recordStart(sample), nowNanos);
    verifier.recordStart(sample);
    startVerificationIfDue(sample.partition, sample.concurrency, nowNanos);
    // A raised limit that ends the queue may only have moved it into the service, so it is judged
    // once half of the increase is in use.
    if (sample.concurrency >= Math.min(limit, (limit + baselineLimit + 1L) / 2)) {
      reachedNanos = sample.startNanos;
      extendRound(sample);
    } else if (sample.startNanos - reachedNanos > EXPIRY_NANOS && isLowered()) {
      endVerification();
      restartBaseline(bounds.initial(), 1);
    }
    if (suspendedLimit > 0 && sample.concurrency >= suspendedLimit) {
      reachedNanos = nowNanos;
    } else if (nowNanos - reachedNanos > EXPIRY_NANOS) {
      suspendedLimit = 0;
    }
  }

  /** Returns whether a detector has set a limit that is in force. */
  boolean isLowered() {
    return limit < bounds.initial();
  }

  /** Lifts the limit until a route is delayed, other than one of possible long polls. */
  void suspendLimit() {
    suspendedLimit = baselineLimit;
    suspendedFallbackLimit = fallbackLimit;
    endVerification();
    restartBaseline(bounds.initial(), 1);
  }

  private void resumeLimit(long nowNanos) {
    fallbackLimit = suspendedFallbackLimit;
    startSearch(suspendedLimit, nowNanos);
  }

  /** A provisional limit is verified as soon as it can hold a request back. */
  private void startVerificationIfDue(Partition partition, int runningCount, long nowNanos) {
    if (isVerificationDue(runningCount)) {
      if (partition.kneeEstimator.findKnee() > 0) {
        // A knee compares nearly simultaneous requests, so a slowdown rarely causes one.
        endVerification();
      } else {
        verifier.startExperiment(bounds.min(), limit, nowNanos);
      }
    }
  }

  /** An experiment must end even if no request completes. */
  void recordExpiredWaiter(long nowNanos) {
    verifier.recordExpiredWaiter();
    verifyLimit(nowNanos);
  }

  /** Confirms or withdraws a provisional limit, if the verifier has a result. */
  private void verifyLimit(long nowNanos) {
    LimitVerifier.Result result = verifier.evaluateExperiment(nowNanos);
    if (result == LimitVerifier.Result.REFUTED) {
      restartBaseline(fallbackLimit, 1);
      if (blockingPartition != null) {
        blockingPartition.recordNoContention();
      }
    }
    if (result != LimitVerifier.Result.PENDING) {
      endVerification();
    }
  }

  private void endVerification() {
    fallbackLimit = 0;
    blockingPartition = null;
    verifier.endExperiment();
  }

  /** Sets a provisional limit, unless {@code concurrency} is 0 or near the present limit. */
  void recordContention(int concurrency, long nowNanos) {
    if (suspendedLimit > 0 && concurrency > suspendedLimit) {
      // That concurrency includes the polls.
      resumeLimit(nowNanos);
    } else if (concurrency > 0 && MAX_STEP * concurrency < limit) {
      fallbackLimit = Math.max(fallbackLimit, limit);
      // The first limit errs on the high side, where it costs only latency.
      startSearch(MIN_STEP * concurrency + 2, nowNanos);
    }
  }

  /**
   * Records that fast requests have used up the server's threads. That may be contention too, which
   * the detector misses if the scheduler starves a few of them and not the others.
   */
  void recordFullServer(Partition partition, int runningCount, long nowNanos) {
    if (!bounds.isFixed() && runningCount < getLimit() && !verifier.isRunning()) {
      fallbackLimit = Math.max(fallbackLimit, limit);
      blockingPartition = partition;
      startSearch(runningCount / (MAX_STEP * MAX_STEP), nowNanos);
    }
  }

  private void startSearch(double firstLimit, long nowNanos) {
    restartBaseline(clampLimit(firstLimit), 1);
    suspendedLimit = 0;
    searchListener.run();
    step = Math.sqrt(MAX_STEP);
    isRising = false;
    reachedNanos = nowNanos;
  }

  private void extendRound(LatencySample sample) {
    (limit == baselineLimit ? baseline : trial).add(sample);
    if (roundSize++ == 0) {
      roundStartNanos = sample.startNanos;
      roundNanos = MIN_ROUND_NANOS;
    }
    if (sample.partition.limitedNanos - roundStartNanos >= 0) {
      // A fast route's latency fluctuates over the service time of the slowest.
      roundNanos = Math.max(roundNanos, sample.partition.controller.getServiceTimeNanos());
    }
    if (roundSize >= Math.max(MIN_ROUND_SIZE, limit)
        && sample.startNanos - roundStartNanos >= roundNanos) {
      roundSize = 0;
      roundCount++;
      if (limit != baselineLimit) {
        evaluateTrial(sample.startNanos);
      } else {
        evaluateBaseline(sample.startNanos);
      }
    }
  }

  private void evaluateBaseline(long nowNanos) {
    int oldCount = Math.max(0, baseline.size() - RECENT_ROUNDS * Math.max(MIN_ROUND_SIZE, limit));
    if (LatencySample.computeLateShare(baseline.subList(oldCount, baseline.size()), nowNanos)
        > MAX_LATE_SHARE) {
      baseline.subList(0, oldCount).clear();
      isRising = false;
      step = MAX_STEP;
      startTrial();
    } else if (roundCount >= baselineRoundCount) {
      startTrial();
    }
  }

  private void startTrial() {
    isRising = limit == bounds.min() || (isRising && limit < bounds.max());
    limit =
        clampLimit(
            isRising
                ? Math.max(limit + 1.0, limit * step)
                : Math.min(limit - 1.0, limit / Math.min(step, Math.sqrt(MAX_STEP))));
    trial.clear();
    roundCount = 0;
  }

  private void evaluateTrial(long nowNanos) {
    double blockScore = computeScore(LatencySample.BLOCK_SIZE, nowNanos);
    double singleScore = computeScore(1, nowNanos);
    double score = blockScore > MIN_SCORE ? Math.max(blockScore, singleScore) : singleScore;
    double highLateShare = LatencySample.computeLateShare(isRising ? trial : baseline, nowNanos);
    double lowLateShare = LatencySample.computeLateShare(isRising ? baseline : trial, nowNanos);
    if (highLateShare > MAX_LATE_SHARE || highLateShare - lowLateShare > LATE_SHARE_MARGIN) {
      score = DECISIVE_SCORE;
    } else if (highLateShare > LATE_SHARE_MARGIN) {
      score = Math.max(0, score); // The higher limit is not accepted early.
    }
    boolean isDecisive = Math.abs(score) >= DECISIVE_SCORE;
    if (!isDecisive && roundCount < MAX_TRIAL_ROUNDS) {
      return;
    }
    boolean isContended = score > MIN_SCORE;
    if (isContended == isRising) {
      step = Math.max(MIN_STEP, Math.sqrt(step));
      isRising = !isRising;
      restartBaseline(baselineLimit, Math.min(MAX_BASELINE_ROUNDS, 3 * baselineRoundCount));
    } else {
      step = isDecisive ? Math.min(MAX_STEP, step * Math.sqrt(step)) : step;
      restartBaseline(limit, 1);
      baseline.addAll(trial);
      startTrial();
    }
  }

  private void restartBaseline(int newLimit, int newRoundCount) {
    limit = newLimit;
    baselineLimit = newLimit;
    baselineRoundCount = newRoundCount;
    baseline.clear();
    roundCount = 0;
    roundSize = 0;
  }

  private int clampLimit(double value) {
    return (int) Math.max(bounds.min(), Math.min(bounds.max(), Math.round(value)));
  }

  /**
   * Returns by how many standard deviations the pairs in which latency rose enough outnumber the
   * others. Partitions that the limit did not hold back are left out.
   */
  private double computeScore(int blockSize, long nowNanos) {
    Map<Partition, List<LatencySample>> lowGroups =
        LatencySample.groupByPartition(isRising ? baseline : trial);
    Map<Partition, List<LatencySample>> highGroups =
        LatencySample.groupByPartition(isRising ? trial : baseline);
    highGroups.keySet().removeIf(key -> key.limitedNanos - baseline.get(0).startNanos < 0);
    double elasticity =
        getMinElasticity(
            highGroups.keySet().stream()
                .mapToLong(partition -> partition.controller.getServiceTimeNanos())
                .max()
                .orElse(0));
    int risingCount = 0;
    int otherCount = 0;
    for (Map.Entry<Partition, List<LatencySample>> entry : highGroups.entrySet()) {
      List<LatencySample> highGroup =
          LatencySample.findSlowest(entry.getValue(), blockSize, nowNanos);
      List<LatencySample> lowGroup =
          LatencySample.findSlowest(
              lowGroups.getOrDefault(entry.getKey(), List.of()), blockSize, nowNanos);
      double meanNanos =
          lowGroup.stream()
              .mapToLong(sample -> sample.latencyNanos)
              .filter(nanos -> nanos >= 0)
              .average()
              .orElse(0);
      long pairCount = Math.min(lowGroup.size(), highGroup.size());
      for (long index = 0; index < pairCount; index++) {
        LatencySample low = lowGroup.get((int) (index * lowGroup.size() / pairCount));
        LatencySample high = highGroup.get((int) (index * highGroup.size() / pairCount));
        double riseNanos = meanNanos * low.computeRise(high, elasticity);
        risingCount += high.isSlowerThan(low, riseNanos, nowNanos) ? 1 : 0;
        otherCount += low.isSlowerThan(high, -riseNanos, nowNanos) ? 1 : 0;
      }
    }
    return (risingCount - otherCount) / Math.sqrt(Math.max(1, risingCount + otherCount));
  }

  /**
   * Returns the rise of log latency over that of log concurrency that counts as contention. At 1,
   * throughput stays the same. Spare concurrency absorbs bursts, so a fast service keeps what it
   * has unless throughput falls, but gains more only if throughput rises.
   */
  private double getMinElasticity(long latencyNanos) {
    return Math.max(0.5, Math.min(isRising ? 0.7 : 1.2, 1.2 - latencyNanos / 2e8));
  }
}
