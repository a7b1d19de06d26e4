package dev.marisol.services.store;

import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.ledger.BookingLedger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ledger within the heap. The leader applies it before the log, so replicas never disagree
 * on an entry, and bookings that are already admitted may exceed it. Confined to the query loop.
 */
final class LedgerLimit {
  /** The other half of the heap is for growing lists, the log and the requests. */
  static final long DEFAULT_BYTES = Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 2);

  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerLimit.class);

  private final long maxBytes;
  private boolean isReported;

  LedgerLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether {@code ledger} is full and {@code request} would add a booking to it. */
  boolean refusesBooking(BookingLedger ledger, BookSeat request) {
    if (ledger.estimateMemoryBytes() < maxBytes) {
      return false;
    }
    if (!isReported) {
      isReported = true;
      LOGGER.error(
          "the shard refuses new bookings: its {} bookings have reached the limit of {} bytes of memory",
          ledger.countBookings(),
          maxBytes);
    }
    return ledger.previewResult(request).status() == Status.CREATED;
  }
}
