package dev.marisol.services.booking;

import dev.marisol.controls.routing.Health;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.Destination;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.AdmissionPolicy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A booking node's clients of the cache and store tiers, addressed by key. */
final class Downstream {
  private final Topology topology;
  private final int nodeIndex;
  private final CallStacks calls;
  private final List<ShardClient> shards;
  private final List<Destination> retryingShards = new ArrayList<>();
  private final List<Destination> singleAttemptShards = new ArrayList<>();
  private final @Nullable CacheClient[] caches;
  private final long closeDelayNanos;
  private KeyRouter router;

  Downstream(Topology topology, int nodeIndex, BookingControls controls) {
    this.topology = topology;
    this.nodeIndex = nodeIndex;
    this.calls = controls.calls();
    this.shards = ShardClient.createAll(topology, Tier.BOOKING, calls.getEndpoints());
    for (ShardClient shard : shards) {
      AdmissionPolicy limiter = controls.shardPolicy().apply(shard);
      retryingShards.add(calls.wrapShard(shard, limiter, /* isRetried= */ true));
      singleAttemptShards.add(calls.wrapShard(shard, limiter, /* isRetried= */ false));
    }
    this.caches = new CacheClient[topology.countSlots(Tier.CACHE)];
    this.closeDelayNanos = controls.caches().settings().riderTimeoutNanos();
    this.router = KeyRouter.createInitial(topology);
  }

  /** Monitors the shards of this node's cells. The others are found when a call needs them. */
  void start() {
    Cells cells = router.getCells();
    BitSet ownShards = new BitSet();
    router
        .listCells(nodeIndex)
        .forEach(cell -> ownShards.set(cells.getFirstShard(cell), cells.getEndShard(cell)));
    for (ShardClient shard : shards) {
      if (ownShards.get(shard.getShard())) {
        shard.keepAlive();
      } else {
        shard.stopKeepAlive();
      }
    }
  }

  /**
   * Routes keys by {@code newRouter}. It connects to the cache nodes that will get keys of the
   * booking node at {@code bookingIndex}, and closes the clients of those that have left once their
   * lookups have ended.
   */
  void setMembership(KeyRouter newRouter, int bookingIndex) {
    router = newRouter;
    start();
    ChainMembership membership = router.getMembership();
    Set<Integer> members = membership.cacheNodes().listMembers();
    for (int index = 0; index < caches.length; index++) {
      CacheClient cache = caches[index];
      if (cache != null && !members.contains(index)) {
        caches[index] = null;
        calls
            .getEndpoints()
            .environment()
            .loop()
            .schedule(closeDelayNanos, cache.getEndpoint()::close);
      } else if (cache != null) {
        updateKeepAlive(index, cache);
      }
    }
    membership
        .cacheNodes()
        .nextRanges()
        .listOverlaps(membership.bookingNodes().nextRanges())
        .stream()
        .filter(overlap -> overlap.otherOwner() == bookingIndex)
        .forEach(overlap -> connectCache(overlap.owner()));
  }

  /** Returns the index within the cache tier of the node that holds {@code key}. */
  int getCacheIndex(int key) {
    return router.getCacheNode(key);
  }

  /** Returns the shard of {@code key}, behind all its filters. */
  Destination getShard(int key) {
    return retryingShards.get(Placement.getShard(key, topology));
  }

  /** Returns the shard of {@code key}, for calls that make one attempt. */
  Destination getShardOnce(int key) {
    return singleAttemptShards.get(Placement.getShard(key, topology));
  }

  /**
   * Returns whether the cache node of {@code key} stays slow, and its shard has a healthy leader
   * that does not share that latency.
   */
  boolean prefersStore(int key) {
    CacheClient cache = caches[getCacheIndex(key)];
    if (cache == null || !cache.checkSlowForHoldTime()) {
      return false;
    }
    Endpoint leader = getShardClient(key).findLeader();
    return leader != null
        && (cache.getHealth() == Health.SUSPECT
            || cache.isSlowerThan(leader.getRoundTripNanos() + leader.getBacklogNanos()));
  }

  CacheClient getCache(int key) {
    return connectCache(getCacheIndex(key));
  }

  /** Returns the client of the node at {@code index} within the cache tier. */
  CacheClient connectCache(int index) {
    CacheClient cache = caches[index];
    if (cache == null) {
      cache = new CacheClient(topology.getNodeIndex(Tier.CACHE, index), calls);
      caches[index] = cache;
      updateKeepAlive(index, cache);
    }
    return cache;
  }

  /**
   * An idle connection must not count as healthy throughout a partition. One to another cell may,
   * since its pings would outlast the failover that opened it.
   */
  private void updateKeepAlive(int cacheIndex, CacheClient cache) {
    int cacheNode = topology.getNodeIndex(Tier.CACHE, cacheIndex);
    if (Collections.disjoint(router.listCells(nodeIndex), router.listCells(cacheNode))) {
      cache.getEndpoint().stopKeepAlive();
    } else {
      cache.getEndpoint().keepAlive();
    }
  }

  ShardClient getShardClient(int key) {
    return shards.get(Placement.getShard(key, topology));
  }

  List<ShardClient> getShardClients() {
    return shards;
  }
}
