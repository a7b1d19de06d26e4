package dev.marisol.checker.result;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One population over the measured period. Each journey that sent a request in it is counted once,
 * as lost, finished, sold out or in progress.
 *
 * @param lostJourneys those whose rider gave up, or was still being refused when the run ended
 * @param soldOutJourneys those that were answered to the end, and found no seat
 * @param journeysInProgress those that were between two steps when the run ended
 * @param finishSeconds from the start to the end of the finished journeys, with think times;
 *     journeys that began before time zero are left out
 * @param waitingJourneys those that got a ticket of the waiting room
 * @param lostWaitingJourneys those of {@code lostJourneys} that ended in the waiting room
 * @param waitSeconds the time that {@code waitingJourneys} spent there
 * @param seatsSold null for a user's service
 * @param unacknowledgedSeats those of {@code seatsSold} that only the read-back found
 * @param steps empty without a journey
 */
public record PopulationResult(
    String name,
    boolean unwelcome,
    Verdict verdict,
    double recoverySeconds,
    long requestCount,
    long lostRequests,
    long lostBookings,
    long journeyCount,
    long lostJourneys,
    long finishedJourneys,
    long soldOutJourneys,
    long journeysInProgress,
    Durations finishSeconds,
    long waitingJourneys,
    long lostWaitingJourneys,
    Durations waitSeconds,
    @Nullable Long seatsSold,
    @Nullable Long unacknowledgedSeats,
    List<Step> steps) {

  /** Percentiles of a duration, accurate to 1%; NaN without a sample. */
  public record Durations(double p50, double p99, double max) {}

  /**
   * One step of the funnel.
   *
   * @param journeyCount the journeys that reached it
   * @param requestCount with repetitions, refreshes and polls of the waiting room
   */
  public record Step(
      String name, long journeyCount, long lostJourneys, long requestCount, long lostRequests) {}
}
