package dev.marisol.services.store;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.ConfirmTerm;
import dev.marisol.services.protocol.StoreMessage.FailedCall;
import dev.marisol.services.protocol.StoreMessage.LeaderComplaint;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.MeasureReplica;
import dev.marisol.services.protocol.StoreMessage.Measurement;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.protocol.StoreMessage.ReadLedger;
import dev.marisol.services.protocol.StoreMessage.ReadSyncTime;
import dev.marisol.services.protocol.StoreMessage.RelayedComplaint;
import dev.marisol.services.protocol.StoreMessage.SoldOutConflict;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Operation;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.DataDirectory;
import dev.marisol.services.store.disk.DataDirectoryException;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.leadership.LeaderAssessment;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.leadership.ReplicationLatency;
import dev.marisol.services.store.leadership.TransferBackoff;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.ledger.RequiredMarks;
import dev.marisol.services.store.replication.DirectoryConflict;
import dev.marisol.services.store.replication.Leader;
import dev.marisol.services.store.replication.Replica;
import dev.marisol.services.store.replication.ReplicaStatus;
import dev.marisol.services.store.replication.ReplicaTiming;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.ServiceStage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a store shard. It answers on the query loop, and runs Raft and all disk writes on
 * the replication loop, so that neither overload nor a sync delays the other.
 */
public final class StoreService implements Service {
  /** Log entries between snapshots. */
  private static final int SNAPSHOT_INTERVAL = 8192;

  private final Topology topology;
  private final ReplicaIdentity identity;
  private final EventLoop queryLoop;
  private final EventLoop replicationLoop;
  private final ServiceStage stage;
  private final Metrics metrics;
  private final Replica replica;
  private final LedgerLimit ledgerLimit;
  private final ReplicaClients otherReplicas;
  private final TermConfirmation termConfirmation;
  private final ReplicationLatency replicationLatency;
  private final TransferBackoff transferBackoff;
  private final MarkGuard markGuard;
  private volatile StoreControls controls;
  private int term;
  private long lastRelayNanos;
  private NotLeader redirect = new NotLeader(StoreMessage.NO_LEADER);
  private @Nullable LeaderQueries leaderQueries;

  /** The queries of the last period of leadership, whose bookings may still be in the log. */
  private @Nullable LeaderQueries closedQueries;

  /**
   * Loads the replica's data directory.
   *
   * @throws DataDirectoryException if the directory belongs to other settings, or cannot be read or
   *     repaired
   */
  public StoreService(
      ChainSettings settings,
      StoreControls controls,
      int nodeIndex,
      Environment environment,
      ServiceStage stage,
      Metrics metrics) {
    this(
        settings,
        controls,
        nodeIndex,
        environment,
        stage,
        metrics,
        SNAPSHOT_INTERVAL,
        LedgerLimit.DEFAULT_BYTES);
  }

