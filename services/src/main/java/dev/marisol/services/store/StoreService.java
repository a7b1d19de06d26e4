package dev.marisol.services.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Inventory;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.ledger.BookingFormat;
import dev.marisol.services.store.replication.Replica;
import dev.marisol.services.store.replication.ReplicaStatus;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.ServiceStage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a store shard. It answers on the query loop, and runs Raft and all disk writes on
 * the replication loop, so that neither overload nor a sync delays the other.
 */
public final class StoreService implements Service {
  /** Log entries between snapshots. A snapshot writes only the bookings since the previous one. */
  private static final int SNAPSHOT_INTERVAL = 8192;

  private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

  private final Topology topology;
  private final ReplicaIdentity identity;
  private final EventLoop queryLoop;
  private final EventLoop replicationLoop;
  private final ServiceStage stage;
  private final Metrics metrics;
  private final Replica replica;
  private int term;
  private NotLeader redirect = new NotLeader(StoreMessage.NO_LEADER);
  private @Nullable LeaderQueries leaderQueries;

  /**
   * Loads the replica's data directory.
   *
   * @throws DataDirectoryException if the directory belongs to other settings or cannot be repaired
   * @throws UncheckedIOException if it cannot be read
   */
  public StoreService(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      ServiceStage stage,
      Metrics metrics) {
    this(settings, nodeIndex, environment, stage, metrics, SNAPSHOT_INTERVAL);
  }

  StoreService(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      ServiceStage stage,
      Metrics metrics,
      int snapshotInterval) {
    Environment.Replication replication = requireNonNull(environment.replication(), "replication");
    this.topology = settings.topology();
    if (!List.of(1, 3, 5).contains(topology.replicas())) {
      throw new IllegalArgumentException("replicas must be 1, 3 or 5, got " + topology.replicas());
    }
    this.identity = ReplicaIdentity.of(topology, settings.inventory(), nodeIndex);
    this.queryLoop = environment.loop();
    this.replicationLoop = replication.loop();
    this.stage = stage;
    this.metrics = metrics;
    try {
      this.replica =
          new Replica(
              identity,
              topology,
              replication,
              new SplittableRandom(environment.random().nextLong()),
              snapshotInterval,
              () -> TICK_NANOS,
              status -> queryLoop.execute(() -> applyStatus(status)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    metrics.bind(Metric.STORE_LEADER, () -> leaderQueries == null ? 0 : 1);
    metrics.bind(Metric.STORE_TERM, () -> term);
    metrics.bind(Metric.STORE_RECOVERING, () -> replica.isRecovered() ? 0 : 1);
    metrics.bind(Metric.STORE_AWAITED_REPLICAS, replica::getAwaitedReplicas);
    metrics.bind(Metric.STORE_BOOKINGS, () -> replica.getDirectory().getLedger().countBookings());
    metrics.bind(Metric.STORE_DISK_BYTES, () -> replica.getDirectory().countBytes());
  }

  @Override
  public void start() {
    replicationLoop.execute(replica::start);
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    if (request instanceof RiderRequest query) {
      handleQuery(query, context, responder);
    } else if (request instanceof ReadLeader) {
      responder.reply(new LeaderStatus(redirect.leaderReplica(), term));
    } else if (!(request instanceof PollChanges poll)) {
      responder.reply(Refusal.UNAVAILABLE);
    } else if (leaderQueries == null) {
      responder.reply(redirect);
    } else {
      leaderQueries.pollChanges(poll, responder);
    }
  }

  Replica getReplica() {
    return replica;
  }

  private void handleQuery(RiderRequest query, RequestContext context, Responder responder) {
    metrics.increment(Metric.STORE_ARRIVALS);
    if (!context.isRetry()) {
      metrics.increment(Metric.STORE_FIRST_ARRIVALS);
    }
    if (!isValid(query)) {
      responder.reply(Refusal.UNAVAILABLE);
    } else if (leaderQueries == null) {
      responder.reply(redirect);
    } else {
      leaderQueries.submitQuery(query, context, responder);
    }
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

  private void applyStatus(ReplicaStatus status) {
    LeaderQueries previousQueries = leaderQueries;
    leaderQueries = null;
    term = status.term();
    redirect = new NotLeader(status.leaderReplica());
    if (previousQueries != null) {
      previousQueries.close(redirect);
    }
    if (status.leader() != null) {
      leaderQueries = new LeaderQueries(status.leader(), queryLoop, replicationLoop, stage);
    }
  }
}
