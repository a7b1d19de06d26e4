package dev.marisol.testbed.sweep;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.report.ExpectedLimit;

/**
 * What a run that recovers must also meet: the limits of its {@code expect}, and a loss under 0.1%
 * unless those include {@code max_lost_requests}.
 */
final class LossLimits {
  private static final double MAX_LOSS_RATIO = 0.001;

  private LossLimits() {}

  static double getLossRatio(RunResult result) {
    return (double) result.countWelcomeLostRequests() / result.countWelcomeRequests();
  }

  /** The limits are those of the full chain, which loses {@code countFactor} times as much. */
  static boolean isWithinLimits(RunResult result, double countFactor) {
    return (result.run().limits().maxLostRequests() != null
            || getLossRatio(result) < MAX_LOSS_RATIO)
        && ExpectedLimit.listLimits(result, countFactor).stream().allMatch(ExpectedLimit::isMet);
  }

  /** Returns a phrase that follows "it also". */
  static String describeLimits(RunDescription.Limits limits) {
    if (limits.maxLostRequests() != null) {
      return "meets the limits of expect";
    }
    return limits.equals(RunDescription.Limits.NONE)
        ? "loses under 0.1%"
        : "loses under 0.1% and meets the limits of expect";
  }
}
