package dev.marisol.services.store.replication;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.disk.Snapshot;
import io.microraft.RaftEndpoint;
import io.microraft.model.impl.log.DefaultRaftGroupMembersViewOrBuilder;
import io.microraft.model.impl.log.DefaultSnapshotChunkOrBuilder;
import io.microraft.model.impl.log.DefaultSnapshotEntryOrBuilder;
import io.microraft.model.impl.persistence.DefaultRaftEndpointPersistentStateOrBuilder;
import io.microraft.model.impl.persistence.DefaultRaftTermPersistentStateOrBuilder;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Presents a {@link DataDirectory} to MicroRaft. Its members never change, since a replacement
 * changes only which machine is a member.
 */
final class RaftStoreAdapter implements RaftStore {
  private static final int MAX_IDLE_TICKS = 4;

  /** On a slow disk, a sync without entries would delay the next booking of a busy log. */
  private static final int MAX_SLOW_DISK_IDLE_TICKS = 40;

  private static final int LEDGER_SAVES_PER_SNAPSHOT = 16;
  private static final int FILE_CHECK_INTERVAL_TICKS = 4;

  private final DataDirectory directory;
  private final RaftLogFile log;
  private final EventLoop loop;
  private final LongConsumer onTruncation;
  private boolean isFlushDeferred;
  private volatile long expectedSyncEndNanos;
  private volatile long lastSyncNanos;
  private volatile long previousSyncNanos;
  private long tickCount;
  private int idleTicks;
  private boolean isSyncTimeRenewed;

  /** {@code onTruncation} receives the last index that MicroRaft is about to drop from memory. */
  RaftStoreAdapter(DataDirectory directory, EventLoop loop, LongConsumer onTruncation) {
    this.onTruncation = onTruncation;
    this.loop = loop;
    this.expectedSyncEndNanos = loop.nanoTime();
    this.directory = directory;
    this.log = directory.getLog();
  }

  /**
   * Returns the shorter of the last two syncs of entries, so that one stall does not count.
   * Thread-safe.
   */
  long getSyncNanos() {
    return Math.min(lastSyncNanos, previousSyncNanos);
  }

  /** Thread-safe. */
  long getRemainingSyncNanos() {
    return Math.max(0, expectedSyncEndNanos - loop.nanoTime());
  }

  long getLastSyncNanos() {
    return lastSyncNanos;
  }

  /**
   * Runs {@code task} without its flushes. The caller must flush before it acknowledges an entry.
   */
  void runWithoutFlush(Runnable task) {
    isFlushDeferred = true;
    try {
      task.run();
    } finally {
      isFlushDeferred = false;
    }
  }

  /**
   * Repairs changed files. Syncs the commit index of an idle log, which otherwise is written with
   * the next entries. Saves the ledger in steps, since a whole snapshot's bookings at once would
   * stall a replica that is short of CPU for longer than an election timeout.
   */
  void onTick(int snapshotInterval) throws IOException {
    if (++tickCount % FILE_CHECK_INTERVAL_TICKS == 0) {
      directory.repairFiles();
    }
    boolean isSlow = lastSyncNanos >= ReplicaTiming.TICK_NANOS;
    boolean isLedgerDue =
        !isSlow && directory.countUnsavedBookings() > snapshotInterval / LEDGER_SAVES_PER_SNAPSHOT;
    if (++idleTicks >= (isSlow ? MAX_SLOW_DISK_IDLE_TICKS : MAX_IDLE_TICKS) || isLedgerDue) {
      log.writeCommit();
      flush();
    }
    if (isLedgerDue) {
      directory.saveLedger();
    }
  }

  /**
   * Times a new sync if an idle log's last one was slow, and so extends a timeout. It does so once
   * while {@code isOverdue}, since a disk that is still slow blocks the loop meanwhile.
   *
   * @param isOverdue whether the leader or the quorum would have timed out on a fast disk
   */
  void renewSlowSyncTime(boolean isOverdue) throws IOException {
    if (!isOverdue) {
      isSyncTimeRenewed = false;
    } else if (!isSyncTimeRenewed
        && lastSyncNanos >= ReplicaTiming.TICK_NANOS
        && idleTicks >= MAX_IDLE_TICKS) {
      isSyncTimeRenewed = true;
      log.writeTerm();
      flush();
    }
  }

  RestoredRaftState restoreState(ReplicaIdentity identity) {
    List<RaftEndpoint> members =
        IntStream.range(0, identity.replicaCount()).<RaftEndpoint>mapToObj(Member::new).toList();
    RaftGroupMembersView membersView =
        new DefaultRaftGroupMembersViewOrBuilder()
            .setMembers(members)
            .setVotingMembers(members)
            .build();
    LogPosition position = log.getSnapshot().position();
    return new RestoredRaftState(
        new DefaultRaftEndpointPersistentStateOrBuilder()
            .setLocalEndpoint(new Member(identity.replica()))
            .setVoting(true)
            .build(),
        membersView,
        new DefaultRaftTermPersistentStateOrBuilder()
            .setTerm(log.getTerm())
            .setVotedFor(new Member(log.getVote()))
            .build(),
        new DefaultSnapshotEntryOrBuilder()
            .setTerm(position.term())
            .setIndex(position.index())
            .setGroupMembersView(membersView)
            .setSnapshotChunks(List.of(createChunk(log.getSnapshot(), membersView)))
            .build(),
        log.getEntries());
  }

  /** Returns the only chunk of {@code snapshot}. */
  static SnapshotChunk createChunk(Snapshot snapshot, RaftGroupMembersView membersView) {
    return new DefaultSnapshotChunkOrBuilder()
        .setTerm(snapshot.position().term())
        .setIndex(snapshot.position().index())
        .setOperation(snapshot)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(membersView)
        .build();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) throws IOException {
    log.setTerm(state.getTerm(), Member.getReplica(state.getVotedFor()));
    log.sync();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(log::appendEntry);
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) throws IOException {
    directory.saveSnapshot(
        new LogPosition(chunk.getTerm(), chunk.getIndex()),
        chunk.getOperation() instanceof Snapshot offered
            ? offered.termStarts()
            : log.listTermStarts(chunk.getIndex()));
  }

  @Override
  public void flush() throws IOException {
    if (!isFlushDeferred && !log.isSynced()) {
      long startNanos = loop.nanoTime();
      expectedSyncEndNanos = startNanos + lastSyncNanos;
      log.sync();
      idleTicks = 0;
      previousSyncNanos = lastSyncNanos;
      lastSyncNanos = loop.nanoTime() - startNanos;
      expectedSyncEndNanos = startNanos + getSyncNanos();
    }
  }

  /** Does nothing: the entries or the snapshot that cause a truncation also perform it. */
  @Override
  public void truncateLogEntriesFrom(long logIndexInclusive) {}

  /** Writes nothing: saving the snapshot has compacted the log. */
  @Override
  public void truncateLogEntriesUntil(long logIndexInclusive) {
    onTruncation.accept(logIndexInclusive);
  }

  /** Does nothing: a snapshot has one chunk, so it is never partly saved. */
  @Override
  public void deleteSnapshotChunks(long logIndex, int snapshotChunkCount) {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}
}
