package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.store.replication.ReplicaStatus;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from serving unless it has the bookings of its host's {@link HighWaterMark}.
 *
 * <p>Replicas can only compare their directories with each other, so a majority of old, empty or
 * foreign ones looks like a healthy shard. But a leader has applied every committed booking, so its
 * ledger includes every mark that was ever taken of its shard.
 *
 * <p>One host's mark may be the wrong one. So a leader that lacks its mark hands over to a replica
 * that has its own, and the shard stops only if none does. Confined to the query loop, unless a
 * method says otherwise.
 */
final class MarkGuard {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A follower applies a booking up to a heartbeat after its leader, so it may briefly lack it. */
  private static final int MIN_REPORTED_POLL_COUNT = 20;

  private final EventLoop queryLoop;
  private final EventLoop replicationLoop;
  private final ReplicaClients otherReplicas;
  private final BooleanSupplier isRecovered;
  private volatile HighWaterMark requiredMark = HighWaterMark.NONE;

  /** Whether the ledger is known to include the required mark. */
  private volatile boolean hasMark = true;

  private volatile DirectoryConflict conflict = DirectoryConflict.NONE;

  /** Present while Raft has elected this replica, and it lacks the mark. */
  private @Nullable Leader refusedLeader;

  private int leaderReplica;

  /** The consecutive polls at which this replica lacked the mark while another served. */
  private int mismatchCount;

  /** Confined to the replication loop. */
  private HighWaterMark writtenMark = HighWaterMark.NONE;

  MarkGuard(
      EventLoop queryLoop,
      EventLoop replicationLoop,
      ReplicaClients otherReplicas,
      BooleanSupplier isRecovered) {
    this.isRecovered = isRecovered;
    this.queryLoop = queryLoop;
    this.replicationLoop = replicationLoop;
    this.otherReplicas = otherReplicas;
  }

  /** Must be called at most once. */
  void setRequiredMark(HighWaterMark mark) {
    requiredMark = mark;
    hasMark = false;
    pollReplicas();
  }

  /** Returns whether this replica would serve if it were elected. */
  boolean hasMark() {
    return hasMark;
  }

  /** Returns how the mark keeps this replica from serving. Thread-safe. */
  DirectoryConflict getConflict() {
    return conflict;
  }

  /** Returns {@code status}, without a leader if this replica leads and contradicts the mark. */
  ReplicaStatus filterStatus(ReplicaStatus status, long shardId, BookingLedger ledger) {
    conflict = status.leader() == null ? DirectoryConflict.NONE : compareWithMark(shardId, ledger);
    refusedLeader = conflict == DirectoryConflict.NONE ? null : status.leader();
    leaderReplica = status.leaderReplica();
    return refusedLeader == null ? status : ReplicaStatus.withoutLeader(status.term());
  }

  /**
   * Passes {@code writer} the mark of {@code directory} if it has changed, and includes the
   * required one. Called on the replication loop, for a replica that has caught up.
   */
  void writeMark(DataDirectory directory, Consumer<HighWaterMark> writer) {
    BookingLedger ledger = directory.getLedger();
    long shardId =
        writtenMark.shardId() == HighWaterMark.UNKNOWN_ID
            ? directory.readShardId()
            : writtenMark.shardId();
    hasMark = compareWithMark(shardId, ledger) == DirectoryConflict.NONE;
    int bookingCount = ledger.countBookings();
    if (hasMark
        && (bookingCount != writtenMark.bookingCount() || shardId != writtenMark.shardId())) {
      writtenMark = new HighWaterMark(shardId, bookingCount, ledger.getPrefixHash(bookingCount));
      writer.accept(writtenMark);
    }
  }

  private void pollReplicas() {
    queryLoop.schedule(POLL_INTERVAL_NANOS, this::pollReplicas);
    if (refusedLeader != null) {
      requestSuccessor(refusedLeader);
    } else if (!hasMark
        && isRecovered.getAsBoolean()
        && otherReplicas.getReplicas().contains(leaderReplica)) {
      int leader = leaderReplica;
      otherReplicas.call(
          leader,
          new ReadLeader(),
          reply ->
              recordPoll(reply instanceof LeaderStatus status && status.leaderReplica() == leader));
    } else {
      recordPoll(false);
    }
  }

  /** A replica refuses to be measured unless it has its mark. */
  private void requestSuccessor(Leader leader) {
    for (int replica : otherReplicas.getReplicas()) {
      otherReplicas.call(
          replica,
          MeasureReplica.NO_OPERATION,
          reply -> {
            if (reply instanceof Measurement && leader.equals(refusedLeader)) {
              replicationLoop.execute(() -> leader.transferLeadership(replica));
            }
          });
    }
  }

  private void recordPoll(boolean isMismatch) {
    mismatchCount = isMismatch ? Math.min(mismatchCount + 1, MIN_REPORTED_POLL_COUNT) : 0;
    if (refusedLeader == null) {
      conflict =
          mismatchCount == MIN_REPORTED_POLL_COUNT
              ? DirectoryConflict.OTHER_MARK
              : DirectoryConflict.NONE;
    }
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
