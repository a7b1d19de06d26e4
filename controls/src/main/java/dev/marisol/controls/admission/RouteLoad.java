package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one route. Its <em>cost</em> is the active time of all its requests, divided
 * by the number that succeeded. Without failures that is the mean latency. The <em>baseline</em> is
 * the cost while the service has no queue. The gate's lock guards all fields.
 */
final class RouteLoad {
  /** The first baseline is the mean of this many requests. */
  private static final int INITIAL_SAMPLE_COUNT = 8;

  private static final int MIN_PERIOD_COUNT = 16;

  private static final long BASELINE_PERIOD_NANOS = 1_000_000_000;

  /** The baseline rises by at most this factor in a period, so that it does not follow a queue. */
  private static final double MAX_BASELINE_RISE = 1.05;

  /** The weight of a period's cost in the baseline. */
  private static final double BASELINE_WEIGHT = 0.25;

  /** A shorter delay may be a garbage collection or a preemption. */
  private static final double MIN_DELAY_NANOS = 10e6;

  /**
   * A route with a known bottleneck is healthy while it answers within this share of the timeout.
   */
  private static final double BOTTLENECK_HEALTHY_SHARE = 0.64;

  /** Timeouts that differ by less than this factor count as equal. */
  private static final int TIMEOUT_RATIO = 2;

  /** After this many requests in a row with another timeout, the next one's is the usual one. */
  private static final int MAX_UNUSUAL_TIMEOUT_COUNT = 3;

  final FailureBreaker breaker = new FailureBreaker();
  final BottleneckDetector bottleneckDetector = new BottleneckDetector();
  final DrainMeter drainMeter = new DrainMeter();

  /** The totals of the current round of its group's {@link LimitTracker}. */
  final Totals round = new Totals();

  /** Requests that started before this one ran under another limit, and are in no round. */
  long firstRoundSequence;

  /** The group whose limit applies to this route, or null if none does. */
  @Nullable RouteGroup group;

  /** Whether its requests take so little of the group's capacity that they need no slot. */
  boolean isCheap;

  /** The limit of its last overload, or 0 if it has had none or has become healthy since. */
  int knownLimit;

  /** Whether the last request had the background priority. */
  boolean isBackground;

  /** The number of requests that have started. */
  long startCount;

  /** The number of requests that have started and are not released. */
  int runningCount;

  /** The number of those that occupy a slot. */
  int countedCount;

  /** The sum of their active times, as of the last update. */
  double totalAgeNanos;

  /** The longest of those times. */
  long maxAgeNanos;

  /** The first request whose outcome was unknown in the last update. */
  long firstPendingSequence;

  /** The highest mean age since its group's trial began. */
  double peakAgeNanos;

  /** The start of the last request. */
  long lastStartNanos;

  /** The usual timeout, which a few requests with a very different one do not change. */
  long timeoutNanos;

  /** The last requests in a row that had another timeout. */
  private int unusualTimeoutCount;

  /** When a request last succeeded. */
  long successNanos;

  /** The latest start of a request that has succeeded. */
  long successStartNanos;

  /** Whether requests have ended only late since {@link #drainNanos}, with no backlog left. */
  private boolean isDrained;

  private long drainNanos;

  /** The baseline, or 0 before the first measurement. */
  double baselineNanos;

  /**
   * The {@linkplain Totals#getTypicalNanos latency of its cache misses} without a queue, or 0
   * before the first period. It rises as slowly as the baseline.
   */
  double missBaselineNanos;

  /** The successes per nanosecond in the last period without a limit. */
  double usualRate;

  /** Whether the cost of that period agreed with the baseline. */
  boolean isSteady;

  /** That rate times the baseline of that period. */
  double usualConcurrency;

  /** Like {@link #usefulConcurrency}, but as a mean over at least half a second. */
  double meanUsefulConcurrency;

  /**
   * Throughput times baseline: by Little's law, the concurrency that the recent successes would
   * need without a queue. Each success adds 1, and it decays with the baseline as time constant.
   */
  double usefulConcurrency;

  private final Totals period = new Totals();
  private long periodStartNanos;
  private int maxInitialCount;

