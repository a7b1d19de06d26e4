package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Timer;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.CallFilter;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.HoldFilter;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.FailureDetector;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.HoldQueue;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage;
import dev.marisol.services.protocol.StoreMessage.FailedCall;
import dev.marisol.services.protocol.StoreMessage.LeaderComplaint;
import dev.marisol.services.protocol.StoreMessage.LeaderStatus;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.protocol.StoreMessage.ReadLeader;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the leader of one shard. The leader is found by asking the replicas, never by sending them
 * queries, so a failover adds no store attempts. With {@code failover}, a follower that answers
 * much better than its leader is told so, and the store decides whether to move the leadership.
 */
public final class ShardClient implements Destination {
  private static final long MIN_SEARCH_NANOS = MILLISECONDS.toNanos(15);

  private static final long MAX_SEARCH_NANOS = MILLISECONDS.toNanos(250);

  /** Bounds the searches of a whole tier to 5,000 a second for each replica. */
  private static final long SEARCH_NANOS_PER_CLIENT = MICROSECONDS.toNanos(200);

  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long KEEP_ALIVE_NANOS = FailureDetector.KEEP_ALIVE_INTERVAL.toNanos();

  /** How long calls are held when the age of an outage is unknown, as after a start or a pause. */
  private static final long DISCOVERY_NANOS = MILLISECONDS.toNanos(10);

  /** The same for a client that is first used by a call, and has no connection yet. */
  private static final long CONNECT_NANOS = MILLISECONDS.toNanos(40);

  private static final int SLOW_LEADER_FACTOR = 4;
  private static final long SLOW_LEADER_MARGIN_NANOS = MILLISECONDS.toNanos(30);

  private final EventLoop loop;
  private final int shard;
  private final Endpoint[] replicas;

  /** Each search renews these, whereas an endpoint's own estimate can outlast a delay. */
  private final long[] statusRoundTripNanos;

  /** The replicas whose last status, since {@link #leaderTerm} rose, had an earlier term. */
  private final BitSet earlierTermReplicas = new BitSet();

  private final boolean hasFailover;
  private final long holdNanos;
  private final long searchNanos;
  private final HoldFilter<Message, Message> hold;
  private final LeaderClient leaderClient = new LeaderClient();
  private int leaderReplica = StoreMessage.NO_LEADER;
  private int leaderTerm;
  private long confirmedNanos;
  private long discoveryEndNanos;
  private long firstSearchNanos;
  private long searchEndNanos;
  private boolean isSearching;
  private @Nullable Timer searchTimer;

  /** Whether a reply to the current search showed a leader that may soon be replaced. */
  private boolean isLeaderInDoubt;

  private @Nullable Timer keepAliveTimer;

  /** True while the client is not kept alive and has never searched. */
  private boolean isUnused = true;

  private ShardClient(int shard, Topology topology, Tier clientTier, EndpointFactory endpoints) {
    this.loop = endpoints.environment().loop();
    this.shard = shard;
    this.hold = new HoldFilter<>(new HoldQueue(this::getHealth, loop), ChainProtocol.INSTANCE);
    this.replicas = new Endpoint[topology.replicas()];
    Endpoint.Observer observer =
        new Endpoint.Observer() {
          @Override
          public void onUnhealthy() {
            searchIfLeaderless();
          }

          @Override
          public void onRoundTripMeasured(long roundTripNanos) {
            Endpoint leader = findLeader();
            if (leader != null
                && roundTripNanos == leader.getRoundTripNanos()
                && roundTripNanos > SLOW_LEADER_MARGIN_NANOS) {
              searchLeader();
            }
          }
        };
    Arrays.setAll(
        replicas,
        replica -> endpoints.createEndpoint(topology.getStoreIndex(shard, replica), observer));
    FailoverTimes failover = endpoints.failover();
    this.statusRoundTripNanos = new long[replicas.length];
    this.hasFailover = failover != null;
    this.holdNanos = failover == null ? Long.MAX_VALUE : failover.getHoldTime().toNanos();
    int clientCount =
        topology.countNodes(clientTier)
            * new Cells(topology).countCellsOfShard(shard)
            / topology.cells();
    this.searchNanos = Math.max(MIN_SEARCH_NANOS, SEARCH_NANOS_PER_CLIENT * clientCount);
    this.confirmedNanos = loop.nanoTime() - (hasFailover ? holdNanos : 0);
    this.firstSearchNanos = loop.nanoTime();
    this.searchEndNanos = firstSearchNanos;
    this.discoveryEndNanos = loop.nanoTime() + DISCOVERY_NANOS;
  }

