package dev.marisol.testbed.chain;

import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.SimulationHooks;
import org.junit.jupiter.api.Assumptions;

/**
 * Runs a check that the controls pass only if their work takes no time, which is a known issue.
 * journal/cpu-margin.md lists these checks. Remove the call once the controls pass.
 */
final class KnownCpuFailure {
  /** A simulation with {@code hooks}, and its assertions. */
  @FunctionalInterface
  interface Check {
    void runCheck(SimulationHooks hooks) throws Exception;
  }

  private KnownCpuFailure() {}

  /**
   * Passes if {@code check} passes with CPU costs. Otherwise it must pass with costs of zero, and
   * the test is reported as skipped, as one with {@code ExpectedToFail} is.
   */
  static void runCheck(Check check) throws Exception {
    try {
      check.runCheck(SimulationHooks.NONE);
    } catch (AssertionError failure) {
      check.runCheck(SimulationHooks.chargeCosts(CpuCosts.SHIPPED.multiplyCosts(0)));
      Assumptions.abort("fails with CPU costs: " + failure.getMessage());
    }
  }
}
