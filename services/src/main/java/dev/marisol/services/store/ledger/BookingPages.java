package dev.marisol.services.store.ledger;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A list of bookings, encoded into pages. As objects, a million bookings would make each full
 * garbage collection long enough to depose a leader.
 */
final class BookingPages {
  private static final int PAGE_BYTES = 32 * 1024;

  /** Exceeds the size of any encoded booking. */
  private static final int RESERVE_BYTES = 512;

  private final List<ByteBuf> pages = new ArrayList<>();

  /** For each booking, its page number times {@link #PAGE_BYTES} plus its offset. */
  private final IntArrayList addresses = new IntArrayList();

  int size() {
    return addresses.size();
  }

  long countBytes() {
    return (long) pages.size() * PAGE_BYTES + (long) addresses.size() * Integer.BYTES;
  }

  SavedBooking get(int index) {
    int address = addresses.getInt(index);
    ByteBuf page = pages.get(address / PAGE_BYTES);
    return BookingFormat.readBooking(page.readerIndex(address % PAGE_BYTES));
  }

  void add(SavedBooking booking) {
    if (pages.isEmpty() || pages.get(pages.size() - 1).writableBytes() < RESERVE_BYTES) {
      pages.add(Unpooled.buffer(PAGE_BYTES, PAGE_BYTES));
    }
    int pageNumber = pages.size() - 1;
    ByteBuf page = pages.get(pageNumber);
    addresses.add(Math.multiplyExact(pageNumber, PAGE_BYTES) + page.writerIndex());
    BookingFormat.writeBooking(booking, page);
  }
}
