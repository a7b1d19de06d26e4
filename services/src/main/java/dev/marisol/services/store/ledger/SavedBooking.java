package dev.marisol.services.store.ledger;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;

/**
 * A committed request that sold a seat.
 *
 * @param logIndex the Raft index of {@code request}
 */
public record SavedBooking(long logIndex, int seat, BookSeat request) {
  BookingResult toResult(Status status) {
    return new BookingResult(status, seat, request.rider());
  }
}
