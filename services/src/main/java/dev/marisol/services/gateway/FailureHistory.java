package dev.marisol.services.gateway;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.Objects;

/**
 * When requests last failed at one gateway. It is thread-safe, since a rider's repeat may reach
 * another event loop than its first attempt did.
 */
public final class FailureHistory {
  private static final int MAX_FAILED_BOOKINGS = 1024;

  /** When each booking first failed, by the hash of its key and id. */
  private final Int2LongLinkedOpenHashMap firstFailureTimes = new Int2LongLinkedOpenHashMap();

  private volatile long originalFailureNanos;

  /** Records that a request that was no retry has failed. */
  void recordOriginalFailure(long nowNanos) {
    originalFailureNanos = nowNanos;
  }

  long getOriginalFailureNanos() {
    return originalFailureNanos;
  }

  synchronized void recordBookingFailure(BookSeat booking, long nowNanos) {
    firstFailureTimes.putIfAbsent(hashBooking(booking), nowNanos);
    if (firstFailureTimes.size() > MAX_FAILED_BOOKINGS) {
      firstFailureTimes.removeFirstLong();
    }
  }

  /** Returns when {@code booking} first failed, or {@code defaultNanos} if that is not known. */
  synchronized long getFirstFailureNanos(BookSeat booking, long defaultNanos) {
    return firstFailureTimes.getOrDefault(hashBooking(booking), defaultNanos);
  }

  private static int hashBooking(BookSeat booking) {
    return Objects.hash(booking.key(), booking.bookingId());
  }
}
