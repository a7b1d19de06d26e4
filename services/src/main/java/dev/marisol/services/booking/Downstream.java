package dev.marisol.services.booking;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.call.Destination;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.FailoverPolicy;
import dev.marisol.services.call.GuardedDestination;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A booking node's clients of the cache and store tiers, addressed by key. */
final class Downstream {
  private final Topology topology;
  private final EventLoop loop;
  private final FailoverPolicy failover;
  private final List<ShardClient> shards;
  private final List<Destination> guardedShards;
  private final @Nullable CacheClient[] caches;
  private final FallbackCache fallback;

  Downstream(Topology topology, EventLoop loop, BookingControls controls) {
    this.topology = topology;
    this.loop = loop;
    this.failover = controls.failover();
    this.shards = ShardClient.createAll(topology, Tier.BOOKING, loop, failover);
    this.guardedShards =
        shards.stream()
            .<Destination>map(
                shard -> new GuardedDestination(shard, controls.shardPolicy().apply(shard), loop))
            .toList();
    this.caches = new CacheClient[topology.cacheNodes()];
    this.fallback = controls.fallback().apply(shards);
  }

  void start() {
    shards.forEach(ShardClient::keepAlive);
  }

  /** Returns the shard of {@code key}, behind its client-side limiter. */
  Destination getShard(int key) {
    return guardedShards.get(Placement.getShard(key, topology));
  }

  /** Returns whether the shard of {@code key} has a healthy leader with no backlog. */
  boolean isShardUnloaded(int key) {
    Endpoint leader = shards.get(Placement.getShard(key, topology)).findLeader();
    return leader != null && !leader.hasBacklog();
  }

  CacheClient getCache(int key) {
    int index = Placement.getCacheNode(key, topology);
    CacheClient cache = caches[index];
    if (cache == null) {
      cache =
          new CacheClient(
              loop,
              failover.createEndpoint(
                  topology.getFirstIndex(Tier.CACHE) + index, /* hopCount= */ 1));
      caches[index] = cache;
      // An idle connection must not count as healthy throughout a partition.
      cache.getEndpoint().keepAlive();
    }
    return cache;
  }

  FallbackCache getFallback() {
    return fallback;
  }
}
