package dev.marisol.services.store;

import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.ReplicaStatus;
import java.util.Optional;

/**
 * Keeps a shard from serving unless it has the bookings of its host's {@link HighWaterMark}.
 *
 * <p>Replicas can only compare their directories with each other, so a majority of old, empty or
 * foreign ones looks like a healthy shard. But a leader has applied every committed booking, so its
 * ledger includes every mark that was ever taken of its shard. Thread-safe.
 */
final class MarkGuard {
  private volatile HighWaterMark requiredMark = HighWaterMark.NONE;
  private volatile DirectoryConflict conflict = DirectoryConflict.NONE;

  void setRequiredMark(HighWaterMark mark) {
    requiredMark = mark;
  }

  /** Returns {@code status}, without a leader if this replica leads and contradicts the mark. */
  ReplicaStatus filterStatus(ReplicaStatus status, long shardId, BookingLedger ledger) {
    DirectoryConflict found =
        status.leader() == null ? DirectoryConflict.NONE : compareWithMark(shardId, ledger);
    conflict = found;
    return found == DirectoryConflict.NONE ? status : ReplicaStatus.withoutLeader(status.term());
  }

  /** Returns why this replica does not serve although Raft has elected it, if that is the case. */
  Optional<DirectoryConflict> findConflict() {
    return Optional.of(conflict).filter(found -> found != DirectoryConflict.NONE);
  }

  /** Returns the present mark of a replica, unless it lacks or contradicts the required one. */
  Optional<HighWaterMark> findMark(long shardId, BookingLedger ledger) {
    if (compareWithMark(shardId, ledger) != DirectoryConflict.NONE) {
      return Optional.empty();
    }
    int bookingCount = ledger.countBookings();
    return Optional.of(
        new HighWaterMark(shardId, bookingCount, ledger.getPrefixHash(bookingCount)));
  }

  private DirectoryConflict compareWithMark(long shardId, BookingLedger ledger) {
    HighWaterMark mark = requiredMark;
    if (mark.hasOtherId(shardId)) {
      return DirectoryConflict.CONTRADICTS_MARK;
    }
    if (ledger.countBookings() < mark.bookingCount()) {
      return DirectoryConflict.BEHIND_MARK;
    }
    return ledger.getPrefixHash(mark.bookingCount()) == mark.hash()
        ? DirectoryConflict.NONE
        : DirectoryConflict.CONTRADICTS_MARK;
  }
}
