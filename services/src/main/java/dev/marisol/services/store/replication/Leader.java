package dev.marisol.services.store.replication;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.ledger.BookingLedger;
import java.util.List;

/** A replica that leads its shard. Calls and callbacks run on the replication loop. */
public interface Leader {
  /** The most bookings that a caller may have in progress. */
  int MAX_PENDING_BOOKINGS = 4096;

  /** The most log entries that one request to a follower carries, and that share its sync. */
  int MAX_ENTRIES_PER_REQUEST = ReplicationCodec.MAX_BATCH_SIZE / 2;

  /** A request, and the receiver of its result. */
  interface Booking {
    BookSeat getRequest();

    /**
     * Receives a {@link BookingResult}, {@link NotLeader} if nothing was appended, or {@link
     * Refusal#OUTCOME_UNKNOWN}.
     */
    void onResult(Message result);
  }

  /**
   * Returns the committed bookings, which any thread may read. It has those of earlier terms, and
   * each of this term before its result.
   */
  BookingLedger getLedger();

  /** Replicates {@code bookings}, of which there is at least one, with one sync on each replica. */
  void bookSeats(List<? extends Booking> bookings);

  /** Commits an empty entry, and runs {@code onFinished} whatever the outcome. */
  void commitProbe(Runnable onFinished);

  /** Returns how long a new entry waits for the sync in progress. Thread-safe. */
  long getRemainingSyncNanos();

  /** Returns how long the latest sync took. Thread-safe. */
  long getLastSyncNanos();

  /** Makes {@code replica} the leader, unless it is silent or far behind. */
  void transferLeadership(int replica);
}
