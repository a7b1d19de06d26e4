package dev.marisol.services.store.replication;

import io.microraft.impl.state.RaftState;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import dev.marisol.services.store.replication.ReplicationMessage.StepDown;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.exception.RaftNodeFatalException;
import io.microraft.exception.RaftStoreException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** One run of Raft, from the opening of the start-up gate until a write fails. */
final class RaftSession implements Leader {
  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }

  private static final int NOT_LEADING = -1;

  private final ReplicaContext context;
  private final DataDirectory directory;
  private final StartupGate gate;
  private final Consumer<ReplicaStatus> onStatus;
  private final Runnable onFailure;
  private final BookingStateMachine stateMachine;
  private final RaftNodeImpl node;
  private final Elections elections;
  private final Followers followers;
  private final MessageRouter router;
  private ReplicaStatus status = ReplicaStatus.withoutLeader(0);
  private int leadingTerm = NOT_LEADING;
  private boolean running;

  RaftSession(
      ReplicaContext context,
      DataDirectory directory,
      StartupGate gate,
      LogPosition requiredPosition,
      Consumer<ReplicaStatus> onStatus,
      Runnable onFailure) {
    this.context = context;
    this.directory = directory;
    this.gate = gate;
    this.onStatus = onStatus;
    this.onFailure = onFailure;
    RaftStoreAdapter store = new RaftStoreAdapter(directory);
    RestoredRaftState restoredState = store.restoreState(context.identity());
    stateMachine = new BookingStateMachine(directory.getLedger());
    node =
        RaftNodeFactory.createNode(
            restoredState,
            store,
            stateMachine,
            new OutboundTransport(),
            () -> context.loop().schedule(0, () -> runStep(this::flushLog)),
            context.snapshotInterval());
    elections =
        new Elections(
            node, directory.getLog(), context.identity(), requiredPosition, context.random());
    followers = new Followers(node, context.loop(), context.identity(), this::announceSuspension);
    SnapshotTransfer snapshotTransfer =
        new SnapshotTransfer(directory, restoredState.getInitialGroupMembers());
    router = new MessageRouter(node, context.peers(), elections, followers, snapshotTransfer);
  }

  /** Starts MicroRaft. Its first pre-vote is dropped, as {@link Elections} has not asked for it. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed start terminates the node.
  void start() {
    node.start();
    running = true;
    publishStatus();
  }

  RaftState getState() {
    return node.state();
  }

  boolean isRecovered() {
    return elections.isRecovered();
  }

  void onTick() {
    // The required entry may never have been committed, and its only holder may have lost it since.
    if (!elections.isRecovered() && node.state().leader() == null) {
      StartupGate.Bounds bounds = gate.poll();
      if (bounds != null) {
        elections.lowerRequiredPosition(bounds.position());
      }
    }
    runStep(followers.isLeading() ? followers::onTick : elections::onTick);
  }

  void receiveMessage(Message message) {
    runStep(() -> router.receiveMessage(message));
  }

  void suspectLeader(Member peer) {
    runStep(() -> elections.suspectLeader(peer));
  }

  /** Syncs the log first, so that the asker never requires a position that a crash could erase. */
  void answerProbe(Probe probe, Responder responder) {
    runStep(
        () -> {
          boolean recovered = elections.isRecovered();
          if (recovered && probe.minTerm() > node.state().term()) {
            node.toFollower(probe.minTerm());
          }
          RaftLogFile log = directory.getLog();
          log.sync();
          responder.reply(new ProbeReply(log.getTerm(), log.getLastPosition(), recovered));
        });
  }

  @Override
  public BookingLedger getLedger() {
    return directory.getLedger();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the failure.
  public void bookSeat(BookSeat request, Consumer<Message> onResult) {
    if (status.leader() == null) {
      onResult.accept(new NotLeader(status.leaderReplica()));
      return;
    }
    node.<Message>replicate(request)
        .whenComplete(
            (result, failure) ->
                onResult.accept(failure == null ? result.getResult() : Refusal.OUTCOME_UNKNOWN));
    publishStatus();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The query fails only with a change of status.
  public void confirmLeadership(Runnable onConfirmed) {
    if (status.leader() != null && node.state().leaderState().queryState().liveQueriesCount() > 0) {
      confirmByProbes(onConfirmed);
    }
    node.query(
            BookingStateMachine.NO_OPERATION,
            QueryPolicy.LINEARIZABLE,
            Optional.empty(),
            Optional.empty())
        .thenRun(onConfirmed);
  }

  /**
   * Runs a ReadIndex round beside MicroRaft's, which allows only one at a time. A majority that is
   * still in this term proves that no later leader had committed anything when the round began.
   */
  private void confirmByProbes(Runnable onConfirmed) {
    int term = status.term();
    Set<Member> confirmingPeers = new HashSet<>();
    context
        .peers()
        .probeAll(
            0,
            (peer, reply) -> {
              // A replica that has not recovered may report the term of an old disk.
              if (reply.recovered() && reply.term() == term) {
                confirmingPeers.add(peer);
                if (confirmingPeers.size() + 1 == context.identity().getMajority()) {
                  onConfirmed.run();
                }
              }
            });
  }

  /**
   * Syncs all entries appended so far. The commit is a separate task, because the query loop reads
   * the ledger directly and a simulated sync ends only with its task.
   */
  private void flushLog() {
    node.state().log().flush();
    if (followers.isLeading()) {
      LeaderState leaderState = node.state().leaderState();
      leaderState.flushTaskSubmitted(false);
      leaderState.flushedLogIndex(node.state().log().lastLogOrSnapshotIndex());
      context.loop().execute(() -> runStep(this::advanceCommitIndex));
    }
  }

  private void advanceCommitIndex() {
    if (followers.isLeading()) {
      node.tryAdvanceCommitIndex();
    }
  }

  /** Lets the followers campaign at once, and callers resend their bookings to a successor. */
  private void announceSuspension() {
    context.peers().broadcast(new StepDown(context.identity().replica(), leadingTerm));
    node.state()
        .invalidateFuturesFrom(node.state().commitIndex() + 1, new IndeterminateStateException());
  }

  private void runStep(Step step) {
    if (!running) {
      return;
    }
    try {
      step.run();
    } catch (IOException failure) {
      node.failNode(new RaftStoreException("cannot write the data directory", null, failure));
    } catch (RaftNodeFatalException failure) {
      node.failNode(failure);
    }
    stateMachine.throwIfFailed();
    publishStatus();
  }

  private void publishStatus() {
    int term = node.state().term();
    int self = context.identity().replica();
    if (followers.isLeading() && leadingTerm == NOT_LEADING) {
      leadingTerm = term;
      followers.reset(elections.getSilentTicks());
      elections.beginLeadership();
    } else if (!followers.isLeading() && leadingTerm != NOT_LEADING) {
      context.peers().broadcast(new StepDown(self, leadingTerm));
      leadingTerm = NOT_LEADING;
      followers.reset(0);
    }
    running = node.getStatus() == RaftNodeStatus.ACTIVE;
    int leaderReplica = Member.getReplica(node.state().leader());
    if (!running
        || followers.isSuspended()
        || (followers.isLeading() && !node.canQueryLinearizable())) {
      leaderReplica = StoreMessage.NO_LEADER;
    }
    if (term != status.term() || leaderReplica != status.leaderReplica()) {
      status = new ReplicaStatus(term, leaderReplica, leaderReplica == self ? this : null);
      onStatus.accept(status);
    }
    if (!running) {
      onFailure.run();
    }
  }

  private final class OutboundTransport implements io.microraft.transport.Transport {
    @Override
    public void send(RaftEndpoint peer, RaftMessage message) {
      if (running) {
        router.sendMessage(peer, message);
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint peer) {
      return !context.peers().getClient(peer).isDown();
    }
  }
}
