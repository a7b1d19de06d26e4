package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;

/**
 * The measurements of one route. Its <em>cost</em> is the active time of all its requests, divided
 * by the number that succeeded. Without failures that is the mean latency. The <em>baseline</em> is
 * the cost while the service has no queue. The gate's lock guards all fields.
 */
final class RouteLoad {
  /** The baseline is the mean of the first successes, up to this many. */
  private static final int INITIAL_SAMPLE_COUNT = 16;

  private static final long BASELINE_PERIOD_NANOS = 1_000_000_000;

  /** The baseline rises by at most this factor in a period, so that it does not follow a queue. */
  private static final double MAX_BASELINE_RISE = 1.05;

  /** The weight of a period's cost in the baseline. */
  private static final double BASELINE_WEIGHT = 0.25;

  private static final double MIN_DELAY_NANOS = 15e6;

  private static final int HANG_BASELINES = 20;

  /** The active time and the outcomes of an interval. */
  static final class Totals {
    double activeNanos;
    int successCount;

    void addSample(Sample sample) {
      activeNanos += sample.activeNanos;
      successCount += sample.outcome.isFailure() ? 0 : 1;
    }

    double getCostNanos() {
      return activeNanos / Math.max(1, successCount);
    }

    void clear() {
      activeNanos = 0;
      successCount = 0;
    }
  }

  final FailureBreaker breaker;

  /** The totals of the limit's current round. */
  final Totals round = new Totals();

  /** The number of requests that have started and are not released. */
  int runningCount;

  /** The number of requests that have started. */
  long startCount;

  /** Requests that started before this one ran under a higher limit, and are in no round. */
  long firstRoundSequence;

  /** When a request last succeeded in time. */
  long successNanos;

  /** The baseline, or 0 before the first success. */
  double baselineNanos;

  /** The mean number of running requests in the last periods without a limit. */
  double usualConcurrency;

  /** The number of requests that occupy a slot. */
  int countedCount;

  /** The number of running requests that have outlasted their timeout. */
  int overdueCount;

  /** The sum of the active times of those requests, as of the last update. */
  double totalAgeNanos;

  /** The longest of those times. */
  long maxAgeNanos;

  /** The highest mean of those times since the current trial began. */
  double peakAgeNanos;

  /** Whether the limit applies to this route. */
  boolean isLimited;

  /** Whether the last request had the background priority. */
  boolean isBackground;

  private final Totals period = new Totals();
  private long periodStartNanos;
  private int initialSampleCount;

  /**
   * Throughput times baseline: by Little's law, the concurrency that the recent successes would
   * need without a queue. Each success adds 1, and it decays with the baseline as time constant.
   */
  private double usefulConcurrency;

  RouteLoad(long nowNanos) {
    periodStartNanos = nowNanos;
    successNanos = nowNanos;
    breaker = new FailureBreaker(nowNanos);
  }

  void recordOutcome(Sample sample, long nowNanos) {
    // A first baseline from a cut-off time would make later requests look delayed, unless they are
    // cut off at the same age, as asynchronous ones are.
    boolean isCutOff = sample.isOverdue && !sample.isAsynchronous && baselineNanos == 0;
    if (sample.outcome == Outcome.IGNORED || isCutOff) {
      return;
    }
    period.addSample(sample);
    if (sample.sequence >= firstRoundSequence) {
      round.addSample(sample);
    }
    if (sample.outcome == Outcome.SUCCESS) {
      usefulConcurrency++;
      successNanos = sample.isOverdue ? successNanos : nowNanos;
      if (initialSampleCount < INITIAL_SAMPLE_COUNT) {
        baselineNanos += (Math.max(1, sample.activeNanos) - baselineNanos) / ++initialSampleCount;
      }
    }
  }

  /** Advances the route's clock by {@code elapsedNanos}, to {@code nowNanos}. */
  void advanceTime(long elapsedNanos, boolean isCalm, long nowNanos) {
    if (usefulConcurrency > 0) {
      usefulConcurrency *= StrictMath.exp(-elapsedNanos / baselineNanos);
    }
    long periodNanos = nowNanos - periodStartNanos;
    if (isCalm
        && (periodNanos < BASELINE_PERIOD_NANOS || period.successCount < INITIAL_SAMPLE_COUNT)) {
      return;
    }
    if (isCalm) {
      double blendedNanos =
          baselineNanos + BASELINE_WEIGHT * (period.getCostNanos() - baselineNanos);
      baselineNanos = Math.max(1, Math.min(MAX_BASELINE_RISE * baselineNanos, blendedNanos));
      usualConcurrency = period.successCount * baselineNanos / periodNanos;
    }
    period.clear();
    periodStartNanos = nowNanos;
  }

  void setBaseline(double newBaselineNanos) {
    usefulConcurrency *= baselineNanos == 0 ? 1 : newBaselineNanos / baselineNanos;
    baselineNanos = Math.max(1, newBaselineNanos);
    initialSampleCount = INITIAL_SAMPLE_COUNT;
  }

  double getUsefulConcurrency() {
    return usefulConcurrency;
  }

  /** Returns an age that no request of this route should reach. */
  long getHangNanos() {
    return (long) (HANG_BASELINES * baselineNanos);
  }

  double getMeanAgeNanos() {
    return totalAgeNanos / Math.max(1, countedCount);
  }

  /**
   * Returns how many more requests run than twice what the throughput needs. Returns 0 if they are
   * younger than the baseline, as after a burst.
   */
  double getExcessCount() {
    return baselineNanos > 0
            && maxAgeNanos > 1.5 * baselineNanos + MIN_DELAY_NANOS
            && getMeanAgeNanos() > 0.6 * baselineNanos + MIN_DELAY_NANOS / 2
        ? Math.max(0, countedCount - 2 * usefulConcurrency)
        : 0;
  }
}
