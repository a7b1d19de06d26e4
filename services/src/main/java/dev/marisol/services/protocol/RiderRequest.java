package dev.marisol.services.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.Message;

/**
 * A rider's request. The same message passes through the gateway and booking tiers to the store.
 */
public sealed interface RiderRequest extends Message {
  /** Returns the (train, day) pair, as {@code Inventory.getKey} numbers it. */
  int key();

  /**
   * Answered by {@link SeatSnapshot} ({@link Availability} at a gateway) or {@link Refusal}.
   *
   * @param edgeShare the recent reads of {@code key} at a gateway, those that its edge cache
   *     answered included, divided by all reads that the gateway forwarded; 0 if it is not reported
   * @param edgeAnswerCount other original reads that the gateway has answered without a call of
   *     their own, and that began at most {@link #MAX_EDGE_ANSWER_AGE_NANOS} before this one. The
   *     bound on store attempts counts them as requests, so they earn retry credit
   */
  record ReadAvailability(int key, float edgeShare, int edgeAnswerCount) implements RiderRequest {
    public static final int MAX_EDGE_ANSWER_COUNT = 255;
    public static final long MAX_EDGE_ANSWER_AGE_NANOS = MILLISECONDS.toNanos(50);

    public ReadAvailability(int key) {
      this(key, 0, 0);
    }
  }

  /**
   * Answered by {@link BookingResult} or {@link Refusal}. Idempotent by {@code key} and {@code
   * bookingId}; a repeat must have the same {@code rider} and {@code seat}.
   *
   * @param seat a seat number, or {@link #ANY_SEAT}
   * @param requestId the same in all attempts that a gateway makes for one request, or {@link
   *     #NO_REQUEST_ID}
   */
  record BookSeat(int key, String bookingId, long rider, int seat, long requestId)
      implements RiderRequest {
    public static final int ANY_SEAT = -1;
    public static final long NO_REQUEST_ID = 0;

    public BookSeat(int key, String bookingId, long rider, int seat) {
      this(key, bookingId, rider, seat, NO_REQUEST_ID);
    }

    public BookSeat withRequestId(long newRequestId) {
      return new BookSeat(key, bookingId, rider, seat, newRequestId);
    }
  }

  /**
   * Answered by {@link BookingResult} ({@code EXISTING} or {@code NOT_FOUND}) or {@link Refusal}.
   */
  record ReadBooking(int key, String bookingId) implements RiderRequest {}
}