  /** Returns one client for each shard, for a node of {@code clientTier}. */
  public static List<ShardClient> createAll(
      Topology topology, Tier clientTier, EndpointFactory endpoints) {
    return IntStream.range(0, topology.storeShards())
        .mapToObj(shard -> new ShardClient(shard, topology, clientTier, endpoints))
        .toList();
  }

  public int getShard() {
    return shard;
  }

  /** Starts from what {@code previous}, which this client replaces, knows of a healthy leader. */
  public void inheritLeader(ShardClient previous) {
    if (previous.findLeader() != null) {
      leaderReplica = previous.leaderReplica;
      leaderTerm = previous.leaderTerm;
      confirmedNanos = Math.max(confirmedNanos, previous.confirmedNanos);
    }
  }

  /** Returns the leader if it is known and healthy. */
  public @Nullable Endpoint findLeader() {
    return leaderReplica != StoreMessage.NO_LEADER
            && replicas[leaderReplica].getHealth() == Health.HEALTHY
        ? replicas[leaderReplica]
        : null;
  }

  /** Returns the connection to the leader, if it has answered within two keep-alive intervals. */
  public @Nullable Connection findLeaderConnection() {
    Endpoint leader = findLeader();
    return leader != null && loop.nanoTime() - confirmedNanos < 2 * KEEP_ALIVE_NANOS
        ? leader.client.findConnection()
        : null;
  }

  @Override
  public Health getHealth() {
    if (findLeader() != null) {
      return Health.HEALTHY;
    }
    long nowNanos = loop.nanoTime();
    return (isUnused || nowNanos - confirmedNanos < holdNanos || nowNanos < discoveryEndNanos)
            && !(leaderReplica == StoreMessage.NO_LEADER && reachesOnlyMinority())
        ? Health.SUSPECT
        : Health.DOWN;
  }

  /**
   * Confirms the leader regularly from now on, so that a loss is known before a request needs it.
   */
  public void keepAlive() {
    if (keepAliveTimer == null) {
      isUnused = false;
      confirmLeader();
    }
  }

  /** Undoes {@link #keepAlive}. */
  public void stopKeepAlive() {
    if (keepAliveTimer != null) {
      keepAliveTimer.cancel();
      keepAliveTimer = null;
    }
  }

  private void confirmLeader() {
    long idleNanos = loop.nanoTime() - confirmedNanos;
    if (findLeader() == null) {
      searchLeader();
    } else if (idleNanos >= KEEP_ALIVE_NANOS) {
      probeReplica(leaderReplica);
    }
    keepAliveTimer =
        loop.schedule(KEEP_ALIVE_NANOS - idleNanos % KEEP_ALIVE_NANOS, this::confirmLeader);
  }