  StoreService(
      ChainSettings settings,
      StoreControls controls,
      int nodeIndex,
      Environment environment,
      ServiceStage stage,
      Metrics metrics,
      int snapshotInterval,
      long maxLedgerBytes) {
    Environment.Replication replication = requireNonNull(environment.replication(), "replication");
    this.topology = settings.topology();
    if (!List.of(1, 3, 5).contains(topology.replicas())) {
      throw new IllegalArgumentException("replicas must be 1, 3 or 5, got " + topology.replicas());
    }
    this.identity = ReplicaIdentity.of(topology, settings.inventory(), nodeIndex);
    this.queryLoop = environment.loop();
    this.replicationLoop = replication.loop();
    this.lastRelayNanos = queryLoop.nanoTime();
    this.stage = stage;
    this.ledgerLimit = new LedgerLimit(maxLedgerBytes);
    this.metrics = metrics;
    this.controls = controls;
    this.otherReplicas = new ReplicaClients(topology, nodeIndex, environment);
    this.transferBackoff = new TransferBackoff(topology.replicas(), queryLoop);
    try {
      this.replica =
          new Replica(
              identity,
              topology,
              replication,
              new SplittableRandom(environment.random().nextLong()),
              snapshotInterval,
              this::getTiming,
              this::forwardStatus);
    } catch (IOException | DataDirectoryException failure) {
      throw DataDirectoryException.refuseStart(topology, nodeIndex, failure);
    }
    this.replicationLatency =
        new ReplicationLatency(
            otherReplicas,
            identity.getMajority(),
            queryLoop,
            () -> replica.findSyncNanos().orElse(Long.MAX_VALUE));
    this.markGuard =
        new MarkGuard(
            queryLoop, replicationLoop, otherReplicas, replica::isRecovered, this::applyStatus);
    this.termConfirmation = new TermConfirmation(replica, otherReplicas, identity.getMajority());
    metrics.bind(Metric.STORE_LEADER, () -> leaderQueries == null ? 0 : 1);
    metrics.bind(Metric.STORE_TERM, () -> term);
    metrics.bind(Metric.STORE_RECOVERING, () -> replica.isRecovered() ? 0 : 1);
    metrics.bind(Metric.STORE_AWAITED_REPLICAS, replica::getAwaitedReplicas);
    metrics.bind(Metric.STORE_DIRECTORY_CONFLICT, () -> getConflict().getCode());
    metrics.bind(Metric.STORE_GENERATION, () -> replication.generations().own());
    metrics.bind(Metric.STORE_PHASE, () -> replica.getPhase().getCode());
    metrics.bind(Metric.STORE_SILENT_REPLICA, () -> replica.getLongestSilence().replica());
    metrics.bind(Metric.STORE_SILENT_GENERATION, () -> replica.getLongestSilence().generation());
    metrics.bind(Metric.STORE_SILENT_NANOS, () -> replica.getLongestSilence().durationNanos());
    metrics.bind(
        Metric.STORE_BOOKINGS,
        () ->
            Math.max(
                getDirectory().getLedger().countBookings(), markGuard.getRefusedBookingCount()));
    metrics.bind(Metric.STORE_DISK_BYTES, () -> replica.getDirectory().countBytes());
  }

  @Override
  public void start() {
    replicationLoop.execute(replica::start);
    otherReplicas.openConnections();
  }

  public DataDirectory getDirectory() {
    return replica.getDirectory();
  }

  /** Returns the directory once this replica has written its files and caught up. Thread-safe. */
  public Optional<DataDirectory> findRecoveredDirectory() {
    return replica.isRecovered() ? Optional.of(getDirectory()) : Optional.empty();
  }

  /**
   * Makes this replica refuse to lead unless it has the bookings of {@code marks}. Call it once, in
   * the task of the query loop that starts the service.
   *
   * @param markWriter gets each later mark on the replication loop, before its last bookings are
   *     acknowledged
   */
  public void startMarkGuard(RequiredMarks marks, MarkWriter markWriter) {
    markGuard.start(marks);
    replica.setLedgerListener(
        (directory, mayAcknowledge) -> markGuard.writeMark(directory, mayAcknowledge, markWriter));
    replica.setCampaignCheck(markGuard::allowsCampaign);
  }

  /** Replaces the marks of {@link #startMarkGuard}. */
  public void setRequiredMarks(RequiredMarks marks) {
    markGuard.setRequiredMarks(marks);
  }

  /** See {@link Replica#setGenerationListener}. */
  public void setGenerationListener(Consumer<Generations> listener) {
    replica.setGenerationListener(listener);
  }

