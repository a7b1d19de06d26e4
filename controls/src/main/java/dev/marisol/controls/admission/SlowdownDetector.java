package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;

/**
 * Judges a sudden slowdown of one route by its pending requests: those that started after every
 * request that has ended. Not thread-safe. See journal/adaptive-limit.md.
 *
 * <p>Behind a slower dependency, they end as soon as the first slow requests did. Behind a full
 * pool they take longer, which shows after 1.5 service times; a {@link ContentionDetector} needs
 * three or more. A route whose knee is known needs no such evidence. In a stall they outlast the
 * callers' timeout.
 */
final class SlowdownDetector {
  /** A request is slow if it takes this many times the mean service time at its start. */
  private static final int SLOW_FACTOR = 3;

  /** This many consecutive requests without a slow completion precede the slowdown. */
  private static final int MAX_GAP_SIZE = 8;

  /** A pending request is slower than a completed one once it has run this many times as long. */
  private static final double LATENCY_MARGIN = 1.25;

  /** The rank test's significance level is e to the minus this. A verifier checks the result. */
  private static final double MIN_SCORE = 10;

  private static final int MIN_PENDING_COUNT = 24;
  private static final int MAX_PRECEDING_COUNT = 256;
  private static final int TEST_PERIOD = 4;

  /** Without a deadline, a stall lasts this many mean service times and the gate's longest wait. */
  private static final int STALL_FACTOR = 100;

  /** Stalled requests may never end, so only a new one can show that the stall is over. */
  private static final long PROBE_INTERVAL_NANOS = 1_000_000_000;

  /** Both are in start order. The last preceding request has ended. */
  private final Deque<LatencySample> preceding = new ArrayDeque<>();

  private final Deque<LatencySample> pending = new ArrayDeque<>();
  private long startCount;

  void recordStart(LatencySample sample) {
    sample.isPending = true;
    pending.add(sample);
    startCount++;
  }

  void recordEnd(LatencySample sample) {
    while (sample.isPending) {
      LatencySample oldest = pending.remove();
      oldest.isPending = false;
      preceding.add(oldest);
      if (preceding.size() > MAX_PRECEDING_COUNT) {
        preceding.remove();
      }
    }
  }

  int getPendingCount() {
    return pending.size();
  }

  /**
   * Returns whether a route that used to meet {@code callerTimeoutNanos} has stopped ending
   * requests within it, and no probe is due.
   */
  boolean isStalled(long callerTimeoutNanos, long nowNanos) {
    if (pending.size() < MIN_PENDING_COUNT) {
      return false;
    }
    long expectedNanos = pending.getFirst().expectedNanos;
    long timeoutNanos =
        callerTimeoutNanos == Deadline.NEVER
            ? Math.max(GateQueue.MAX_WAIT_NANOS, STALL_FACTOR * expectedNanos)
            : callerTimeoutNanos;
    return expectedNanos > 0
        && expectedNanos < timeoutNanos
        && nowNanos - pending.getLast().startNanos < PROBE_INTERVAL_NANOS
        && nowNanos - pending.getFirst().startNanos > timeoutNanos
        && pending.stream()
            .limit(MIN_PENDING_COUNT)
            .allMatch(
                sample -> !sample.isAsynchronous && nowNanos - sample.startNanos > timeoutNanos);
  }

  /**
   * Returns a concurrency at which there was contention, or 0 without evidence of any. Call it at
   * each start.
   */
  int findContention(long nowNanos) {
    if (startCount % TEST_PERIOD != 0
        || preceding.isEmpty()
        || pending.size() < MIN_PENDING_COUNT) {
      return 0;
    }
    LatencySample oldest = pending.getFirst();
    int knee = oldest.partition.kneeEstimator.findKnee();
    if (knee > 0
        && pending.size() > knee
        && nowNanos - oldest.startNanos > SLOW_FACTOR * oldest.expectedNanos) {
      return knee;
    }
    return pending.size() < preceding.getLast().concurrency ? 0 : testRanks(nowNanos);
  }

  /** Returns the concurrency at the slowdown's start if the pending requests are slower, or 0. */
  private int testRanks(long nowNanos) {
    long[] slowNanos = new long[preceding.size()];
    int slowCount = 0;
    int earlyCount = 0;
    int firstConcurrency = 0;
    // Requests that ended before the pending ones started were in no queue with them.
    boolean overlapsPending = false;
    Iterator<LatencySample> samples = preceding.descendingIterator();
    for (int index = 0; samples.hasNext() && index < earlyCount + MAX_GAP_SIZE; index++) {
      LatencySample sample = samples.next();
      if (!sample.isIgnored
          && sample.expectedNanos > 0
          && sample.latencyNanos > SLOW_FACTOR * sample.expectedNanos) {
        slowNanos[slowCount++] = sample.latencyNanos;
        earlyCount = index + 1;
        firstConcurrency = sample.concurrency;
        overlapsPending |= pending.getFirst().startNanos - sample.startNanos <= sample.latencyNanos;
      }
    }
    return overlapsPending
            && computeScore(Arrays.copyOf(slowNanos, slowCount), earlyCount, nowNanos) > MIN_SCORE
        ? Math.max(firstConcurrency, preceding.getLast().concurrency / 2)
        : 0;
  }

  /**
   * Returns minus the log probability that the fastest requests of a slowdown are all among its
   * first {@code earlyCount}, if latency does not depend on the order of their starts.
   */
  private double computeScore(long[] slowNanos, int earlyCount, long nowNanos) {
    Arrays.sort(slowNanos);
    double score = 0;
    int fasterCount = slowNanos.length;
    int slowerCount = 0;
    for (LatencySample sample : pending) {
      while (fasterCount > 0
          && LATENCY_MARGIN * slowNanos[fasterCount - 1] >= nowNanos - sample.startNanos) {
        fasterCount--;
      }
      if (fasterCount == 0) {
        break;
      }
      slowerCount += sample.isIgnored || sample.hasPaused ? 0 : 1;
      // Jensen's inequality makes this a lower bound for the hypergeometric distribution.
      double odds = slowerCount / (earlyCount - (fasterCount - 1) / 2.0);
      score = Math.max(score, fasterCount * StrictMath.log1p(odds));
    }
    return score;
  }
}
