package dev.marisol.services.store.ledger;

import dev.marisol.services.protocol.StoreMessage.Sale;

/**
 * What a {@link BookingLedger} would report after a sequence of bookings, computed without keeping
 * them in memory.
 *
 * @param hash the hash chain of the bookings
 * @param salesHash the hash of the sold seats, as the change feed reports it
 * @param lastLogIndex the Raft index of the last booking, or 0
 */
public record LedgerDigest(int bookingCount, long hash, long salesHash, long lastLogIndex) {
  public static final LedgerDigest EMPTY = new LedgerDigest(0, 0, 0, 0);

  public LedgerDigest addBooking(SavedBooking booking) {
    return new LedgerDigest(
        bookingCount + 1,
        booking.extendHash(hash),
        salesHash + new Sale(booking.request().key(), booking.seat()).getHash(),
        booking.logIndex());
  }
}