  public void setControls(StoreControls controls) {
    this.controls = controls;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (request instanceof RiderRequest query) {
      handleQuery(query, context, responder);
    } else if (request instanceof ReadLeader) {
      responder.reply(
          leaderQueries == null
              ? new LeaderStatus(redirect.leaderReplica(), term, 0)
              : leaderQueries.createStatus(identity.replica(), term));
    } else if (request instanceof ConfirmTerm confirmation) {
      responder.reply(termConfirmation.answerRequest(confirmation));
    } else if (request instanceof LeaderStatus announcement) {
      applyAnnouncement(announcement);
    } else if (request instanceof LeaderComplaint complaint) {
      relayComplaint(complaint);
    } else if (request instanceof RelayedComplaint complaint) {
      if (leaderQueries != null
          && complaint.term() == term
          && controls.transfersLeadership()
          && otherReplicas.getReplicas().contains(complaint.follower())) {
        leaderQueries
            .getAssessment()
            .recordComplaint(complaint.follower(), complaint.excessNanos());
      }
    } else if (request instanceof FailedCall failure) {
      if (leaderQueries != null && failure.term() == term) {
        leaderQueries.getAssessment().getObservations().recordFailure();
      }
    } else if (request instanceof ReadSyncTime) {
      OptionalLong syncNanos = replica.findSyncNanos();
      responder.reply(
          syncNanos.isPresent() ? new Measurement(syncNanos.getAsLong()) : Refusal.UNAVAILABLE);
    } else if (request instanceof ReadLedger read) {
      // The directory of a replica that has not recovered may be foreign.
      responder.reply(
          replica.isRecovered()
              ? LedgerDownload.answerRead(replica.getDirectory().getLedger(), read)
              : Refusal.UNAVAILABLE);
    } else if (request instanceof MeasureReplica measurement) {
      measureReplica(measurement, context, responder);
    } else if (!(request instanceof PollChanges poll)) {
      responder.reply(Refusal.UNAVAILABLE);
    } else if (leaderQueries == null) {
      responder.reply(redirect);
    } else {
      leaderQueries.pollChanges(poll, context, responder);
    }
  }

  Replica getReplica() {
    return replica;
  }

  void transferLeadership(int successor) {
    if (leaderQueries != null) {
      metrics.increment(Metric.STORE_TRANSFERS);
      leaderQueries.transferLeadership(successor);
    }
  }

  /** The leader assesses itself once a tick, and may be short of CPU. */
  private void relayComplaint(LeaderComplaint complaint) {
    if (queryLoop.nanoTime() - lastRelayNanos >= ReplicaTiming.TICK_NANOS) {
      lastRelayNanos = queryLoop.nanoTime();
      otherReplicas.send(
          redirect.leaderReplica(),
          new RelayedComplaint(identity.replica(), complaint.term(), complaint.excessNanos()));
    }
  }

  private void handleQuery(RiderRequest query, RequestContext context, Responder responder) {
    if (leaderQueries != null && leaderQueries.getAssessment().getObservations().isTickUrgent()) {
      transferToBetterReplica(leaderQueries);
    }
    if (!isValid(query)) {
      responder.reply(Refusal.UNAVAILABLE);
    } else if (leaderQueries == null) {
      responder.reply(redirect);
    } else if (query instanceof BookSeat booking
        && ledgerLimit.refusesBooking(replica.getDirectory().getLedger(), booking)) {
      // Callers would take UNAVAILABLE for a fault of this replica, and look for another leader.
      metrics.increment(Metric.SHED);
      responder.reply(Refusal.SHED);
    } else if (query instanceof BookSeat && controls.coalescesBookings()) {
      leaderQueries.submitQuery(
          query, context, reply -> responder.reply(attachSoldOutIds(query.key(), reply)));
    } else {
      leaderQueries.submitQuery(query, context, responder);
    }
  }

  private Message attachSoldOutIds(int key, Message reply) {
    if (reply instanceof BookingResult result
        && (result.status() == Status.SOLD_OUT || result.status() == Status.SEAT_TAKEN)) {
      List<Integer> idHashes = replica.getDirectory().getLedger().listSoldOutIdHashes(key);
      return idHashes.isEmpty() ? reply : new SoldOutConflict(result, idHashes);
    }
    return reply;
  }

