package dev.marisol.services.availability;

import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import java.util.Map;

/** What the settings imply for the caches and popularity estimators of each tier. */
public record CacheLayout(ChainSettings settings, CacheControls controls) {
  /**
   * The share of the near cache that is in the gateways, where a hit saves a further hop. A share
   * of 1 saves a tenth of the loss in searched incidents. It is 0 by default, since each gateway
   * needs its own copy of a key, so that {@code cold-cache} loses up to 14 times as much. Raise it
   * if the booking tier is the bottleneck. See journal/near-cache.md.
   */
  public static final String GATEWAY_SHARE = "near_cache.gateway_share";

  /**
   * A parameter of 0.2.0. True stands for a {@link #GATEWAY_SHARE} of 0.25, unless one is given.
   */
  public static final String GATEWAY_FALLBACK = "failover.gateway_cache";

  /** All near caches together hold at most this share of the cache tier's entries. */
  static final double NEAR_SHARE = 0.25;

  /** Keys that are not cached must be counted too, or none would ever be admitted. */
  private static final int COUNTED_KEYS_PER_ENTRY = 4;

  /**
   * Returns the {@link #GATEWAY_SHARE} in {@code controlParameters}.
   *
   * @throws IllegalArgumentException naming the key and value
   */
  public static double parseGatewayShare(Map<String, String> controlParameters) {
    String fallback = controlParameters.getOrDefault(GATEWAY_FALLBACK, "false");
    if (!fallback.matches("true|false")) {
      throw new IllegalArgumentException(
          GATEWAY_FALLBACK + " must be true or false, got '" + fallback + "'");
    }
    String value =
        controlParameters.getOrDefault(GATEWAY_SHARE, fallback.equals("true") ? "0.25" : "0");
    if (!value.matches("0(\\.[0-9]{1,9})?|1(\\.0{1,9})?")) {
      throw new IllegalArgumentException(
          GATEWAY_SHARE + " must be a number in [0, 1], got '" + value + "'");
    }
    return Double.parseDouble(value);
  }

  /** Returns the key count that a popularity estimator in a node of {@code tier} is sized for. */
  public int countTrackedKeys(Tier tier) {
    long keyCount =
        tier == Tier.GATEWAY
            ? COUNTED_KEYS_PER_ENTRY * (long) countGatewayEntries()
            : Math.min(settings.inventory().countKeys(), COUNTED_KEYS_PER_ENTRY * getTierCapacity())
                / settings.topology().countNodes(tier);
    return (int) Math.max(1, keyCount);
  }

  /** Returns the size of each gateway's near cache. */
  public int countGatewayEntries() {
    double share = controls.hasNearCache() ? parseGatewayShare(settings.controlParameters()) : 0;
    long entryCount = Math.min(settings.inventory().countKeys(), getTierCapacity());
    return (int) (share * NEAR_SHARE * (double) entryCount / settings.topology().gateways());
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
