package dev.marisol.services.store;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.settings.Operation;
import dev.marisol.services.store.leadership.LeaderAssessment;
import dev.marisol.services.store.leadership.LeaderObservations;
import dev.marisol.services.store.ledger.BookingLedger;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.store.replication.ReplicaTiming;
import dev.marisol.services.tier.ServiceStage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Executes queries on the query loop during one period of leadership. */
final class LeaderQueries {
  private static final double LATENCY_MARGIN = 1.05;
  private static final double MAX_REPLICATION_QUEUE_SHARE = 0.3;
  private static final double MIN_PROBED_TIMEOUT_SHARE = 0.9;
  private static final long PROMPT_SHED_NANOS = QueueDelayLimit.DEFAULT.promptShedTime().toNanos();

  private final Leader leader;
  private final EventLoop queryLoop;
  private final EventLoop replicationLoop;
  private final ServiceStage stage;
  private final LongSupplier queueDelayNanos;
  private final LeaderObservations observations;
  private final LeaderAssessment assessment;
  private final Supplier<StoreControls> controls;
  private final CommitLatencyEstimator commitLatency;
  private final ReadBarrier barrier;
  private final BookingBatcher<Query> batcher;
  private final ServiceStage.RestorableWork.Factory queryFactory = Query::new;
  private final Set<Query> queriesInService = new LinkedHashSet<>();
  private final Set<Query> pendingBookings = new LinkedHashSet<>();
  private final OpenBookings openBookings = new OpenBookings();
  private final RecentBookings recentBookings = new RecentBookings();

  /** The reply to all remaining work once the period has ended. */
  private @Nullable NotLeader redirect;

  LeaderQueries(
      Leader leader,
      EventLoop queryLoop,
      EventLoop replicationLoop,
      ServiceStage stage,
      LongSupplier queueDelayNanos,
      LeaderAssessment assessment,
      ReadBarrier.RoundStarter roundStarter,
      Supplier<StoreControls> controls) {
    this.controls = controls;
    this.commitLatency =
        new CommitLatencyEstimator(
            queryLoop, leader::getRemainingSyncNanos, leader::getLastSyncNanos);
    this.leader = leader;
    this.queryLoop = queryLoop;
    this.replicationLoop = replicationLoop;
    this.stage = stage;
    this.queueDelayNanos = queueDelayNanos;
    this.assessment = assessment;
    this.observations = assessment.getObservations();
    this.batcher = new BookingBatcher<>(queryLoop, this::replicateBookings);
    this.barrier = new ReadBarrier(queryLoop, roundStarter, observations::recordReplicationLatency);
  }

  LeaderAssessment getAssessment() {
    return assessment;
  }

  /** Reports the estimates, and renews slow ones: a caller that acts on them sends no queries. */
  LeaderStatus createStatus(int replica, int term) {
    if (!controls.get().refusesLateQueries()) {
      return new LeaderStatus(replica, term, 0);
    }
    if (barrier.getRoundNanos() > ReplicaTiming.TICK_NANOS) {
      barrier.startRoundIfIdle();
    }
    if (commitLatency.getAgeNanos() > controls.get().riderTimeoutNanos()) {
      probeSlowCommits();
    }
    return new LeaderStatus(replica, term, barrier.getRoundNanos());
  }

  void submitQuery(RiderRequest request, RequestContext context, Responder responder) {
    observations.recordRequest(/* isQuery= */ true);
    if (request instanceof BookSeat booking && isStuck(booking, context.deadline())) {
      responder.reply(Refusal.OUTCOME_UNKNOWN);
      return;
    }
    if (request instanceof BookSeat booking
        && openBookings.tryJoinBooking(
            booking,
            responder,
            () -> queryLoop.execute(() -> executeQuery(request, context, responder)))) {
      return;
    }
    executeQuery(
        request,
        request instanceof BookSeat booking
            ? recentBookings.recordArrival(booking, context)
            : context,
        responder);
  }

  /**
   * Returns whether a repeat of an open booking would wait in vain. A commit that is merely slow
   * has made progress, so the open one must also have waited for longer than the repeat can.
   */
  private boolean isStuck(BookSeat booking, Deadline deadline) {
    long remainingNanos = Math.max(0, deadline.getRemainingNanos());
    return predictCommitNanos() > remainingNanos
        && openBookings.isOpenSince(booking, queryLoop.nanoTime() - remainingNanos);
  }

  private void executeQuery(RiderRequest request, RequestContext context, Responder responder) {
    if (redirect != null) {
      responder.reply(redirect);
      return;
    }
    Query query = new Query(request, context, responder, barrier.getNextRound());
    if (query.exceedsReplicationQueue()
        || query.wouldBeLate(request instanceof BookSeat ? queueDelayNanos.getAsLong() : 0)) {
      stage.shedWork(context, query);
      probeAfterRefusal(query);
    } else {
      stage.submit(request, context, query);
    }
  }

