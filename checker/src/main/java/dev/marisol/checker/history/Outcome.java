package dev.marisol.checker.history;

/** How an attempt ended, as the rider saw it. The ordinal is stored: append constants only. */
public enum Outcome {
  /** 200 for an availability read, accepted by the rider client. */
  AVAILABILITY,
  /** 200 for an availability read, refused because age_ms plus the round trip was too high. */
  REFUSED_BY_CLIENT,
  /** 201, or 200 for a repeated booking. */
  BOOKED,
  /** 409 {@code seat_taken}. */
  SEAT_TAKEN,
  /** 409 {@code sold_out}. */
  SOLD_OUT,
  /** 503 {@code shed}. */
  SHED,
  /** 503 {@code stale}. */
  STALE,
  /** 503 {@code unavailable}. */
  UNAVAILABLE,
  /** 504. */
  OUTCOME_UNKNOWN,
  /** Any other 5xx. */
  SERVER_ERROR,
  /** No reply within the rider's timeout. */
  TIMED_OUT,
  /** The gateway refused, reset or closed the connection. */
  CONNECTION_ERROR,
  /** The generator's host had no file descriptor, port or buffer. Makes the run invalid. */
  LOCAL_SOCKET_ERROR,
  /**
   * A reply that cannot be right: 400, 404 or 422 for a valid request, an undecodable body, or a
   * body with another train, day, booking id or rider. Violates a safety promise.
   */
  WRONG_REPLY,
  /** The rider stopped waiting. Unless another attempt was answered in time, this is a timeout. */
  ABANDONED;

  /** Returns whether this is a 2xx or 409 that the rider accepted. */
  public boolean isAnswer() {
    return this == AVAILABILITY || this == BOOKED || this == SEAT_TAKEN || this == SOLD_OUT;
  }

  /** Returns whether this is a 503, which guarantees that the attempt is never executed. */
  public boolean isDefiniteRefusal() {
    return this == SHED || this == STALE || this == UNAVAILABLE;
  }

  /** Returns whether the reply has {@code age_ms} and a sold bitmap. */
  public boolean hasBitmap() {
    return this == AVAILABILITY || this == REFUSED_BY_CLIENT;
  }
}
