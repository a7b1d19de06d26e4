package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.Queued;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.testbed.scenario.Scenario;

/** Names the outcome of an attempt, as the rider client sees it. */
record ReplyClassifier(int seatCount, long maxStalenessNanos) {
  private static final long NANOS_PER_MILLI = 1_000_000;

  static ReplyClassifier fromScenario(Scenario scenario) {
    return new ReplyClassifier(
        scenario.inventory().seats(), scenario.cache().maxStaleness().toNanos());
  }

  /** Returns the reply's {@code age_ms}, which is an upper bound. */
  static long getAgeMillis(Availability availability) {
    return -Math.floorDiv(-availability.ageNanos(), NANOS_PER_MILLI);
  }

  static Outcome classifyFailure(CallFailure failure) {
    return switch (failure) {
      case TIMEOUT -> Outcome.TIMED_OUT;
      case NO_LOCAL_SOCKET -> Outcome.LOCAL_SOCKET_ERROR;
      default -> Outcome.CONNECTION_ERROR;
    };
  }

  Outcome classifyReply(Arrival arrival, Message reply, long roundTripNanos) {
    if (reply instanceof Availability availability && !arrival.booking()) {
      return classifyAvailability(availability, roundTripNanos);
    }
    if (reply instanceof BookingResult result && arrival.booking()) {
      return classifyBooking(arrival, result);
    }
    if (RoutedRefusal.removeRoute(reply) instanceof Refusal refusal) {
      return switch (refusal) {
        case SHED, LOCAL_SHED -> Outcome.SHED;
        case STALE -> Outcome.STALE;
        case UNAVAILABLE, NOT_FORWARDED -> Outcome.UNAVAILABLE;
        case OUTCOME_UNKNOWN -> Outcome.OUTCOME_UNKNOWN;
      };
    }
    if (reply instanceof Queued) {
      return Outcome.SHED;
    }
    return reply instanceof ServiceReply response
        ? response.getOutcome(arrival.booking())
        : Outcome.WRONG_REPLY;
  }

  Outcome classifyAvailability(Availability availability, long roundTripNanos) {
    if (availability.sold().getBytes().length != (seatCount + Byte.SIZE - 1) / Byte.SIZE) {
      return Outcome.WRONG_REPLY;
    }
    return getAgeMillis(availability) * NANOS_PER_MILLI > maxStalenessNanos - roundTripNanos
        ? Outcome.REFUSED_BY_CLIENT
        : Outcome.AVAILABILITY;
  }

  private Outcome classifyBooking(Arrival arrival, BookingResult result) {
    return switch (result.status()) {
      case CREATED, EXISTING ->
          result.rider() == arrival.rider() && result.seat() >= 0 && result.seat() < seatCount
              ? Outcome.BOOKED
              : Outcome.WRONG_REPLY;
      case SEAT_TAKEN -> Outcome.SEAT_TAKEN;
      case SOLD_OUT -> Outcome.SOLD_OUT;
      case BOOKING_ID_REUSED, NOT_FOUND -> Outcome.WRONG_REPLY;
    };
  }
}
