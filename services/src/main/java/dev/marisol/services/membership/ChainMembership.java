package dev.marisol.services.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.List;

/**
 * One version of the nodes of the gateway, booking and cache tiers. A node or a load generator
 * adopts any version that is higher than its own.
 *
 * <p>No promise depends on nodes having the same version. Any node of a tier can serve any key, and
 * a cached entry is served only with a proof of its freshness from the store. An old version can
 * therefore cost a miss or a retry, and nothing else. A store shard is different, and agrees on its
 * replicas through its own log. See journal/membership.md.
 *
 * @param gateways their ranges divide the riders, and those of the other tiers divide the keys
 */
public record ChainMembership(
    long version, TierMembers gateways, TierMembers bookingNodes, TierMembers cacheNodes) {

  /** The tiers whose nodes can change. */
  public static final List<Tier> TIERS = List.of(Tier.GATEWAY, Tier.BOOKING, Tier.CACHE);

  /** The time that the callers on every host get to adopt a version, before a node relies on it. */
  public static final long ADOPTION_NANOS = MILLISECONDS.toNanos(500);

  /** Returns version 0, in which every key is where {@link Placement} puts it. */
  public static ChainMembership createInitial(Topology topology) {
    return new ChainMembership(
        0,
        createInitialTier(Tier.GATEWAY, topology),
        createInitialTier(Tier.BOOKING, topology),
        createInitialTier(Tier.CACHE, topology));
  }

  public TierMembers getTier(Tier tier) {
    return switch (tier) {
      case GATEWAY -> gateways;
      case BOOKING -> bookingNodes;
      case CACHE -> cacheNodes;
      case STORE -> throw new IllegalArgumentException("tier must be in " + TIERS + ", got STORE");
    };
  }

  /** Returns the next version, in which {@code tier} has {@code members}. */
  public ChainMembership replaceTier(Tier tier, TierMembers members) {
    return new ChainMembership(
        version + 1,
        tier == Tier.GATEWAY ? members : gateways,
        tier == Tier.BOOKING ? members : bookingNodes,
        tier == Tier.CACHE ? members : cacheNodes);
  }

  /** A topology of a user's service, or of a store alone, may have an empty tier. */
  private static TierMembers createInitialTier(Tier tier, Topology topology) {
    return TierMembers.of(
        HashRanges.fromStarts(
            Math.max(1, topology.countNodes(tier)),
            index -> index == 0 ? 0 : Placement.getFirstHash(tier, index, topology)));
  }
}
