package dev.marisol.testbed.load;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.testbed.scenario.ServiceSpec;
import org.jspecify.annotations.Nullable;

/** Writes finished attempts to a history. */
final class AttemptRecorder {
  private final RiderHistoryWriter history;
  private final @Nullable ServiceSpec service;

  AttemptRecorder(RiderHistoryWriter history, @Nullable ServiceSpec service) {
    this.service = service;
    this.history = history;
  }

  void recordAttempt(Arrival arrival, Message request, Attempt attempt, @Nullable Message reply) {
    Outcome outcome = attempt.outcome();
    if (service != null) {
      history.writeServiceAttempt(
          attempt,
          service.requests().indexOf(ServiceRequestFactory.getKind(request)),
          describeAttempt(request, (ServiceReply) reply));
    } else if (arrival.booking()) {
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
    } else {
      history.writeFailedRead(attempt);
    }
  }

  private static ServiceResponse describeAttempt(Message request, @Nullable ServiceReply reply) {
    if (request instanceof ServiceStep step) {
      return step.describeAttempt(reply);
    }
    return reply == null ? ServiceResponse.NONE : reply.response();
  }
}