  /** The requests whose mean is the baseline, or null once a later measurement has replaced it. */
  private @Nullable List<Sample> initialSamples = new ArrayList<>();

  /** The declared share of the timeout within which a healthy service answers. */
  final OptionalDouble healthyShare;

  RouteLoad(OptionalDouble healthyShare, long nowNanos) {
    this.healthyShare = healthyShare;
    periodStartNanos = nowNanos;
    successNanos = nowNanos;
    successStartNanos = nowNanos;
  }

  /** Returns whether its latency is known to rise with its concurrency. */
  boolean hasBottleneck() {
    return knownLimit > 0 || bottleneckDetector.hasBottleneck();
  }

  /** Returns the share of the timeout within which the route answers if it is healthy. */
  double getHealthyShare() {
    return healthyShare.orElse(hasBottleneck() ? BOTTLENECK_HEALTHY_SHARE : 1);
  }

  /** Records the timeout of a request that starts, and marks one that is unusually long. */
  void recordTimeout(Sample sample, long requestTimeoutNanos) {
    boolean isLonger = requestTimeoutNanos / TIMEOUT_RATIO > timeoutNanos;
    boolean isUnusual = isLonger || timeoutNanos / TIMEOUT_RATIO > requestTimeoutNanos;
    if (isUnusual && sample.sequence > 0 && unusualTimeoutCount < MAX_UNUSUAL_TIMEOUT_COUNT) {
      unusualTimeoutCount++;
      sample.hasLongTimeout = isLonger;
    } else {
      unusualTimeoutCount = 0;
      timeoutNanos = requestTimeoutNanos;
    }
  }

  void recordOutcome(Sample sample, long nowNanos) {
    if (sample.outcome == Outcome.IGNORED || sample.isHung) {
      return;
    }
    period.addSample(sample);
    if (group != null && sample.sequence >= firstRoundSequence && !sample.hasLongTimeout) {
      round.addSample(sample);
    }
    if (sample.outcome == Outcome.SUCCESS) {
      usefulConcurrency++;
      if (breaker.isOpen() && !sample.hasLongTimeout) {
        drainMeter.recordSuccess(sample);
      }
      successNanos = nowNanos;
      successStartNanos += Math.max(0, sample.startNanos - successStartNanos);
      if (baselineNanos == 0) {
        measureInitialBaseline();
      }
    }
  }

  /**
   * Records the end of a request, and returns whether it is a late answer that no backlog explains.
   * A backlog's last answers follow within a timeout once it has drained, while polls go on.
   */
  boolean recordLateness(Sample sample, boolean isLateAnswer, long nowNanos) {
    boolean wasDrained = isDrained;
    isDrained = isLateAnswer && countedCount * baselineNanos < sample.timeoutNanos;
    drainNanos = wasDrained ? drainNanos : nowNanos;
    boolean isLimited = breaker.isUsuallyTimely() && (breaker.isOpen() || group != null);
    return isLateAnswer
        && (!isLimited || (isDrained && nowNanos - drainNanos > sample.timeoutNanos));
  }

  /** {@code gateCount} is the number of requests that run in the whole gate. */
  void recordStart(Sample sample, int gateCount) {
    if (initialSamples != null && initialSamples.size() < INITIAL_SAMPLE_COUNT) {
      // Requests that start far above the first one's concurrency may already wait in a queue.
      maxInitialCount =
          initialSamples.isEmpty()
              ? gateCount + gateCount / 8 + INITIAL_SAMPLE_COUNT
              : maxInitialCount;
      if (gateCount <= maxInitialCount) {
        initialSamples.add(sample);
      }
    }
    if (group == null && usualRate > 0) {
      bottleneckDetector.recordStart(sample, countedCount, usualConcurrency);
    }
  }

