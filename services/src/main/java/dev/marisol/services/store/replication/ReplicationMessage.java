package dev.marisol.services.store.replication;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.Snapshot;
import dev.marisol.services.store.ledger.SavedBooking;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotResponse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of a shard exchange. {@link Probe} is answered by {@link ProbeReply}, {@link
 * CopyRequest} by {@link CopyReply}, {@link StepDown}, {@link LogSuffix}, {@link AdmitLearner},
 * {@link Superseded} and {@link TakeOver} by nothing, and the other requests by {@link Response}.
 */
sealed interface ReplicationMessage extends Message {
  /** The sender's {@link Membership} refuses {@code incarnation}, which must start over. */
  record Superseded(long incarnation) implements ReplicationMessage {}

  /** Any request of a member other than a {@link Probe}, with its origin. */
  record Request(Incarnation sender, ReplicationMessage body) implements ReplicationMessage {}

  /** Entries or a heartbeat. Without {@code hasQuorum}, the follower may campaign all the same. */
  record Append(AppendEntriesRequest request, boolean hasQuorum) implements ReplicationMessage {}

  /** The leader's snapshot, with the ledger's next {@code bookings} from {@code firstIndex} on. */
  record SnapshotOffer(
      int sender,
      int term,
      boolean hasQuorum,
      long flowControlSequenceNumber,
      Snapshot snapshot,
      Generations generations,
      int firstIndex,
      List<SavedBooking> bookings)
      implements ReplicationMessage {}

  /**
   * A request for a vote in the sender's {@code term}, or for a pre-vote in the next.
   *
   * @param position the end of the sender's log
   */
  record RequestVote(int sender, int term, LogPosition position, boolean isPreVote)
      implements ReplicationMessage {}

  /** The leader of {@code term} has stopped, so its followers need not wait for a timeout. */
  record StepDown(int sender, int term) implements ReplicationMessage {}

  /** The leader of {@code term}, whose log ends at {@code position}, names its successor. */
  record TakeOver(int term, LogPosition position) implements ReplicationMessage {}

  /**
   * The entries after {@code previous} of a replica that has passed its gate but cannot write, and
   * so cannot lead.
   *
   * @param incarnation of the receiver, whose history that gate has compared
   */
  record LogSuffix(long incarnation, LogPosition previous, List<LogEntry> entries)
      implements ReplicationMessage {}

  /**
   * A request of the start-up gate.
   *
   * @param incarnation unique to one start of the sender
   * @param acceptedId the incarnation of the receiver's member that the sender accepted last
   * @param requiredTerm a receiver whose {@link ProbeReply#knownTerm} is lower must start over
   * @param checkpoints the log indexes at which the reply should have ledger hashes
   * @param currentIncarnations the sender's. A receiver that has another probes that member
   * @param openings of those incarnations, for a receiver that cannot reach them
   * @param supersededDuplicates incarnations of the sender's member that the receiver must refuse.
   *     Empty once the sender's gate has opened
   */
  record Probe(
      int sender,
      long incarnation,
      long acceptedId,
      int requiredTerm,
      List<Long> checkpoints,
      List<Incarnation> currentIncarnations,
      List<GateOpening> openings,
      List<Long> supersededDuplicates)
      implements ReplicationMessage {}

  /**
   * A replica's durable state.
   *
   * @param recovered whether it has passed its own gate and has caught up since
   * @param knownTerm it votes for no log that ends in an earlier term. The maximum value until its
   *     gate opens, since that gate hears the asker first
   * @param coldStartTerm see {@link StartupGate.Bounds}. Negative until its gate opens
   * @param stoppedReplicaMask see {@link Members#getStoppedReplicaMask}
   * @param isSoleWitness whether its reply alone may open the asker's gate. See {@link Exclusion}
   * @param awaitsSuccessor see {@link Succession#awaitsSuccessor}
   * @param discardedIndex the last index of a snapshot whose bookings its ledger lacked, or 0
   */
  record ProbeReply(
      IncarnationVector sender,
      int term,
      History history,
      boolean recovered,
      int knownTerm,
      int coldStartTerm,
      int stoppedReplicaMask,
      boolean isSoleWitness,
      boolean awaitsSuccessor,
      long discardedIndex,
      Generations generations,
      MembershipView view)
      implements ReplicationMessage {
    long incarnation() {
      return sender.getOwnId();
    }

    /** Returns the last index that its files show to be committed, even if they lack the entry. */
    long getProvenCommitIndex() {
      return Math.max(history.appliedIndex(), discardedIndex);
    }

    /**
     * Returns whether a replica in {@code otherTerm} at {@code position} holds all its promises.
     */
    boolean isCoveredBy(int otherTerm, LogPosition position) {
      return otherTerm >= term && !position.isBehind(history.position());
    }

    boolean isInGate() {
      return coldStartTerm < 0;
    }
  }

  /**
   * The reply of a replica that runs Raft.
   *
   * @param restartToken see {@link RestartDetector}
   * @param syncNanos how long the replica's syncs have lately taken
   */
  record Response(
      IncarnationVector sender, long restartToken, int term, long syncNanos, Result result)
      implements ReplicationMessage {}

  /**
   * The request of a {@link Learner} that awaits {@code replacement}.
   *
   * @param incarnation the one with which it will enter its gate
   * @param firstIndex the number of bookings that it holds
   * @param checkpoints the log indexes at which the reply should have ledger hashes
   * @param isCaughtUp whether the previous reply had the last bookings. It is then admitted
   */
  record CopyRequest(
      Replacement replacement,
      long incarnation,
      int firstIndex,
      int maxBookingCount,
      List<Long> checkpoints,
      boolean isCaughtUp)
      implements ReplicationMessage {
    public CopyRequest {
      Objects.checkIndex(maxBookingCount, ReplicationCodec.MAX_BATCH_SIZE + 1);
      Objects.checkFromIndexSize(firstIndex, maxBookingCount, Integer.MAX_VALUE);
    }
  }

  /** Tells the leader that a learner with {@code bookingCount} bookings has caught up. */
  record AdmitLearner(Replacement replacement, long incarnation, int bookingCount)
      implements ReplicationMessage {}

  /** Has a {@code batch} only from a replica that has passed its gate and caught up. */
  record CopyReply(Generations generations, @Nullable CopyBatch batch)
      implements ReplicationMessage {}

  /**
   * The requested bookings, or as many as the sender has.
   *
   * @param snapshot of the sender's ledger at its commit index
   */
  record CopyBatch(
      int leaderReplica, History history, Snapshot snapshot, List<SavedBooking> bookings) {}

  /** The part of a {@link Response} that depends on the request. */
  sealed interface Result {}

  /** The result of a {@link RequestVote}, or {@code NONE} for ignored entries. */
  enum Vote implements Result {
    GRANTED,
    NONE
  }

  record AppendSuccess(AppendEntriesSuccessResponse response) implements Result {}

  /** A failed append, with the follower's commit index, up to which the two logs match. */
  record AppendRejection(AppendEntriesFailureResponse response, long commitIndex)
      implements Result {}

  /** The result from a follower whose ledger is still shorter than the offered snapshot. */
  record SnapshotProgress(InstallSnapshotResponse response, int bookingCount) implements Result {}
}