  private void measureReplica(MeasureReplica request, RequestContext context, Responder responder) {
    if (!markGuard.hasMark()) {
      responder.reply(Refusal.UNAVAILABLE);
      return;
    }
    switch (request) {
      case NO_OPERATION -> responder.reply(new Measurement(0));
      case READ_SERVICE_TIME ->
          stage.submitOverhead(Operation.READ, context, new ServiceTimeProbe(responder));
      case BOOKING_SERVICE_TIME ->
          stage.submitOverhead(Operation.BOOKING, context, new ServiceTimeProbe(responder));
      case REPLICATION_LATENCY ->
          replicationLatency.measureLatency(nanos -> responder.reply(new Measurement(nanos)));
    }
  }

  private DirectoryConflict getConflict() {
    DirectoryConflict markConflict = markGuard.getConflict();
    return markConflict == DirectoryConflict.NONE ? replica.getConflict() : markConflict;
  }

  private ReplicaTiming getTiming() {
    return controls.timing();
  }

  /** Gateways validate requests; this keeps a faulty caller's request out of the log. */
  private boolean isValid(RiderRequest query) {
    Inventory inventory = identity.inventory();
    if (query.key() < 0
        || query.key() >= 2 * inventory.countKeys()
        || Placement.getShard(query.key(), topology) != identity.shard()) {
      return false;
    }
    return !(query instanceof BookSeat booking)
        || (booking.seat() >= BookSeat.ANY_SEAT
            && booking.seat() < inventory.seats()
            && booking.bookingId().length() <= BookingFormat.MAX_ID_LENGTH);
  }

  /** Learns of a successor without the replication loop, which a slow disk may be blocking. */
  private void applyAnnouncement(LeaderStatus announcement) {
    if (announcement.term() > term
        && otherReplicas.getReplicas().contains(announcement.leaderReplica())) {
      applyStatus(new ReplicaStatus(announcement.term(), announcement.leaderReplica(), null));
    }
  }

  /** Called on the replication loop, which owns the log. */
  private void forwardStatus(ReplicaStatus status) {
    long shardId = getDirectory().readShardId();
    queryLoop.execute(() -> markGuard.setStatus(status, shardId, getDirectory().getLedger()));
  }

  private void applyStatus(ReplicaStatus status) {
    if (status.term() < term) {
      return;
    }
    boolean isNewTerm = status.term() > term;
    term = status.term();
    redirect = new NotLeader(status.leaderReplica());
    if (leaderQueries != null) {
      closedQueries = leaderQueries;
      leaderQueries = null;
      closedQueries.close(redirect);
    }
    if (isNewTerm && closedQueries != null) {
      closedQueries.abandonBookings();
      closedQueries = null;
    }
    if (status.leader() != null) {
      beginLeadership(status.leader());
    }
  }

  private void beginLeadership(Leader leader) {
    LeaderAssessment assessment =
        new LeaderAssessment(otherReplicas, transferBackoff, queryLoop, replicationLatency);
    int leaderTerm = term;
    leaderQueries =
        new LeaderQueries(
            leader,
            queryLoop,
            replicationLoop,
            stage,
            () -> metrics.getValue(Metric.BACKLOG_NANOS),
            assessment,
            (asksAllFollowers, onConfirmed) ->
                termConfirmation.confirmTerm(leaderTerm, asksAllFollowers, onConfirmed),
            () -> controls);
    assessLeadership(leaderQueries);
    otherReplicas.broadcast(new LeaderStatus(identity.replica(), term, 0));
  }

  private void assessLeadership(LeaderQueries queries) {
    if (!queries.equals(leaderQueries)) {
      return;
    }
    queryLoop.schedule(ReplicaTiming.TICK_NANOS, () -> assessLeadership(queries));
    transferToBetterReplica(queries);
  }

  private void transferToBetterReplica(LeaderQueries queries) {
    if (controls.transfersLeadership()) {
      queries
          .getAssessment()
          .selectSuccessor(controls.riderTimeoutNanos())
          .ifPresent(this::transferLeadership);
    }
  }
}
