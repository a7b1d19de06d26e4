package dev.marisol.services.availability;

import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;

/** What the settings imply for the caches and popularity estimators of each tier. */
public record CacheLayout(ChainSettings settings, CacheControls controls) {
  /** All near caches together hold at most this share of the cache tier's entries. */
  static final double NEAR_SHARE = 0.25;

  /**
   * One gateway's edge cache holds at most this share of the keys that the cache tier can hold,
   * divided by the cell count. So routing by cell does not raise its hit ratio.
   */
  private static final double EDGE_SHARE = 0.1;

  /**
   * The same in front of a cache tier that evicts. That tier drops the keys whose reads it no
   * longer sees, so a larger edge cache would add to its capacity, and lower the store's load
   * before any fault. See journal/edge-cache.md.
   */
  private static final double EVICTING_EDGE_SHARE = 0.02;

  /** Keys that are not cached must be counted too, or none would ever be admitted. */
  private static final int COUNTED_KEYS_PER_ENTRY = 4;

  /** Returns the key count that a popularity estimator in a node of {@code tier} is sized for. */
  public int countTrackedKeys(Tier tier) {
    long keyCount =
        tier == Tier.GATEWAY
            ? COUNTED_KEYS_PER_ENTRY * (long) countEdgeEntries()
            : Math.min(settings.inventory().countKeys(), COUNTED_KEYS_PER_ENTRY * getTierCapacity())
                / settings.topology().countNodes(tier);
    return (int) Math.max(1, keyCount);
  }

  /**
   * Returns the size of one edge cache, or 0 without that control. Each event loop of a gateway has
   * its own, and they share the gateway's budget. The gateway of a cell uses only that cell's
   * fraction of the budget for distinct keys, which leaves the rest for its other loops' copies.
   */
  public int countEdgeEntries() {
    long keyCount = Math.min(settings.inventory().countKeys(), getTierCapacity());
    double share = mayEvict() ? EVICTING_EDGE_SHARE : EDGE_SHARE;
    return controls.hasEdgeCache()
        ? (int) (share * (double) keyCount)
            / Math.max(settings.gatewayStage().eventLoopCount(), settings.topology().cells())
        : 0;
  }

  /** Returns one booking node's share of the cache tier's capacity. */
  public int getCapacityPerBookingNode() {
    return (int)
        Math.max(
            1, Math.min(Integer.MAX_VALUE, getTierCapacity() / settings.topology().bookingNodes()));
  }

  /** Returns whether a cache node may fill up, allowing for an uneven hash. */
  public boolean mayEvict() {
    return settings.inventory().countKeys() > getTierCapacity() * 4 / 5;
  }

  public long getTierCapacity() {
    return (long) settings.cache().maxEntries() * settings.topology().cacheNodes();
  }
}