  void pollChanges(PollChanges poll, RequestContext context, Responder responder) {
    observations.recordRequest(/* isQuery= */ false);
    stage.submitOverhead(
        Operation.POLL, context, new Query(poll, context, responder, barrier.getNextRound()));
  }

  void transferLeadership(int successor) {
    replicationLoop.execute(() -> leader.transferLeadership(successor));
  }

  /** Redirects all work that has not reached the log. Raft answers the bookings that have. */
  void close(NotLeader newRedirect) {
    redirect = newRedirect;
    List.copyOf(queriesInService).forEach(query -> query.sendReply(newRedirect));
    batcher.takeBookings().forEach(query -> query.sendReply(newRedirect));
    stage.evictQueuedWork();
    barrier.close();
  }

  /** Answers the bookings that Raft has not, since a slow disk may be blocking it. */
  void abandonBookings() {
    List.copyOf(pendingBookings).forEach(query -> query.sendReply(Refusal.OUTCOME_UNKNOWN));
  }

  private void replicateBookings(List<Query> queries) {
    long startNanos = queryLoop.nanoTime();
    List<ReplicatedBooking> batch = new ArrayList<>(queries.size());
    for (Query query : queries) {
      batch.add(new ReplicatedBooking(query, startNanos));
    }
    replicationLoop.execute(
        () -> {
          batch.forEach(booking -> booking.commit.recordProposal(leader.getLastSyncNanos()));
          leader.bookSeats(batch);
        });
  }

  /** While bookings may be refused, empty entries show when commits are fast again. */
  private void finishCommit(CommitLatencyEstimator.Commit commit) {
    commit.finish();
    // A reply takes up to as long as a round, and a caller adds that before it refuses.
    if (predictCommitNanos() + barrier.getRoundNanos()
        > MIN_PROBED_TIMEOUT_SHARE * (double) controls.get().riderTimeoutNanos()) {
      probeSlowCommits();
    }
  }

  /** Any estimate can exceed a deadline, and refused bookings alone would never renew it. */
  private void probeAfterRefusal(Query query) {
    if (query.request instanceof BookSeat
        && commitLatency.getAgeNanos() > ReplicaTiming.TICK_NANOS) {
      probeCommitLatency();
    } else {
      probeSlowCommits();
    }
  }

  private void probeSlowCommits() {
    if (predictCommitNanos() > ReplicaTiming.TICK_NANOS) {
      probeCommitLatency();
    }
  }

  private void probeCommitLatency() {
    if (redirect == null && !commitLatency.hasPendingCommits()) {
      CommitLatencyEstimator.Commit probe = commitLatency.startCommit();
      long startNanos = queryLoop.nanoTime();
      replicationLoop.execute(
          () -> leader.commitProbe(() -> finishReplication(startNanos, () -> finishCommit(probe))));
    }
  }

  /** Returns how long a booking would take to commit, or 0 if no control acts on that. */
  private long predictCommitNanos() {
    return controls.get().refusesLateQueries() ? commitLatency.predictLatencyNanos() : 0;
  }

  /**
   * Returns the same for a booking that first waits {@code waitNanos} for a worker, and may then
   * find a new sync in progress. After a short wait it is checked again instead.
   */
  private long predictCommitNanos(long waitNanos) {
    long commitNanos = predictCommitNanos();
    long syncWaitNanos = leader.getRemainingSyncNanos();
    if (commitNanos == 0 || waitNanos <= Math.max(syncWaitNanos, PROMPT_SHED_NANOS)) {
      return commitNanos;
    }
    long slowSyncNanos = commitLatency.getSlowSyncNanos();
    if (slowSyncNanos > 0 && commitLatency.hasPendingCommits()) {
      // Slow syncs follow each other, so the booking misses a known number of them.
      return commitNanos + ((waitNanos - syncWaitNanos) / slowSyncNanos + 1) * slowSyncNanos;
    }
    return waitNanos + leader.getLastSyncNanos() + commitNanos - syncWaitNanos;
  }

  /** Without a round in progress the read is admitted, and renews the estimate. */
  private long predictReadNanos() {
    return controls.get().refusesLateQueries() && barrier.hasPendingRound()
        ? barrier.getRoundNanos()
        : 0;
  }

  private void finishReplication(long startNanos, Runnable continuation) {
    queryLoop.execute(
        () -> {
          observations.recordReplicationLatency(queryLoop.nanoTime() - startNanos);
          continuation.run();
        });
  }

