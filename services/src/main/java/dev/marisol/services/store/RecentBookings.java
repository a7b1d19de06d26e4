package dev.marisol.services.store;

import dev.marisol.controls.RequestContext;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Remembers which bookings have recently reached a leader. Admission sheds a retry early because it
 * doubles the work of its first attempt, which is not so if that was lost on the way.
 *
 * <p>Each booking overwrites one of 65,536 hashes, so at 10,000 bookings/s one in twenty is
 * forgotten before its hedge arrives. Confined to the query loop. See journal/zone-loss.md.
 */
final class RecentBookings {
  private static final int SLOT_COUNT = 1 << 16;

  private final int[] hashes = new int[SLOT_COUNT];

  /** Records {@code booking}, and returns a context that is a retry only if it arrived before. */
  RequestContext recordArrival(BookSeat booking, RequestContext context) {
    long hash =
        HashCommon.murmurHash3(
            (long) booking.key() << Integer.SIZE ^ booking.bookingId().hashCode());
    int slot = (int) hash & (SLOT_COUNT - 1);
    int previousHash = hashes[slot];
    hashes[slot] = (int) (hash >>> Integer.SIZE);
    return context.isRetry() && hashes[slot] != previousHash
        ? new RequestContext(context.deadline(), context.priority(), /* isRetry= */ false)
        : context;
  }
}
