package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;

/**
 * A definite result. {@code seat} and {@code rider} apply to {@code CREATED} and {@code EXISTING}.
 */
public record BookingResult(Status status, int seat, long rider) implements Message {
  /** HTTP 201, 200, 409, 409, 422 and 404, in this order. */
  public enum Status {
    CREATED,
    EXISTING,
    SEAT_TAKEN,
    SOLD_OUT,
    BOOKING_ID_REUSED,
    NOT_FOUND
  }

  public static BookingResult withoutBooking(Status status) {
    return new BookingResult(status, -1, -1);
  }
}
