package dev.marisol.services.settings;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Maps keys to nodes. The shard hash is part of the store's disk format. Cache and booking nodes
 * divide one hash range, so that a booking node's keys are on few cache nodes.
 */
public final class Placement {
  private static final long SHARD_SALT = 1L << 32;
  private static final long CACHE_SALT = 2L << 32;
  private static final long FALLBACK_SALT = 3L << 32;

  private Placement() {}

  public static int getShard(int key, Topology topology) {
    return hashToRange(SHARD_SALT + key, topology.storeShards());
  }

  /** Returns the index within the cache tier of the node that holds {@code key}. */
  public static int getCacheNode(int key, Topology topology) {
    return hashToRange(CACHE_SALT + key, topology.cacheNodes());
  }

  /** Returns the index within the booking tier of the node that {@code key} has affinity to. */
  public static int getBookingNode(int key, Topology topology) {
    return hashToRange(CACHE_SALT + key, topology.bookingNodes());
  }

  /** Returns the share of a cache node's keys that have affinity to one booking node. */
  public static double getSharedRange(int cacheIndex, int bookingIndex, Topology topology) {
    long cacheCount = topology.cacheNodes();
    long bookingCount = topology.bookingNodes();
    long overlap =
        Math.min((cacheIndex + 1) * bookingCount, (bookingIndex + 1) * cacheCount)
            - Math.max(cacheIndex * bookingCount, bookingIndex * cacheCount);
    return (double) Math.max(0, overlap) / (double) bookingCount;
  }

  /** Returns a third independent hash in {@code [0, bound)}, to spread a failed node's keys. */
  public static int getFallbackOffset(int key, int bound) {
    return hashToRange(FALLBACK_SALT + key, bound);
  }

  private static int hashToRange(long value, int bound) {
    return (int) (((HashCommon.murmurHash3(value) >>> 32) * bound) >>> 32);
  }
}
