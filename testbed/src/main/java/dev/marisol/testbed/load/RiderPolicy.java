package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;

/**
 * When a rider resends.
 *
 * @param cooperative whether the rider accepts a 503 as final and marks its other resends
 */
record RiderPolicy(long timeoutNanos, int retries, long backoffNanos, boolean cooperative) {
  /** Returns the policy of a run with {@code controls}. */
  static RiderPolicy fromScenario(Scenario scenario, ControlSet controls) {
    Scenario.Calls calls = scenario.rider().calls();
    return new RiderPolicy(
        calls.timeout().toNanos(),
        calls.retries(),
        calls.backoff().toNanos(),
        scenario.rider().cooperative() && controls.hasCooperativeRiders());
  }

  boolean shouldResend(Outcome outcome, int attemptIndex) {
    return !outcome.isAnswer()
        && attemptIndex < retries
        && !(cooperative && outcome.isDefiniteRefusal());
  }
}