  /**
   * Takes the mean of the first requests that started, since the first to end are the fastest. It
   * is at most the deadline, so that a route which is late from its start gets a trial.
   */
  private void measureInitialBaseline() {
    if (initialSamples == null) {
      return;
    }
    initialSamples.removeIf(
        sample -> sample.outcome == Outcome.IGNORED || sample.outcome == Outcome.ERROR);
    double sumNanos = 0;
    int count = 0;
    for (Sample sample : initialSamples) {
      // A request that still runs counts once it is older than the others' mean.
      if (sample.outcome != Outcome.PENDING
          || sample.isOverdue
          || (count > 0 && sample.activeNanos * count > sumNanos)) {
        sumNanos +=
            sample.isOverdue && sample.hasDeadline
                ? sample.timeoutNanos
                : Math.max(1, sample.activeNanos);
        count++;
      }
    }
    baselineNanos = count == 0 ? baselineNanos : sumNanos / count;
  }

  /** Advances the route's clock by {@code elapsedNanos}, to {@code nowNanos}. */
  void advanceTime(long elapsedNanos, long nowNanos) {
    measureInitialBaseline();
    if (usefulConcurrency > 0) {
      meanUsefulConcurrency +=
          (usefulConcurrency - meanUsefulConcurrency)
              * Math.min(1, elapsedNanos / (BASELINE_PERIOD_NANOS / 2.0));
      usefulConcurrency *= StrictMath.exp(-elapsedNanos / Math.max(1, baselineNanos));
    }
    long periodNanos = nowNanos - periodStartNanos;
    if (group == null && !breaker.isOpen()) {
      if (periodNanos < Math.max(BASELINE_PERIOD_NANOS, 4 * getMeanAgeNanos())
          || period.successCount < MIN_PERIOD_COUNT) {
        return;
      }
      double blendedNanos =
          baselineNanos + BASELINE_WEIGHT * (period.getCostNanos() - baselineNanos);
      // The first period replaces the few initial samples.
      double firstNanos = Math.min(1.5 * baselineNanos, period.getCostNanos());
      setBaseline(
          baselineNanos == 0
              ? period.getCostNanos()
              : usualRate == 0
                  ? firstNanos
                  : Math.min(MAX_BASELINE_RISE * baselineNanos, blendedNanos));
      missBaselineNanos =
          usualRate == 0
              ? period.getTypicalNanos()
              : Math.min(MAX_BASELINE_RISE * missBaselineNanos, period.getTypicalNanos());
      isSteady = period.getCostNanos() < 1.5 * baselineNanos;
      usualRate = (double) period.successCount / periodNanos;
      usualConcurrency = usualRate * baselineNanos;
    }
    period.clear();
    periodStartNanos = nowNanos;
  }

  /**
   * The first requests of a route may have waited in a queue, which requests under a limit show.
   */
  void boundInitialBaseline(Totals limited) {
    if (initialSamples != null && limited.count > 0 && 2 * limited.getMeanNanos() < baselineNanos) {
      setBaseline(limited.getMeanNanos());
    }
  }

  /** Returns whether the baseline is still that of the first requests. */
  boolean hasInitialBaseline() {
    return initialSamples != null;
  }

  void setBaseline(double newBaselineNanos) {
    isSteady &= newBaselineNanos < 1.5 * baselineNanos;
    usefulConcurrency *= baselineNanos == 0 ? 1 : newBaselineNanos / baselineNanos;
    baselineNanos = Math.max(1, newBaselineNanos);
    initialSamples = null;
  }

  /** Returns its requests as a share of the number at which its last overload has returned. */
  double getKnownLimitShare() {
    return knownLimit == 0
        ? 0
        : countedCount / (1.25 * knownLimit + AdaptiveLimit.MIN_EXCESS_COUNT);
  }

  double getMeanAgeNanos() {
    return totalAgeNanos / Math.max(1, countedCount);
  }

  /** Returns for how long requests have run without a success. */
  long getStallNanos(long nowNanos) {
    return Math.min(maxAgeNanos, nowNanos - successNanos);
  }

  /**
   * Returns how many more requests run than twice what the throughput needs. Returns 0 if they are
   * younger than the baseline, as after a burst.
   */
  double getExcessCount() {
    return baselineNanos > 0
            && maxAgeNanos > 1.5 * baselineNanos + MIN_DELAY_NANOS
            && getMeanAgeNanos() > 0.6 * baselineNanos + MIN_DELAY_NANOS / 2
        ? Math.max(0, countedCount - 2 * Math.max(usefulConcurrency, usualConcurrency))
        : 0;
  }
}
