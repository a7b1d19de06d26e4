package dev.marisol.services.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.ledger.HighWaterMark;
import dev.marisol.services.store.ledger.RequiredMarks;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.store.replication.ReplicaStatus;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica from serving unless it has the bookings of all its {@link RequiredMarks}.
 *
 * <p>Replicas can only compare their directories with each other, so a majority of old, empty or
 * foreign ones looks like a healthy shard. But a leader has applied every committed booking, so its
 * ledger includes every mark that was ever taken of its shard.
 *
 * <p>One host's mark may be the wrong one. So a leader that lacks only its own mark hands over to a
 * replica that has its own, and the shard stops only if none does. Confined to the query loop,
 * unless a method says otherwise.
 */
final class MarkGuard {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A follower applies a booking up to a heartbeat after its leader, so it may briefly lack it. */
  private static final int MIN_REPORTED_POLL_COUNT = 20;

  private static final int NO_REFUSAL = -1;

  private final EventLoop queryLoop;
  private final EventLoop replicationLoop;
  private final ReplicaClients otherReplicas;
  private final BooleanSupplier isRecovered;
  private final Consumer<ReplicaStatus> statusListener;
  private volatile RequiredMarks requiredMarks = RequiredMarks.NONE;

  /** Whether the ledger is known to include the mark of this replica's host. */
  private volatile boolean hasMark = true;

  private volatile DirectoryConflict conflict = DirectoryConflict.NONE;

  /**
   * Set when a majority would elect this replica and its log is too short, until there is a leader.
   */
  private volatile int refusedBookingCount = NO_REFUSAL;

  /** Present while Raft has elected this replica, and it lacks the mark. */
  private @Nullable Leader refusedLeader;

  private ReplicaStatus status = ReplicaStatus.withoutLeader(0);
  private long shardId = HighWaterMark.UNKNOWN_ID;
  private @Nullable BookingLedger ledger;

  /** The consecutive polls at which this replica lacked a mark, as a leader or beside one. */
  private int mismatchCount;

  /** Confined to the replication loop. */
  private HighWaterMark writtenMark = HighWaterMark.NONE;

  /** Confined to the replication loop. */
  private boolean isMarkSynced;

  /** The last marks that the ledger was found to include. Confined to the replication loop. */
  private @Nullable RequiredMarks includedMarks;

  MarkGuard(
      EventLoop queryLoop,
      EventLoop replicationLoop,
      ReplicaClients otherReplicas,
      BooleanSupplier isRecovered,
      Consumer<ReplicaStatus> statusListener) {
    this.statusListener = statusListener;
    this.isRecovered = isRecovered;
    this.queryLoop = queryLoop;
    this.replicationLoop = replicationLoop;
    this.otherReplicas = otherReplicas;
  }

  /** Must be called at most once. */
  void start(RequiredMarks marks) {
    requiredMarks = marks;
    hasMark = false;
    pollReplicas();
  }

  /** Replaces the marks. A leader that lacks one of them stops serving at once. */
  void setRequiredMarks(RequiredMarks marks) {
    requiredMarks = marks;
    checkLeader();
  }

  /** Returns whether this replica would serve if it were elected. */
  boolean hasMark() {
    return hasMark;
  }

  /** Returns how the mark keeps this replica from serving. Thread-safe. */
  DirectoryConflict getConflict() {
    return refusedBookingCount == NO_REFUSAL ? conflict : DirectoryConflict.BEHIND_MARK;
  }

  /**
   * Returns the bookings in the log of a replica whose campaign was refused, or -1. Thread-safe.
   */
  int getRefusedBookingCount() {
    return refusedBookingCount;
  }

  /**
   * Returns false if the log is too short for a shared mark. A new term would make such directories
   * look later than the shard's own, which could then never join them. Called on the replication
   * loop.
   */
  boolean allowsCampaign(DataDirectory directory) {
    int bookingCount = directory.countPossibleBookings();
    long id = directory.readShardId();
    boolean isBehind =
        requiredMarks.shared().stream()
            .anyMatch(mark -> mark.bookingCount() > bookingCount && !mark.hasOtherId(id));
    refusedBookingCount = isBehind ? bookingCount : NO_REFUSAL;
    return !isBehind;
  }