  /** Asks every replica who leads, and repeats that until a healthy leader is known. */
  public void searchLeader() {
    if (isSearching) {
      return;
    }
    isSearching = true;
    if (isUnused) {
      isUnused = false;
      // A call for another cell's key waits while the connections open.
      discoveryEndNanos = loop.nanoTime() + CONNECT_NANOS;
    }
    isLeaderInDoubt = false;
    if (hasFailover
        && leaderReplica != StoreMessage.NO_LEADER
        && replicas[leaderReplica].getHealth() == Health.DOWN) {
      // When it returns it has probably been deposed, so it gets no query before it is confirmed.
      leaderReplica = StoreMessage.NO_LEADER;
    }
    for (int replica = 0; replica < replicas.length; replica++) {
      if (replicas[replica].getHealth() == Health.HEALTHY) {
        probeReplica(replica);
      }
    }
    long nowNanos = loop.nanoTime();
    if (nowNanos - searchEndNanos > KEEP_ALIVE_NANOS) {
      firstSearchNanos = nowNanos;
    }
    // Searches back off, since replicas that are out of CPU have to answer every one.
    long intervalNanos =
        Math.max(searchNanos, Math.min((nowNanos - firstSearchNanos) / 4, MAX_SEARCH_NANOS));
    searchEndNanos = nowNanos + intervalNanos;
    searchTimer =
        loop.schedule(
            intervalNanos,
            () -> {
              isSearching = false;
              if (isLeaderInDoubt || findLeader() == null) {
                searchLeader();
              }
            });
  }

