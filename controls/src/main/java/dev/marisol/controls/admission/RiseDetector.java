package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evidence that a service does not keep up, which needs no change of its concurrency.
 *
 * @param samples the requests since a delay began, in start order
 */
record RiseDetector(List<Sample> samples, long nowNanos) {
  /** A request is slow once it has taken this many baselines. */
  private static final int SLOW_BASELINES = 2;

  /** For a rise among slow requests. Each of two consecutive rises needs half of it. */
  private static final double MIN_EVIDENCE = 8;

  private static final double MIN_RISE_RATIO = 1.1;

  /** Seconds of latency per second of start time, as at 1.27 times the capacity. */
  private static final double MIN_SLOPE = 0.27;

  /** The same for requests that have time to wait for a trial, or are overdue anyway. */
  private static final double HARMLESS_SLOPE = 0.1;

  private static final int MIN_GROUP_SIZE = 6;
  private static final int MAX_SPAN_LATENCIES = 3;

  /** Up to half of the requests of a healthy service with a tight timeout are overdue. */
  private static final int MIN_OVERDUE_COUNT = 16;

  static boolean isSlow(Sample sample) {
    return sample.activeNanos > SLOW_BASELINES * sample.route.baselineNanos;
  }

  /**
   * Returns whether the latest requests that are old enough to tell are mostly slow, and have
   * missed the latency of a healthy service.
   */
  boolean isStalled() {
    int missedLead = 0;
    int slowLead = 0;
    int overdueCount = 0;
    for (Sample sample : samples) {
      long ageNanos = nowNanos - sample.startNanos;
      boolean isPending = sample.outcome == Outcome.PENDING;
      double healthyNanos = sample.route.getHealthyShare() * sample.timeoutNanos;
      if (sample.hasDeadline
          && sample.route.breaker.isUsuallyTimely()
          && healthyNanos < Math.min(ageNanos, sample.timeoutNanos)
          && isSlow(sample)) {
        boolean isMissed = sample.activeNanos > healthyNanos && (isPending || !sample.isUseful());
        missedLead = Math.max(0, missedLead + (isMissed ? 1 : -1));
      }
      if (ageNanos > (SLOW_BASELINES + 1) * sample.route.baselineNanos) {
        slowLead = Math.max(0, slowLead + (isSlow(sample) ? 1 : -1));
      }
      if (ageNanos > sample.timeoutNanos && !(isPending && !sample.isOverdue)) {
        overdueCount =
            sample.isOverdue && sample.route.breaker.hasMetTimeout() ? overdueCount + 1 : 0;
      }
    }
    return Math.min(missedLead, slowLead) >= MIN_GROUP_SIZE || overdueCount >= MIN_OVERDUE_COUNT;
  }

  /** Returns whether latency rises with the start time. A slower dependency explains one step. */
  boolean isRising(long trialStartNanos) {
    double baselineNanos = samples.isEmpty() ? 0 : samples.get(0).route.baselineNanos;
    // Similar routes are also compared with each other. Their order is random unless they come in
    // bursts, or have waited in the gate.
    List<Sample> mixed =
        IntStream.range(1, samples.size())
            .filter(index -> samples.get(index).route != samples.get(index - 1).route)
            .mapToObj(samples::get)
            .filter(
                sample ->
                    sample.route.usualRate == 0
                        || Math.abs(sample.route.baselineNanos - baselineNanos) < baselineNanos / 2)
            .filter(sample -> sample.startNanos - trialStartNanos <= 0)
            .toList();
    return isRisingSinceStep()
        || isRisingTwice(samples, /* isByRoute= */ true)
        || isRisingTwice(mixed, /* isByRoute= */ false);
  }

  /**
   * Returns whether the first requests after a step from the baseline were faster than the next.
   */
  private boolean isRisingSinceStep() {
    // The step is where the fast requests have their largest lead over the others.
    int firstIndex = 0;
    int lead = 0;
    for (int index = 0; index < samples.size(); index++) {
      Sample sample = samples.get(index);
      lead +=
          isSlow(sample) && sample.route.isSteady ? -1 : sample.outcome == Outcome.PENDING ? 0 : 2;
      if (lead >= 0) {
        lead = 0;
        firstIndex = index + 1;
      }
    }
    List<Sample> slow = samples.stream().skip(firstIndex).filter(RiseDetector::isSlow).toList();
    for (int size = MIN_GROUP_SIZE; 3 * size / 2 <= slow.size(); size = 4 * size / 3) {
      // Two steps that are many latencies apart are two slowdowns.
      long spanNanos = slow.get(size).startNanos - slow.get(0).startNanos;
      if (spanNanos <= MAX_SPAN_LATENCIES * Totals.sumSamples(slow.subList(0, size)).getMeanNanos()
          && computeRiseEvidence(slow, 0, size, /* isByRoute= */ true) > MIN_EVIDENCE) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether, for some size, latency rises within each of two separate ranges. */
  private boolean isRisingTwice(List<Sample> samples, boolean isByRoute) {
    for (int size = MIN_GROUP_SIZE; 7 * size / 2 <= samples.size(); size = 4 * size / 3) {
      // Large groups are compared more often, and a single step always passes one of the tests.
      double minEvidence = MIN_EVIDENCE / 2 + 2 * StrictMath.log((double) size / MIN_GROUP_SIZE);
      if (computeRiseEvidence(samples.subList(0, 2 * size), 0, size, isByRoute) > minEvidence
          && computeRiseEvidence(samples, 2 * size, size, isByRoute) > minEvidence) {
        return true;
      }
    }
    return false;
  }

  /** Compares {@code size} requests from {@code index} on with up to three times as many after. */
  private double computeRiseEvidence(List<Sample> samples, int index, int size, boolean isByRoute) {
    List<Sample> earlier = samples.subList(index, index + size);
    List<Sample> later = samples.subList(index + size, Math.min(samples.size(), index + 4 * size));
    Sample middle = earlier.get(size / 2);
    boolean isHoldHarmless =
        middle.isOverdue
            || (middle.hasDeadline
                && middle.route.healthyShare.isEmpty()
                && 3 * Totals.sumSamples(earlier).getMeanNanos() < middle.timeoutNanos);
    return new LatencyComparison(
            MIN_RISE_RATIO, isHoldHarmless ? HARMLESS_SLOPE : MIN_SLOPE, isByRoute)
        .computeEvidence(earlier, later, nowNanos);
  }
}
