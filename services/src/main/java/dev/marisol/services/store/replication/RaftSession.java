package dev.marisol.services.store.replication;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.LogEntryFormat;
import dev.marisol.services.store.disk.LogEntryFormat.Replacement;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.disk.TermStart;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.Proposals.Proposal;
import dev.marisol.services.store.replication.ReplicationMessage.AdmitLearner;
import dev.marisol.services.store.replication.ReplicationMessage.CopyBatch;
import dev.marisol.services.store.replication.ReplicationMessage.CopyReply;
import dev.marisol.services.store.replication.ReplicationMessage.CopyRequest;
import dev.marisol.services.store.replication.ReplicationMessage.LogSuffix;
import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import dev.marisol.services.store.replication.ReplicationMessage.StepDown;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.exception.IndeterminateStateException;
import io.microraft.exception.RaftNodeFatalException;
import io.microraft.exception.RaftStoreException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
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
  private final int coldStartTerm;
  private final Consumer<ReplicaStatus> onStatus;
  private final Runnable onFailure;
  private final BookingStateMachine stateMachine;
  private final RaftNodeImpl node;
  private final RaftStoreAdapter store;
  private final RestartDetector restarts;
  private final RaftCalls calls;
  private final CampaignTimer campaignTimer;
  private final Elections elections;
  private final Followers followers;
  private final LeadershipTransfer transfer;
  private final MessageRouter router;
  private final CommitResults results;
  private final FlushScheduler flushes;
  private final Proposals proposals;
  private final Replacements replacements;
  private ReplicaStatus status = ReplicaStatus.withoutLeader(0);
  private int leadingTerm = NOT_LEADING;
  private boolean running;
  private volatile boolean hasUncommittedEntries;

  /** How much longer than this replica the followers that complete a majority take to sync. */
  private volatile long followerExcessSyncNanos;

  RaftSession(
      ReplicaContext context,
      DataDirectory directory,
      StartupGate gate,
      StartupGate.Bounds bounds,
      Consumer<ReplicaStatus> onStatus,
      BooleanSupplier campaignCheck,
      Consumer<Boolean> onLedgerFlushed,
      Runnable onFailure) {
    this.context = context;
    this.directory = directory;
    this.gate = gate;
    this.coldStartTerm = bounds.coldStartTerm();
    this.onStatus = onStatus;
    this.onFailure = onFailure;
    store = new RaftStoreAdapter(directory, context.loop(), this::recordTruncation);
    RestoredRaftState restoredState = store.restoreState(context.identity());
    flushes =
        new FlushScheduler(
            context.loop(),
            () -> directory.getLog().getLastPosition().index(),
            () -> runStep(this::flushLog));
    results =
        new CommitResults(
            directory, hasResults -> onLedgerFlushed.accept(hasResults || isLeading()));
    // The results need not wait for the syncs of a snapshot.
    stateMachine =
        new BookingStateMachine(
            directory, this::createTermId, this::applyReplacement, results::publishResults);
    node =
        RaftNodeFactory.createNode(
            restoredState,
            store,
            stateMachine,
            new OutboundTransport(),
            flushes::scheduleFlush,
            context.snapshotInterval());
    restarts = new RestartDetector(gate.getIncarnation(), this::discardPromises);
    calls = new RaftCalls(node, context, restarts, store, task -> runStep(task::run));
    campaignTimer = new CampaignTimer(context.identity(), context.random());
    elections =
        new Elections(
            node,
            directory.getLog(),
            context,
            calls,
            campaignTimer,
            campaignCheck,
            bounds.position());
    SnapshotTransfer snapshotTransfer =
        new SnapshotTransfer(directory, restoredState.getInitialGroupMembers());
    followers = new Followers(node, context, calls, snapshotTransfer);
    transfer = new LeadershipTransfer(context.members(), followers, directory.getLog());
    proposals =
        new Proposals(
            node, context, store, followers, transfer, results, task -> runStep(task::run));
    replacements = new Replacements(node, context, directory, followers, transfer, proposals);
    router =
        new MessageRouter(
            node.state(),
            calls,
            elections,
            followers,
            snapshotTransfer,
            store,
            flushes::scheduleFlush);
  }

  /** Starts MicroRaft. The pre-vote that it sends is dropped, and nothing ever answers it. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed start terminates the node.
  void start() {
    node.start();
    running = true;
    publishStatus();
  }

  RaftState getState() {
    return node.state();
  }

  /** Thread-safe. */
  long getIncarnation() {
    return gate.getIncarnation();
  }

  boolean isRecovered() {
    return elections.isRecovered();
  }

  @Override
  public long getRemainingSyncNanos() {
    return store.getRemainingSyncNanos() + (hasUncommittedEntries ? followerExcessSyncNanos : 0);
  }

  @Override
  public long getLastSyncNanos() {
    return store.getLastSyncNanos();
  }

  /** Returns whether this replica leads and takes queries. */
  boolean isServing() {
    return status.leader() != null;
  }

  boolean hasLeader() {
    return status.leaderReplica() != StoreMessage.NO_LEADER;
  }

  void onTick() {
    // The required entry may never have been committed, and its only holder may have lost it since.
    if (!elections.isRecovered()) {
      LogPosition position = gate.findRequiredPosition();
      if (position != null) {
        elections.lowerRequiredPosition(position);
      }
    }
    followerExcessSyncNanos =
        context.members().getOthers().stream()
            .mapToLong(member -> calls.getSyncNanos(member) - store.getSyncNanos())
            .sorted()
            .limit(context.identity().getMajority() - 1L)
            .reduce(0, Math::max);
    transfer.onTick();
    boolean isOverdue =
        followers.isLeading() ? followers.isQuorumOverdue() : campaignTimer.isLeaderOverdue(0);
    runStep(() -> store.renewSlowSyncTime(isOverdue));
    // A sync blocks a replica, and the others' disks may be as slow as this one's.
    int extraTicks = context.countTicks(2 * store.getLastSyncNanos());
    runStep(
        followers.isLeading()
            ? () -> followers.onTick(extraTicks)
            : () -> elections.onTick(extraTicks));
    runStep(() -> replacements.onTick(extraTicks));
    runStep(() -> store.onTick(context.snapshotInterval()));
  }

  int getKnownTerm() {
    return elections.getKnownTerm();
  }

  /** Ends the session as a failed write does. */
  @SuppressWarnings("FutureReturnValueIgnored") // The node terminates within the call.
  void stop() {
    runStep(node::terminate);
  }

  /**
   * Saves {@code suffix} if this replica waits for it without a leader, and returns whether it
   * tried. MicroRaft takes entries only from a leader or from the disk, so the session then ends.
   */
  boolean tryAppendAndStop(LogSuffix suffix) {
    RaftLogFile log = directory.getLog();
    if (isRecovered()
        || hasLeader()
        || suffix.incarnation() != gate.getIncarnation()
        || !suffix.previous().equals(log.getLastPosition())
        || suffix.entries().stream().anyMatch(entry -> entry.getTerm() > log.getTerm())
        || log.getEntries().size() + suffix.entries().size()
            > context.snapshotInterval() + RaftNodeFactory.MAX_PENDING_ENTRIES) {
      return false;
    }
    runStep(
        () -> {
          suffix.entries().forEach(log::appendEntry);
          log.sync();
        });
    stop();
    return true;
  }

  void receiveRequest(Message request, Responder responder) {
    if (!(request instanceof AdmitLearner admission)) {
      runStep(() -> router.receiveRequest(request, responder));
      flushes.onRequestHandled();
    } else if (isServing()) {
      runStep(() -> replacements.admitLearner(admission));
    }
  }

  /** Syncs the log first, so that no crash erases the generations that a learner has been told. */
  void answerCopyRequest(CopyRequest request, Responder responder) {
    runStep(
        () -> {
          CopyBatch batch =
              isRecovered()
                  ? replacements.serveLearner(request, node.state().commitIndex(), status)
                  : null;
          CopyReply reply = new CopyReply(directory.getLog().getGenerations(), batch);
          router.respondAfterFlush(() -> responder.reply(reply));
        });
  }

  void suspectLeader(Member member) {
    runStep(() -> elections.suspectLeader(member));
  }

  /** Syncs the log first, so that the asker never requires a position that a crash could erase. */
  void answerProbe(Probe probe, Responder responder) {
    runStep(
        () -> {
          restarts.recordProbe(probe);
          router.respondAfterFlush(
              () ->
                  responder.reply(
                      gate.createReply(
                          probe.incarnation(),
                          probe.checkpoints(),
                          isRecovered(),
                          getKnownTerm())));
        });
  }

  /** Thread-safe. */
  long getSyncNanos() {
    return store.getSyncNanos();
  }

  @Override
  public BookingLedger getLedger() {
    return directory.getLedger();
  }

  @Override
  public void bookSeats(List<? extends Booking> bookings) {
    List<Proposal> batch = new ArrayList<>(bookings.size());
    for (Booking booking : bookings) {
      batch.add(new Proposal(booking.getRequest(), result -> booking.onResult((Message) result)));
    }
    proposeBatch(batch);
  }

  @Override
  public void commitProbe(Runnable onFinished) {
    proposeBatch(List.of(new Proposal(LogEntryFormat.Marker.EMPTY, result -> onFinished.run())));
  }

  @Override
  public void transferLeadership(int replica) {
    if (status.leader() != null) {
      runStep(() -> transfer.beginTransfer(new Member(replica)));
    }
  }

  private boolean isLeading() {
    return followers.isLeading();
  }

  private void recordTruncation(long index) {
    followers.recordTruncation(index);
  }

  private void applyReplacement(Replacement replacement) {
    replacements.findSuccessor(replacement).ifPresent(this::beginSuccession);
    Membership membership = context.members().getMembership();
    membership.learnGenerations(
        membership
            .getGenerations()
            .withGeneration(replacement.replica(), replacement.generation()));
    // A snapshot that covers the entry may follow within this step.
    bufferGenerations();
  }

  /**
   * Until the third member has confirmed the commit, its loss stops the shard. So nothing waits.
   */
  private void beginSuccession(Incarnation successor) {
    gate.beginSuccession(successor);
    Step confirmCommit =
        () -> {
          if (followers.isLeading()) {
            followers.sendNewEntries(context.members().getThird(successor.member()));
            gate.probeUnverifiedMembers();
          }
        };
    context.loop().execute(() -> runStep(confirmCommit));
  }

  private void bufferGenerations() {
    directory.getLog().addGenerations(context.members().getMembership().getGenerations());
  }

  private long createTermId() {
    return TermStart.createId(
        context.createUniqueId(), directory.getLog().getLastPosition().term() <= coldStartTerm);
  }

  private void proposeBatch(List<Proposal> batch) {
    if (status.leader() == null) {
      batch.forEach(proposal -> proposal.onResult().accept(new NotLeader(status.leaderReplica())));
    } else {
      runStep(() -> proposals.proposeBatch(batch));
    }
  }

  private void discardPromises() {
    elections.requestVotes();
    followers.discardAcknowledgements();
  }

  /**
   * Syncs all entries appended so far. The commit is a separate task, because the query loop reads
   * the ledger directly and a simulated sync ends only with its task.
   */
  private void flushLog() throws IOException {
    boolean wasSynced = directory.getLog().isSynced();
    store.flush();
    router.onLogFlushed();
    if (followers.isLeading()) {
      if (!wasSynced) {
        proposals.onLogSynced();
      }
      LeaderState leaderState = node.state().leaderState();
      leaderState.flushTaskSubmitted(false);
      leaderState.flushedLogIndex(node.state().log().lastLogOrSnapshotIndex());
      context.loop().execute(() -> runStep(this::advanceCommitIndex));
    } else if (!wasSynced
        && context.countTicks(store.getLastSyncNanos()) > 0
        && context.countTicks(store.getSyncNanos()) == 0) {
      flushes.waitForBatch(store.getLastSyncNanos());
    }
  }

  private void advanceCommitIndex() {
    if (followers.isLeading()) {
      node.tryAdvanceCommitIndex();
    }
  }

  private void runStep(Step step) {
    if (!running) {
      return;
    }
    bufferGenerations();
    try {
      step.run();
    } catch (IOException failure) {
      node.failNode(new RaftStoreException("cannot write the data directory", null, failure));
    } catch (RaftNodeFatalException failure) {
      node.failNode(failure);
    }
    stateMachine.throwIfFailed();
    directory.getLog().recordCommit(node.state().commitIndex());
    results.publishResults();
    publishStatus();
  }

  private void publishStatus() {
    int term = node.state().term();
    int self = context.identity().replica();
    if (followers.isLeading() && leadingTerm == NOT_LEADING) {
      leadingTerm = term;
      followers.beginTerm(campaignTimer.getSilentTicks());
      campaignTimer.onElected();
    } else if (!followers.isLeading() && leadingTerm != NOT_LEADING) {
      StepDown stepDown = new StepDown(self, leadingTerm);
      context.members().getOthers().forEach(member -> context.members().send(member, stepDown));
      leadingTerm = NOT_LEADING;
      followers.endTerm();
      transfer.endTransfer();
    }
    hasUncommittedEntries =
        node.state().commitIndex() < node.state().log().lastLogOrSnapshotIndex();
    transfer.advanceTransfer(node.state().commitIndex());
    if (followers.isSuspended()) {
      // Lets callers resend their bookings to a successor.
      node.state()
          .invalidateFuturesFrom(node.state().commitIndex() + 1, new IndeterminateStateException());
    }
    running = node.getStatus() == RaftNodeStatus.ACTIVE;
    int leaderReplica = Member.getReplica(node.state().leader());
    if (!running
        || followers.isSuspended()
        || (followers.isLeading() && !node.canQueryLinearizable())) {
      leaderReplica = StoreMessage.NO_LEADER;
    }
    if (leaderReplica != self) {
      proposals.refuseProposals(new NotLeader(leaderReplica));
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
    public void send(RaftEndpoint member, RaftMessage message) {
      if (running) {
        router.sendMessage((Member) member, message);
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint member) {
      return !context.members().isDisconnected((Member) member);
    }
  }
}
