package dev.marisol.services.store.replication;

import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/**
 * Builds a MicroRaft node that runs on the caller's thread and has no timers of its own.
 * MicroRaft's timeouts are whole seconds and count a local stall as a silent member, so {@link
 * Elections} and {@link Followers} drive it instead, through the public methods of its {@link
 * RaftNodeImpl}.
 *
 * <p>That class is outside MicroRaft's stable API. Before changing its version, check these
 * assumptions and run {@code StoreFaultsMain} with thousands of seeds:
 *
 * <ul>
 *   <li>Every task passed to {@code schedule} may be dropped, and {@code submit} receives only the
 *       log flush.
 *   <li>The clock is used only for leader stickiness, the quorum check, leases and reports.
 *   <li>After the start, the term, vote and role change only through a message or an outside call.
 *   <li>A follower responds while it handles the request, after it has asked for a flush.
 *   <li>A follower's match index and next index may be set from outside.
 *   <li>An append request without a flow control number expects no response.
 *   <li>An exception from the state machine is caught, and fails only that entry.
 *   <li>The store hears of each truncation after a snapshot before the next request is sent.
 *   <li>A snapshot request without its chunk makes the follower ask for the chunk.
 * </ul>
 */
final class RaftNodeFactory {
  /** The margin keeps room in MicroRaft's fixed-size log for new-term entries. */
  static final int MAX_PENDING_ENTRIES = 2 * Leader.MAX_PENDING_BOOKINGS;

  private RaftNodeFactory() {}

  /** Creates the node. {@code flushScheduler} must flush the log after queued input and output. */
  static RaftNodeImpl createNode(
      RestoredRaftState state,
      RaftStore store,
      BookingStateMachine stateMachine,
      io.microraft.transport.Transport transport,
      Runnable flushScheduler,
      int snapshotInterval) {
    RaftConfig config =
        RaftConfig.newBuilder()
            .setCommitCountToTakeSnapshot(snapshotInterval)
            .setAppendEntriesRequestBatchSize(Leader.MAX_ENTRIES_PER_REQUEST)
            .setMaxPendingLogEntryCount(MAX_PENDING_ENTRIES)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();
    return (RaftNodeImpl)
        RaftNode.newBuilder()
            .setGroupId(Member.GROUP_ID)
            .setRestoredState(state)
            .setConfig(config)
            .setStore(store)
            .setStateMachine(stateMachine)
            .setTransport(transport)
            .setExecutor(new InlineExecutor(flushScheduler))
            .setClock(Clock.fixed(Instant.EPOCH, ZoneOffset.UTC))
            .build();
  }

  /** MicroRaft submits only its log flush, and deferring the flush is the group commit. */
  private record InlineExecutor(Runnable flushScheduler) implements RaftNodeExecutor {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void submit(Runnable task) {
      flushScheduler.run();
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit timeUnit) {}
  }
}
