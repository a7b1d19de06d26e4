package dev.marisol.services.booking;

import dev.marisol.controls.routing.OutlierDetector;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.Destination;
import dev.marisol.services.call.ShardClient;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.AdmissionPolicy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A booking node's clients of the cache and store tiers, addressed by key. */
final class Downstream {
  private final Topology topology;
  private final EventLoop loop;
  private final CallStacks calls;
  private final @Nullable OutlierDetector cacheOutliers;
  private final List<ShardClient> shards;
  private final List<Destination> retryingShards = new ArrayList<>();
  private final List<Destination> singleAttemptShards = new ArrayList<>();
  private final @Nullable CacheClient[] caches;

  Downstream(Topology topology, EventLoop loop, BookingControls controls) {
    this.topology = topology;
    this.loop = loop;
    this.calls = controls.calls();
    this.shards = ShardClient.createAll(topology, Tier.BOOKING, calls.getEndpoints());
    for (ShardClient shard : shards) {
      AdmissionPolicy limiter = controls.shardPolicy().apply(shard);
      retryingShards.add(calls.wrapShard(shard, limiter));
      singleAttemptShards.add(calls.wrapShardOnce(shard, limiter));
    }
    this.cacheOutliers =
        calls.getEndpoints().createOutlierDetector(topology.cacheNodes(), Tier.CACHE);
    this.caches = new CacheClient[topology.cacheNodes()];
  }

  void start() {
    shards.forEach(ShardClient::keepAlive);
  }

  /** Returns the shard of {@code key}, behind all its filters. */
  Destination getShard(int key) {
    return retryingShards.get(Placement.getShard(key, topology));
  }

  /** Returns the shard of {@code key}, for calls that make one attempt. */
  Destination getShardOnce(int key) {
    return singleAttemptShards.get(Placement.getShard(key, topology));
  }

  CacheClient getCache(int key) {
    int index = Placement.getCacheNode(key, topology);
    CacheClient cache = caches[index];
    if (cache == null) {
      cache =
          new CacheClient(
              loop,
              calls
                  .getEndpoints()
                  .createTierEndpoint(
                      topology.getFirstIndex(Tier.CACHE) + index, index, cacheOutliers, () -> {}),
              () -> cacheOutliers != null && cacheOutliers.isEjected(index),
              calls);
      caches[index] = cache;
      // An idle connection must not count as healthy throughout a partition.
      cache.getEndpoint().keepAlive();
    }
    return cache;
  }

  List<ShardClient> getShardClients() {
    return shards;
  }
}
