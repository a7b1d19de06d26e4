package dev.marisol.node.http;

import static dev.marisol.services.protocol.BookingResult.withoutBooking;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import java.util.List;

/** A protocol reply that the API sends as a problem, with its prebuilt response. */
record ReplyProblem(Message reply, Response response) {
  static final Response LOCAL_SHED_RESPONSE =
      Problem.SHED.createResponse("overloaded", json -> json.writeBooleanField("local", true));

  static final List<ReplyProblem> ALL =
      List.of(
          create(Refusal.SHED, Problem.SHED, "overloaded, or too late"),
          new ReplyProblem(Refusal.LOCAL_SHED, LOCAL_SHED_RESPONSE),
          create(Refusal.STALE, Problem.STALE, "the available data exceeds the staleness bound"),
          create(Refusal.UNAVAILABLE, Problem.UNAVAILABLE, "a required node is unreachable"),
          new ReplyProblem(
              Refusal.NOT_FORWARDED,
              Problem.UNAVAILABLE.createResponse(
                  "a required node is unreachable",
                  json -> json.writeBooleanField("forwarded", false))),
          create(
              Refusal.OUTCOME_UNKNOWN,
              Problem.OUTCOME_UNKNOWN,
              "the booking may have been saved; repeat the same request"),
          create(withoutBooking(Status.SEAT_TAKEN), Problem.SEAT_TAKEN, "the seat is sold"),
          create(withoutBooking(Status.SOLD_OUT), Problem.SOLD_OUT, "every seat is sold"),
          create(
              withoutBooking(Status.BOOKING_ID_REUSED),
              Problem.BOOKING_ID_REUSED,
              "booking_id belongs to a request with another body"),
          create(
              withoutBooking(Status.NOT_FOUND),
              Problem.BOOKING_NOT_FOUND,
              "no booking has this booking_id"));

  private static ReplyProblem create(Message reply, Problem problem, String detail) {
    return new ReplyProblem(reply, problem.createResponse(detail));
  }
}
