package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the leader of one shard. The leader is found by asking the replicas, never by sending them
 * queries, so a failover adds no store attempts.
 */
public final class ShardClient extends HoldingDestination {
  private static final long MIN_SEARCH_NANOS = MILLISECONDS.toNanos(15);

  /** Bounds the searches of a whole tier to 5,000 a second for each replica. */
  private static final long SEARCH_NANOS_PER_CLIENT = MICROSECONDS.toNanos(200);

  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** A leader sends a replication message and a reply. */
  private static final int HOP_COUNT = 2;

  private final int shard;
  private final Endpoint[] replicas;
  private final long holdNanos;
  private final long searchNanos;
  private int leaderReplica = StoreMessage.NO_LEADER;
  private int leaderTerm;
  private long confirmedNanos;
  private boolean isSearching;

  private ShardClient(
      int shard, Topology topology, Tier clientTier, EventLoop loop, FailoverPolicy failover) {
    super(loop);
    this.shard = shard;
    this.replicas = new Endpoint[topology.replicas()];
    Arrays.setAll(
        replicas,
        replica -> failover.createEndpoint(topology.getStoreIndex(shard, replica), HOP_COUNT));
    this.holdNanos = failover.getHoldNanos();
    this.searchNanos =
        Math.max(MIN_SEARCH_NANOS, SEARCH_NANOS_PER_CLIENT * topology.countNodes(clientTier));
    this.confirmedNanos = loop.nanoTime();
  }

  /** Returns one client for each shard, for a node of {@code clientTier}. */
  public static List<ShardClient> createAll(
      Topology topology, Tier clientTier, EventLoop loop, FailoverPolicy failover) {
    return IntStream.range(0, topology.storeShards())
        .mapToObj(shard -> new ShardClient(shard, topology, clientTier, loop, failover))
        .toList();
  }

  public int getShard() {
    return shard;
  }

  /** Returns the leader if it is known and healthy. */
  public @Nullable Endpoint findLeader() {
    return leaderReplica != StoreMessage.NO_LEADER
            && replicas[leaderReplica].getHealth() == Endpoint.Health.HEALTHY
        ? replicas[leaderReplica]
        : null;
  }

  @Override
  public boolean isReachable() {
    return findLeader() != null || loop.nanoTime() - confirmedNanos < holdNanos;
  }

  /**
   * Confirms the leader regularly from now on, so that a loss is known before a request needs it.
   */
  public void keepAlive() {
    long idleNanos = loop.nanoTime() - confirmedNanos;
    if (findLeader() == null) {
      searchLeader();
    } else if (idleNanos >= FailoverPolicy.KEEP_ALIVE_NANOS) {
      probeReplica(leaderReplica);
    }
    loop.schedule(
        FailoverPolicy.KEEP_ALIVE_NANOS - idleNanos % FailoverPolicy.KEEP_ALIVE_NANOS,
        this::keepAlive);
  }

  /** Asks every replica who leads, and repeats that until a healthy leader is known. */
  public void searchLeader() {
    if (isSearching) {
      return;
    }
    isSearching = true;
    for (int replica = 0; replica < replicas.length; replica++) {
      if (replicas[replica].getHealth() == Endpoint.Health.HEALTHY) {
        probeReplica(replica);
      }
    }
    loop.schedule(
        searchNanos,
        () -> {
          isSearching = false;
          if (findLeader() == null) {
            searchLeader();
          }
        });
  }

  @Override
  protected boolean trySend(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    Endpoint leader = findLeader();
    if (leader == null) {
      searchLeader();
      return false;
    }
    int replica = leaderReplica;
    leader.call(
        request,
        context,
        timeoutNanos,
        new ForwardingHandler(handler) {
          @Override
          public void onReply(Message reply) {
            if (reply instanceof NotLeader) {
              forgetLeader(replica);
            } else if (reply == Refusal.UNAVAILABLE || reply == Refusal.OUTCOME_UNKNOWN) {
              searchLeader();
            } else {
              confirmedNanos = loop.nanoTime();
            }
            super.onReply(reply);
          }

          @Override
          public void onFailure(CallFailure failure) {
            searchLeader();
            super.onFailure(failure);
          }
        });
    return true;
  }

  private void forgetLeader(int replica) {
    if (leaderReplica == replica) {
      leaderReplica = StoreMessage.NO_LEADER;
      searchLeader();
    }
  }

  private void probeReplica(int replica) {
    replicas[replica].call(
        new ReadLeader(),
        RequestContext.DEFAULT,
        PROBE_TIMEOUT_NANOS,
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            if (!(reply instanceof LeaderStatus status) || status.leaderReplica() != replica) {
              forgetLeader(replica);
            } else if (status.term() >= leaderTerm) {
              leaderReplica = replica;
              leaderTerm = status.term();
              confirmedNanos = loop.nanoTime();
            }
          }

          @Override
          public void onFailure(CallFailure failure) {
            if (replica == leaderReplica) {
              searchLeader();
            }
          }
        });
  }
}
