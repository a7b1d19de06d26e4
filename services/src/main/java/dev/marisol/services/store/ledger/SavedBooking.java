package dev.marisol.services.store.ledger;

import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A committed request that sold a seat.
 *
 * @param logIndex the Raft index of {@code request}
 */
public record SavedBooking(long logIndex, int seat, BookSeat request) {
  /** Returns the hash of a ledger that ends with this booking. It is not cryptographic. */
  long extendHash(long previousHash) {
    long hash = previousHash;
    for (long field : new long[] {logIndex, seat, request.key(), request.rider(), request.seat()}) {
      hash = HashCommon.murmurHash3(hash + field);
    }
    for (int offset = 0; offset < request.bookingId().length(); offset++) {
      hash = HashCommon.murmurHash3(hash + request.bookingId().charAt(offset));
    }
    return hash;
  }

  BookingResult toResult(Status status) {
    return new BookingResult(status, seat, request.rider());
  }
}
