package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.List;

/** What store replicas exchange with booking and cache nodes, besides rider requests. */
public sealed interface StoreMessage extends Message {
  /** The {@code leaderReplica} of a replica that knows no leader. */
  int NO_LEADER = -1;

  /** The reply of a replica that does not lead. The request was not executed and never will be. */
  record NotLeader(int leaderReplica) implements StoreMessage {}

  /** Answered at once by any replica, with {@link LeaderStatus}. It is not a query. */
  record ReadLeader() implements StoreMessage {}

  /**
   * A replica's view. A replica names itself only once it takes queries. A new leader also sends it
   * to the other replicas.
   *
   * @param readNanos how long a leader expects its next ReadIndex round to take, or 0
   */
  record LeaderStatus(int leaderReplica, int term, long readNanos) implements StoreMessage {}

  /**
   * A caller's report that a follower answers it while the leader of {@code term} is silent or much
   * slower. The follower relays it to the leader. It needs no reply.
   *
   * @param excessNanos how much longer the leader takes, or the maximum value if it is silent
   */
  record LeaderComplaint(int term, long excessNanos) implements StoreMessage {}

  /** A caller's report to the leader of {@code term} that it failed a call. It needs no reply. */
  record FailedCall(int term) implements StoreMessage {}

  /**
   * {@code sender} is in {@code term}. A leader sends it in a ReadIndex round, and a replica that
   * is in that term replies with its own.
   */
  record ConfirmTerm(int term, IncarnationVector sender) implements StoreMessage {}

  /** A {@link LeaderComplaint} that {@code follower} has received. It needs no reply. */
  record RelayedComplaint(int follower, int term, long excessNanos) implements StoreMessage {}

  /**
   * The reply to a booking that conflicts on a sold-out train.
   *
   * @param idHashes the {@link String#hashCode} of the id of each of the train's bookings
   */
  record SoldOutConflict(BookingResult result, List<Integer> idHashes) implements StoreMessage {}

  /**
   * A leader's request that a follower measure itself once, answered by {@link Measurement} or
   * {@link Refusal}. It reads and writes no key.
   */
  enum MeasureReplica implements StoreMessage {
    /** Answered at once, unless the replica fails requests. */
    NO_OPERATION,
    READ_SERVICE_TIME,
    BOOKING_SERVICE_TIME,
    /** What a commit would take if the replica led. */
    REPLICATION_LATENCY
  }

  /** Answered at once by a replica that runs Raft, with the duration of its syncs. */
  record ReadSyncTime() implements StoreMessage {}

  /** The reply to {@link MeasureReplica} or {@link ReadSyncTime}. */
  record Measurement(long durationNanos) implements StoreMessage {}

  /**
   * A linearizable poll of the change feed, answered by {@link Changes}, {@link NotLeader} or
   * {@link Refusal}. It is not a query.
   *
   * @param version the version that the caller has reached, or {@link #LATEST}
   */
  record PollChanges(long version) implements StoreMessage {
    public static final long LATEST = -1;
  }

  /**
   * Asks any replica for the committed bookings from {@code firstIndex} on, and before {@code
   * endIndex}. It is answered at once, by {@link LedgerPage}, or by {@link Refusal} if the replica
   * has none of them. It is not a query.
   */
  record ReadLedger(int firstIndex, int endIndex) implements StoreMessage {}

  /**
   * The first bookings of a {@link ReadLedger}, at least one.
   *
   * @param bookings in the format of the ledger
   * @param endHash the hash chain of the ledger up to the last of them
   */
  record LedgerPage(ByteBuffer bookings, long endHash) implements StoreMessage {}

  /** One sold seat. Each raises the shard's version by one. */
  record Sale(int key, int seat) {
    /** Returns a term of the sales hash, which is the sum over all sales of a shard. */
    public long getHash() {
      return HashCommon.murmurHash3(~((long) key << Integer.SIZE | seat));
    }
  }

  /**
   * Every sale after {@code fromVersion}, up to the shard's current version. {@code fromVersion} is
   * the polled version, unless that was {@code LATEST} or more than {@link #MAX_SALES} behind or
   * ahead: it is then the current version, with no sales.
   *
   * @param endHash the sales hash at {@link #getEndVersion}. A shard that is restored from a backup
   *     repeats versions, so only the two together identify its sold seats
   */
  record Changes(long fromVersion, List<Sale> sales, long endHash) implements StoreMessage {
    public static final int MAX_SALES = 65_536;

    public long getEndVersion() {
      return fromVersion + sales.size();
    }

    /** Returns the sales hash at {@code version}, from {@code fromVersion} to the end version. */
    public long computeHash(long version) {
      long hash = endHash;
      for (int index = (int) (version - fromVersion); index < sales.size(); index++) {
        hash -= sales.get(index).getHash();
      }
      return hash;
    }
  }
}
