package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * When a rider resends.
 *
 * @param cooperative whether the rider accepts a 503 as final and marks its other resends
 * @param failover set if the rider also avoids failed gateways, hedges, and resends after a 503
 *     that is not a shed
 */
record RiderPolicy(
    long timeoutNanos,
    int retries,
    Backoff backoff,
    boolean cooperative,
    @Nullable FailoverTimes failover) {
  /** Returns the policy of a run with {@code controls}. */
  static RiderPolicy fromScenario(Scenario scenario, ControlSet controls) {
    Scenario.Calls calls = scenario.rider().calls();
    long timeoutNanos = calls.timeout().toNanos();
    boolean cooperative = scenario.rider().cooperative() && controls.hasCooperativeRiders();
    return new RiderPolicy(
        timeoutNanos,
        calls.retries(),
        calls.backoff(),
        cooperative,
        cooperative && controls.hasRiderFailover() ? new FailoverTimes(timeoutNanos) : null);
  }

  /**
   * Returns whether a failure with {@code outcome} is worth a resend. {@code isInTime} is whether
   * the request can still be answered within its timeout.
   */
  boolean isRetryable(Outcome outcome, boolean isInTime) {
    return !cooperative
        || !outcome.isDefiniteRefusal()
        || (failover != null && outcome != Outcome.SHED && isInTime);
  }
}
