package dev.marisol.testbed.load;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import org.jspecify.annotations.Nullable;

/** Writes finished attempts to a history. */
final class AttemptRecorder {
  /** The answer of a user's service has no seats. */
  private static final byte[] SERVICE_BITMAP = {};

  private final RiderHistoryWriter history;

  AttemptRecorder(RiderHistoryWriter history) {
    this.history = history;
  }

  void recordAttempt(Arrival arrival, Attempt attempt, @Nullable Message reply) {
    Outcome outcome = attempt.outcome();
    if (arrival.booking()) {
      history.writeBooking(
          attempt,
          arrival.rider(),
          arrival.seat() == BookSeat.ANY_SEAT ? Attempt.NO_SEAT : arrival.seat(),
          outcome == Outcome.BOOKED && reply instanceof BookingResult result
              ? result.seat()
              : Attempt.NO_SEAT);
    } else if (outcome.hasBitmap() && reply instanceof Availability availability) {
      history.writeRead(
          attempt, ReplyClassifier.getAgeMillis(availability), availability.sold().getBytes());
    } else if (outcome.hasBitmap()) {
      history.writeRead(attempt, 0, SERVICE_BITMAP);
    } else {
      history.writeFailedRead(attempt);
    }
  }
}