  /** Passes on {@code newStatus}, without a leader if this replica leads and lacks a mark. */
  void setStatus(ReplicaStatus newStatus, long newShardId, BookingLedger newLedger) {
    if (newStatus.leaderReplica() != StoreMessage.NO_LEADER) {
      refusedBookingCount = NO_REFUSAL;
    }
    status = newStatus;
    shardId = newShardId;
    ledger = newLedger;
    conflict = findLeaderConflict();
    mismatchCount = 0;
    publishStatus(conflict != DirectoryConflict.NONE);
  }

  /**
   * Passes {@code writer} the mark of {@code directory} if it includes the required ones, and it or
   * they have changed. Called on the replication loop, for a replica that has caught up.
   *
   * @param mayAcknowledge whether the replica may now tell a rider of those bookings
   */
  void writeMark(DataDirectory directory, boolean mayAcknowledge, MarkWriter writer) {
    BookingLedger currentLedger = directory.getLedger();
    long id =
        writtenMark.shardId() == HighWaterMark.UNKNOWN_ID
            ? directory.readShardId()
            : writtenMark.shardId();
    int bookingCount = currentLedger.countBookings();
    RequiredMarks marks = requiredMarks;
    // A ledger only grows, so it goes on including the same marks.
    if (!marks.equals(includedMarks) || id != writtenMark.shardId()) {
      hasMark = compareWithMark(marks.own(), id, currentLedger) == DirectoryConflict.NONE;
      if (!hasMark
          || compareWithMarks(marks.shared(), id, currentLedger) != DirectoryConflict.NONE) {
        return;
      }
      includedMarks = marks;
    } else if (bookingCount == writtenMark.bookingCount() && (isMarkSynced || !mayAcknowledge)) {
      return;
    }
    writtenMark = new HighWaterMark(id, bookingCount, currentLedger.getPrefixHash(bookingCount));
    isMarkSynced = mayAcknowledge;
    writer.writeMark(writtenMark, mayAcknowledge);
  }

  private void publishStatus(boolean isRefused) {
    refusedLeader = isRefused ? status.leader() : null;
    statusListener.accept(isRefused ? ReplicaStatus.withoutLeader(status.term()) : status);
  }

  /**
   * Stops or resumes a leader's service. A deposed leader can hear of its successor's mark before
   * it hears of the successor, so only {@link #recordPoll} reports such a conflict.
   */
  private void checkLeader() {
    boolean isRefused = findLeaderConflict() != DirectoryConflict.NONE;
    if (isRefused != (refusedLeader != null)) {
      conflict = DirectoryConflict.NONE;
      mismatchCount = 0;
      publishStatus(isRefused);
    }
  }

  private DirectoryConflict findLeaderConflict() {
    if (status.leader() == null) {
      return DirectoryConflict.NONE;
    }
    DirectoryConflict ownConflict =
        compareWithMark(requiredMarks.own(), shardId, requireNonNull(ledger));
    return ownConflict == DirectoryConflict.NONE ? findSharedConflict() : ownConflict;
  }

  private DirectoryConflict findSharedConflict() {
    return compareWithMarks(requiredMarks.shared(), shardId, requireNonNull(ledger));
  }

  private void pollReplicas() {
    queryLoop.schedule(POLL_INTERVAL_NANOS, this::pollReplicas);
    checkLeader();
    int leader = status.leaderReplica();
    if (refusedLeader != null) {
      recordPoll(true);
      // No other replica has a booking that the leader lacks.
      if (findSharedConflict() == DirectoryConflict.NONE) {
        requestSuccessor(refusedLeader);
      }
    } else if (!hasMark
        && isRecovered.getAsBoolean()
        && otherReplicas.getReplicas().contains(leader)) {
      otherReplicas.call(
          leader,
          new ReadLeader(),
          reply ->
              recordPoll(reply instanceof LeaderStatus other && other.leaderReplica() == leader));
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
    if (mismatchCount == MIN_REPORTED_POLL_COUNT) {
      conflict = refusedLeader == null ? DirectoryConflict.OTHER_MARK : findLeaderConflict();
    } else if (refusedLeader == null) {
      conflict = DirectoryConflict.NONE;
    }
  }

  private static DirectoryConflict compareWithMarks(
      List<HighWaterMark> marks, long shardId, BookingLedger ledger) {
    return marks.stream()
        .map(mark -> compareWithMark(mark, shardId, ledger))
        .filter(found -> found != DirectoryConflict.NONE)
        .findFirst()
        .orElse(DirectoryConflict.NONE);
  }

  private static DirectoryConflict compareWithMark(
      HighWaterMark mark, long shardId, BookingLedger ledger) {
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
