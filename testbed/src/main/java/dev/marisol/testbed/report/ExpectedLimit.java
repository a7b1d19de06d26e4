package dev.marisol.testbed.report;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.result.RunResult;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One limit of {@code expect}, with the figure of a run. No figure includes unwelcome riders.
 *
 * @param value NaN without a recovery, and infinite for a latency without an answer. Both exceed
 *     any limit
 */
public record ExpectedLimit(String name, double limit, double value) {
  static final String MAX_LOST_BOOKINGS = "max_lost_bookings";
  static final String MAX_LOST_JOURNEYS = "max_lost_journeys";

  /** Returns the limits that are set. */
  public static List<ExpectedLimit> listLimits(RunResult result) {
    return listLimits(result, 1);
  }

  /** The same, with each count of the run multiplied by {@code countFactor}. */
  public static List<ExpectedLimit> listLimits(RunResult result, double countFactor) {
    RunDescription.Limits limits = result.run().limits();
    return Stream.of(
            streamLimit(
                "max_lost_requests",
                limits.maxLostRequests(),
                countFactor * (double) result.countWelcomeLostRequests()),
            streamLimit(
                MAX_LOST_BOOKINGS,
                limits.maxLostBookings(),
                countFactor * (double) result.countWelcomeLostBookings()),
            streamLimit(
                MAX_LOST_JOURNEYS,
                limits.maxLostJourneys(),
                countFactor * (double) result.countLostJourneys()),
            streamLimit(
                "max_recovery_seconds", limits.maxRecoverySeconds(), getRecoverySeconds(result)),
            streamLimit(
                "max_p99_latency_ms", limits.maxP99LatencyMs(), result.getMaxP99LatencyMs()))
        .flatMap(limit -> limit)
        .toList();
  }

  private static Stream<ExpectedLimit> streamLimit(
      String name, @Nullable Number limit, double value) {
    return limit == null
        ? Stream.empty()
        : Stream.of(new ExpectedLimit(name, limit.doubleValue(), value));
  }

  /** Counts from the trigger's end, or from the first action if that is later. */
  private static double getRecoverySeconds(RunResult result) {
    return result.actions().isEmpty()
        ? result.recoverySeconds()
        : Math.min(result.recoverySeconds(), result.actionRecoverySeconds());
  }

  public boolean isMet() {
    return value <= limit;
  }
}