  /** A booking from its batch's departure until its result. */
  private final class ReplicatedBooking implements Leader.Booking {
    private final Query query;
    private final long startNanos;
    private final CommitLatencyEstimator.Commit commit = commitLatency.startCommit();

    ReplicatedBooking(Query query, long startNanos) {
      this.query = query;
      this.startNanos = startNanos;
    }

    @Override
    public BookSeat getRequest() {
      return (BookSeat) query.request;
    }

    @Override
    public void onResult(Message result) {
      finishReplication(
          startNanos,
          () -> {
            pendingBookings.remove(query);
            query.sendReply(result);
            finishCommit(commit);
          });
    }
  }

  private final class Query implements ServiceStage.RestorableWork, ReadBarrier.Read {
    private final Message request;
    private final RequestContext context;
    private final Deadline deadline;
    private long round;
    private Responder responder;
    private @Nullable LongConsumer onServiceFinished;
    private boolean isAnswered;

    Query(Message request, RequestContext context, Responder responder, long round) {
      this.round = round;
      this.context = context;
      this.deadline = context.deadline();
      this.request = request;
      this.responder = responder;
    }

    @Override
    public Factory getFactory() {
      return queryFactory;
    }

    @Override
    public Message getRequest() {
      return request;
    }

    @Override
    public Responder getResponder() {
      return responder;
    }

    @Override
    public long getState() {
      return round;
    }

    @Override
    public long getRound() {
      return round;
    }

    @Override
    public void onWorkerAcquired() {
      if (request instanceof RiderRequest query) {
        queriesInService.add(this);
        onServiceFinished = observations.startService(query);
      }
      // A booking that only measures the service time has been refused already.
      if (request instanceof BookSeat booking
          && !isAnswered
          && controls.get().coalescesBookings()) {
        responder = openBookings.openBooking(booking, queryLoop.nanoTime(), responder);
      }
    }

    @Override
    public void onWorkerReleased(long serviceNanos) {
      if (queriesInService.remove(this)) {
        requireNonNull(onServiceFinished).accept(serviceNanos);
      }
    }

    @Override
    public void onServed() {
      if (redirect != null) {
        sendReply(redirect);
        return;
      }
      // A sync may have begun since the arrival. A refusal that is no longer prompt gains nothing.
      if (request instanceof BookSeat
          && wouldBeLate(0)
          && deadline.getElapsedNanos() < PROMPT_SHED_NANOS) {
        sendReply(Refusal.SHED);
        probeAfterRefusal(this);
        return;
      }
      responder = stage.trackDownstream(context, responder);
      if (!(request instanceof BookSeat)) {
        round = barrier.isRoundOld() ? barrier.getNextRound() : round;
        barrier.awaitRound(this);
      } else if (pendingBookings.size() < Leader.MAX_PENDING_BOOKINGS) {
        pendingBookings.add(this);
        batcher.addBooking(
            this, queryLoop.nanoTime(), deadline.getExpiryNanos(), leader.getLastSyncNanos());
      } else {
        sendReply(controls.get().refusesLateQueries() ? Refusal.SHED : Refusal.UNAVAILABLE);
      }
    }

    @Override
    public void onConfirmed() {
      BookingLedger ledger = leader.getLedger();
      if (request instanceof ReadAvailability read) {
        sendReply(ledger.readAvailability(read.key(), barrier.getConfirmedStartNanos()));
      } else if (request instanceof ReadBooking read) {
        sendReply(ledger.readBooking(read.key(), read.bookingId()));
      } else {
        sendReply(ledger.readChanges(((PollChanges) request).version()));
      }
    }

    @Override
    public void onRefused(Refusal refusal) {
      sendReply(redirect == null ? refusal : redirect);
    }

    /**
     * Without CPU, the replication loop is a queue like any other. A slow disk is not, and neither
     * are stalls: bookings that fit one request wait for one round, however long that takes.
     */
    boolean exceedsReplicationQueue() {
      return request instanceof BookSeat
          && controls.get().refusesLateQueries()
          && observations.isLagging()
          && pendingBookings.size() > Leader.MAX_ENTRIES_PER_REQUEST
          && commitLatency.predictDrainNanos()
              > MAX_REPLICATION_QUEUE_SHARE * (double) deadline.getRemainingNanos();
    }

    boolean wouldBeLate(long waitNanos) {
      long replicationNanos =
          request instanceof BookSeat ? predictCommitNanos(waitNanos) : predictReadNanos();
      return LATENCY_MARGIN * (double) replicationNanos > Math.max(0, deadline.getRemainingNanos());
    }

    void sendReply(Message reply) {
      if (!isAnswered) {
        isAnswered = true;
        responder.reply(reply);
      }
    }
  }
}
