package dev.marisol.services.availability;

import dev.marisol.controls.cache.Expiry;

/**
 * What the control set changes in the caches.
 *
 * @param coalescesLoads whether concurrent misses of a key share one query
 * @param pacesLoads whether loads are limited to what their shard can bear
 * @param ranksLoads whether the most popular keys are loaded first
 * @param hasNearCache whether booking nodes keep popular keys
 * @param hasEdgeCache whether gateways keep popular keys
 * @param hasFallback whether a booking node stands in for a cache node that has failed
 */
public record CacheControls(
    boolean coalescesLoads,
    boolean pacesLoads,
    boolean ranksLoads,
    boolean hasNearCache,
    boolean hasEdgeCache,
    boolean hasFallback,
    Expiry expiry) {

  /** Returns whether all reads of a key go to one booking node. */
  public boolean hasKeyAffinity() {
    return coalescesLoads || hasNearCache;
  }

  /** Returns whether booking nodes count the reads of each key. */
  public boolean countsReads() {
    return ranksLoads || hasNearCache;
  }

  public boolean variesTtls() {
    return pacesLoads || expiry == Expiry.STALE_WHILE_REVALIDATE;
  }
}
