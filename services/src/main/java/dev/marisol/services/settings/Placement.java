package dev.marisol.services.settings;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Maps keys to shards, and to the nodes with which a chain starts. The shard hash is part of the
 * store's disk format. Cache and booking nodes divide one hash range, so that a booking node's keys
 * are on few cache nodes. Except with {@link CachePlacement#INDEPENDENT}, it is the shards' range.
 */
public final class Placement {
  /** The size of the hash range that the booking and cache nodes divide. */
  public static final long HASH_COUNT = 1L << 32;

  private static final long SHARD_SALT = 1L << 32;
  private static final long CACHE_SALT = 2L << 32;
  private static final long FALLBACK_SALT = 3L << 32;

  /**
   * The parts from {@code start} up to {@code end}, of {@code partCount} equal parts of the hash
   * range.
   */
  private record CacheRange(long start, long end, long partCount) {}

  private Placement() {}

  public static int getShard(int key, Topology topology) {
    return hashToRange(SHARD_SALT + key, topology.storeShards());
  }

  /** Returns the index within the cache tier of the node that holds {@code key}. */
  public static int getCacheNode(int key, Topology topology) {
    if (topology.cachePlacement() != CachePlacement.ALIGNED) {
      return (int) ((getHash(key, topology) * topology.cacheNodes()) >>> 32);
    }
    int shard = getShard(key, topology);
    int firstNode = getFirstAlignedNode(shard, topology);
    int nodeCount = Math.max(1, getFirstAlignedNode(shard + 1, topology) - firstNode);
    return firstNode
        + hashToRange(SHARD_SALT + key, topology.storeShards() * nodeCount) % nodeCount;
  }

  /** Returns the index within the booking tier of the node that {@code key} has affinity to. */
  public static int getBookingNode(int key, Topology topology) {
    return (int) ((getHash(key, topology) * topology.bookingNodes()) >>> 32);
  }

  /** Returns the position of {@code key} in the hash range of the booking and cache nodes. */
  public static long getHash(int key, Topology topology) {
    long salt = topology.cachePlacement() == CachePlacement.INDEPENDENT ? CACHE_SALT : SHARD_SALT;
    return HashCommon.murmurHash3(salt + key) >>> 32;
  }

  /** Returns the lowest hash of the node at {@code tierIndex}, in a tier other than the store. */
  public static long getFirstHash(Tier tier, int tierIndex, Topology topology) {
    CacheRange range =
        tier == Tier.CACHE
            ? getCacheRange(tierIndex, topology)
            : new CacheRange(tierIndex, tierIndex + 1L, topology.countNodes(tier));
    return -Math.floorDiv(-range.start() * HASH_COUNT, range.partCount());
  }

  /** Returns the share of a cache node's keys that have affinity to one booking node. */
  public static double getSharedRange(int cacheIndex, int bookingIndex, Topology topology) {
    CacheRange range = getCacheRange(cacheIndex, topology);
    long bookingCount = topology.bookingNodes();
    long overlap =
        Math.min(range.end() * bookingCount, (bookingIndex + 1L) * range.partCount())
            - Math.max(range.start() * bookingCount, bookingIndex * range.partCount());
    return (double) Math.max(0, overlap) / (double) ((range.end() - range.start()) * bookingCount);
  }

  private static CacheRange getCacheRange(int cacheIndex, Topology topology) {
    if (topology.cachePlacement() != CachePlacement.ALIGNED) {
      return new CacheRange(cacheIndex, cacheIndex + 1L, topology.cacheNodes());
    }
    int shardCount = topology.storeShards();
    int endShard = -Math.floorDiv(-(cacheIndex + 1) * shardCount, topology.cacheNodes());
    if (topology.cacheNodes() < shardCount) {
      int firstShard = -Math.floorDiv(-cacheIndex * shardCount, topology.cacheNodes());
      return new CacheRange(firstShard, endShard, shardCount);
    }
    int firstNode = getFirstAlignedNode(endShard - 1, topology);
    long nodeCount = (long) getFirstAlignedNode(endShard, topology) - firstNode;
    long start = (endShard - 1L) * nodeCount + cacheIndex - firstNode;
    return new CacheRange(start, start + 1, shardCount * nodeCount);
  }

  private static int getFirstAlignedNode(int shard, Topology topology) {
    return shard * topology.cacheNodes() / topology.storeShards();
  }

  /** Returns a third independent hash in {@code [0, bound)}, to spread a failed node's keys. */
  public static int getFallbackOffset(int key, int bound) {
    return hashToRange(FALLBACK_SALT + key, bound);
  }

  private static int hashToRange(long value, int bound) {
    return (int) (((HashCommon.murmurHash3(value) >>> 32) * bound) >>> 32);
  }
}