  @Override
  public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
    holdCall(call, listener, leaderClient);
  }

  /**
   * Returns the filter that must precede {@link #getLeaderClient}: it holds calls until there is a
   * leader.
   */
  CallFilter<Message, Message> getHoldFilter() {
    return this::holdCall;
  }

  Client<Message, Message> getLeaderClient() {
    return leaderClient;
  }

  private void holdCall(
      Call<Message> call, ReplyListener<Message> listener, Client<Message, Message> next) {
    searchIfLeaderless();
    hold.filterCall(call, listener, next);
  }

  /** Returns the reply to pass on. */
  private Message recordReply(int replica, Call<Message> call, long sentNanos, Message reply) {
    if (reply instanceof NotLeader) {
      forgetLeader(replica, /* hasSteppedDown= */ true);
      return Refusal.UNAVAILABLE;
    }
    if (!(reply instanceof Refusal)) {
      recordConfirmation(loop.nanoTime() - sentNanos);
    } else if (reply != Refusal.SHED) {
      // A timeout may be the leader's queue, which a successor would have too.
      if (reply == Refusal.UNAVAILABLE && loop.nanoTime() - sentNanos < call.timeoutNanos() / 2) {
        reportFailure(replica);
      }
      searchLeader();
    }
    return reply;
  }

  private long getRoundTripNanos(int replica) {
    return Math.min(replicas[replica].getRoundTripNanos(), statusRoundTripNanos[replica]);
  }

  /** Returns whether this node reaches some replicas, but too few for an election. */
  private boolean reachesOnlyMinority() {
    int downCount = 0;
    for (Endpoint replica : replicas) {
      downCount += replica.getHealth() == Health.DOWN ? 1 : 0;
    }
    return hasFailover && downCount > replicas.length / 2 && downCount < replicas.length;
  }

  private void searchIfLeaderless() {
    if (findLeader() == null) {
      searchLeader();
    }
  }

  private void forgetLeader(int replica, boolean hasSteppedDown) {
    if (leaderReplica == replica) {
      leaderReplica = StoreMessage.NO_LEADER;
      if (hasSteppedDown) {
        resetSearchBackoff();
      }
      searchLeader();
      discoveryEndNanos = searchEndNanos + searchNanos + DISCOVERY_NANOS;
    }
  }

  /** A search that has backed off would find a successor late, and calls are held until then. */
  private void resetSearchBackoff() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - firstSearchNanos > 4 * searchNanos) {
      firstSearchNanos = nowNanos;
    }
    if (searchTimer != null && searchEndNanos - nowNanos > searchNanos) {
      searchTimer.cancel();
      isSearching = false;
    }
  }

  private void probeReplica(int replica) {
    long sentNanos = loop.nanoTime();
    replicas[replica].call(
        new ReadLeader(),
        RequestContext.DEFAULT,
        PROBE_TIMEOUT_NANOS + replicas[replica].getRoundTripNanos(),
        ReplyHandler.of(
            reply -> {
              if (reply instanceof LeaderStatus status
                  && status.leaderReplica() >= StoreMessage.NO_LEADER
                  && status.leaderReplica() < replicas.length) {
                applyStatus(replica, status, loop.nanoTime() - sentNanos);
              } else {
                forgetLeader(replica, /* hasSteppedDown= */ false);
              }
            },
            failure -> {
              if (replica == leaderReplica) {
                searchLeader();
              }
            }));
  }

  private void applyStatus(int replica, LeaderStatus status, long roundTripNanos) {
    statusRoundTripNanos[replica] = roundTripNanos;
    earlierTermReplicas.set(replica, status.term() < leaderTerm);
    if (earlierTermReplicas.cardinality() > replicas.length / 2) {
      // A majority had reached leaderTerm, so the shard was restored from a backup.
      leaderTerm = 0;
    }
    if (status.leaderReplica() != replica) {
      forgetLeader(replica, /* hasSteppedDown= */ true);
      if (hasFailover
          && status.leaderReplica() != StoreMessage.NO_LEADER
          && isMuchWorse(status.leaderReplica(), roundTripNanos)) {
        isLeaderInDoubt = true;
        replicas[replica].send(
            new LeaderComplaint(
                status.term(), getExcessNanos(status.leaderReplica(), roundTripNanos)));
      }
    } else if (status.readNanos() >= holdNanos && reachesOnlyMinority()) {
      // The leader is cut off with this node. It cannot tell that from slow links, and would keep
      // its calls until their refusals delayed those of new ones; see journal/zone-loss.md.
      forgetLeader(replica, /* hasSteppedDown= */ false);
      replicas[replica].abandonPendingCalls();
    } else if (status.term() >= leaderTerm) {
      setLeader(replica, status.term());
      // A leader whose round is overdue may have lost its quorum, which must not renew the hold
      // time.
      if (status.readNanos() < KEEP_ALIVE_NANOS) {
        recordConfirmation(roundTripNanos);
      } else if (hasFailover) {
        searchLeader();
        isLeaderInDoubt = true;
      }
    }
  }

  private void reportFailure(int replica) {
    if (hasFailover && replicas[replica].equals(findLeader())) {
      replicas[replica].send(new FailedCall(leaderTerm));
    }
  }

  private long getExcessNanos(int leader, long followerRoundTripNanos) {
    return replicas[leader].getHealth() == Health.HEALTHY
        ? getRoundTripNanos(leader) - followerRoundTripNanos
        : Long.MAX_VALUE;
  }

  private boolean isMuchWorse(int replica, long followerRoundTripNanos) {
    Endpoint leader = replicas[replica];
    return leader.getHealth() != Health.HEALTHY
        || getRoundTripNanos(replica)
            > SLOW_LEADER_FACTOR * followerRoundTripNanos + SLOW_LEADER_MARGIN_NANOS;
  }

  /** A reply that waited through a long pause of this node says nothing about the present. */
  private void recordConfirmation(long roundTripNanos) {
    if (roundTripNanos - KEEP_ALIVE_NANOS < holdNanos) {
      confirmedNanos = loop.nanoTime();
    }
  }

  private void setLeader(int replica, int term) {
    boolean isNewTerm = term > leaderTerm;
    leaderReplica = replica;
    leaderTerm = term;
    if (isNewTerm) {
      earlierTermReplicas.clear();
    }
    for (int other = 0; isNewTerm && hasFailover && other < replicas.length; other++) {
      if (other != replica) {
        replicas[other].warnPendingCalls();
      }
    }
  }

  private final class LeaderClient implements Client<Message, Message> {
    @Override
    public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
      int replica = leaderReplica;
      long sentNanos = loop.nanoTime();
      replicas[replica].sendCall(
          call,
          listener.interceptReply(
              reply -> listener.onReply(recordReply(replica, call, sentNanos, reply))));
    }

    @Override
    public Health getHealth() {
      return ShardClient.this.getHealth();
    }

    @Override
    public long getRoundTripNanos() {
      Endpoint leader = findLeader();
      return leader == null ? 0 : leader.getRoundTripNanos();
    }
  }
}
