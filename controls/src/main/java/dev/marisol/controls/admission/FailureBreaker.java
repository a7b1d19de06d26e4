package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.HashSet;
import java.util.Set;

/**
 * Detects that a route's requests fail slowly or outlast their timeout. While the breaker is open,
 * the route runs only a few probes. It closes when enough consecutive probes succeed.
 *
 * <p>A service that has answered with an error may still have the work in a queue that the gate
 * cannot see, and no probe succeeds until that has drained. So errors are blamed on the load until
 * a share f of the probes has failed for 60 s × f / (1 - f): 15 s for f = 0.2, and forever for f =
 * 1. A request that merely runs late hides nothing, so it is blamed on the load only while requests
 * from before the breaker opened still run. The breaker then closes, and tolerates the share that
 * failed.
 */
final class FailureBreaker {
  private static final double MIN_ERROR_SHARE = 0.1;
  private static final double MIN_LATE_SHARE = 0.5;
  private static final double DRAIN_NANOS = 60e9;

  /** Probes can succeed by chance, so opening again within this time continues the same drain. */
  private static final long RELAPSE_NANOS = 10_000_000_000L;

  /** The recent outcomes are those of the last quarter of a timeout, and at least this many. */
  private static final int MIN_WINDOW_COUNT = 32;

  private static final int MIN_PROBE_COUNT = 8;

  /** The probes that must succeed would contain this many failures if nothing had changed. */
  private static final int EXPECTED_PROBE_FAILURES = 5;

  /** The recent outcomes, or while the breaker is open, those of the probes. */
  private double outcomeCount;

  private double errorCount;
  private double lateCount;
  private double toleratedShare;

  /** The share of failures among the probes, as of the last failure. */
  private double probeFailureShare;

  private long outcomeNanos;
  private boolean isOpen;
  private long openNanos;
  private long closeNanos;

  /** The first request that started after the breaker last opened. */
  private long firstProbeSequence;

  /** The number of running requests that started before that one. */
  private int earlierCount;

  /** When the last of those ended, or the breaker opened. */
  private long drainedNanos;

  /** The probes from this one up to {@link #pendingSequence} have all succeeded. */
  private long streakSequence;

  private long pendingSequence;

  /** The probes after {@link #pendingSequence} that have ended. */
  private final Set<Long> endedSequences = new HashSet<>();

  FailureBreaker(long nowNanos) {
    outcomeNanos = nowNanos;
    closeNanos = nowNanos - RELAPSE_NANOS;
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Returns the share of failures that the load does not cause. */
  double getToleratedShare() {
    return toleratedShare;
  }

  /** Records that the request of {@code sample} has outlasted its timeout, and still runs. */
  void recordOverdue(Sample sample, long nowNanos) {
    if (sample.outcome == Outcome.LATE) {
      countOutcome(sample, 1, nowNanos);
    }
    endProbe(sample);
  }

  void recordEnd(Sample sample, long nowNanos) {
    if (sample.sequence < firstProbeSequence) {
      earlierCount--;
      drainedNanos = nowNanos;
    }
    if (!sample.isOverdue) {
      countOutcome(sample, 1, nowNanos);
      endProbe(sample);
    } else if (sample.outcome == Outcome.ERROR) {
      countOutcome(sample, sample.failsAtTimeout ? 0 : 1, nowNanos);
    }
  }

  /** {@code newCount} is 0 for a request that was already counted as late. */
  private void countOutcome(Sample sample, int newCount, long nowNanos) {
    if (sample.outcome == Outcome.IGNORED || sample.sequence < firstProbeSequence) {
      return;
    }
    if (!isOpen && outcomeCount > MIN_WINDOW_COUNT) {
      double expiredShare = 4.0 * (nowNanos - outcomeNanos) / sample.timeoutNanos;
      scaleCounts(Math.max(1 - expiredShare, (MIN_WINDOW_COUNT - 1) / outcomeCount));
    }
    outcomeNanos = nowNanos;
    outcomeCount += newCount;
    errorCount += sample.outcome == Outcome.ERROR ? 1 : 0;
    lateCount += sample.outcome == Outcome.LATE ? 1 : 0;
    if (sample.outcome == Outcome.SUCCESS) {
      toleratedShare = errorCount + lateCount < 0.01 ? 0 : toleratedShare;
    } else if (isOpen) {
      recordFailedProbe(sample, nowNanos);
    } else if (exceedsShare(errorCount, MIN_ERROR_SHARE)
        || exceedsShare(lateCount, MIN_LATE_SHARE)) {
      open(sample.route, nowNanos);
    }
  }

  /** Returns whether {@code count} is three standard deviations above the allowed share. */
  private boolean exceedsShare(double count, double minShare) {
    double share = Math.min(1, minShare + toleratedShare);
    return count > share * outcomeCount + 3 * Math.sqrt(share * (1 - share) * outcomeCount) + 2;
  }

  private void open(RouteLoad route, long nowNanos) {
    isOpen = true;
    openNanos = nowNanos - closeNanos < RELAPSE_NANOS ? openNanos : nowNanos;
    earlierCount = route.runningCount;
    drainedNanos = nowNanos;
    firstProbeSequence = route.startCount;
    streakSequence = route.startCount;
    pendingSequence = route.startCount;
    probeFailureShare = getFailureShare();
    scaleCounts(MIN_PROBE_COUNT / Math.max(MIN_PROBE_COUNT, outcomeCount));
  }

  private void recordFailedProbe(Sample sample, long nowNanos) {
    streakSequence = Math.max(streakSequence, sample.sequence + 1);
    probeFailureShare = getFailureShare();
    boolean hasDrained =
        errorCount < 1
            ? earlierCount == 0 && sample.startNanos - drainedNanos > 2 * sample.timeoutNanos
            : (nowNanos - openNanos) * (1 - probeFailureShare) > DRAIN_NANOS * probeFailureShare;
    if (hasDrained) {
      close(probeFailureShare);
    }
  }

  /** Probes count in the order of their starts, because failures end later than successes. */
  private void endProbe(Sample sample) {
    if (!isOpen || sample.sequence < pendingSequence) {
      return;
    }
    endedSequences.add(sample.sequence);
    while (endedSequences.remove(pendingSequence)) {
      pendingSequence++;
    }
    double requiredCount = EXPECTED_PROBE_FAILURES / Math.max(MIN_ERROR_SHARE, probeFailureShare);
    if (pendingSequence - streakSequence >= Math.max(MIN_PROBE_COUNT, requiredCount)) {
      closeNanos = outcomeNanos;
      close(0);
    }
  }

  private void close(double newToleratedShare) {
    isOpen = false;
    toleratedShare = newToleratedShare;
    scaleCounts(newToleratedShare > 0 ? 1 : 0);
    endedSequences.clear();
  }

  private double getFailureShare() {
    return Math.min(1, Math.max(errorCount, lateCount) / Math.max(1, outcomeCount));
  }

  private void scaleCounts(double factor) {
    outcomeCount *= factor;
    errorCount *= factor;
    lateCount *= factor;
  }
}
