package dev.marisol.services.membership;

import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.List;

/** Maps keys to nodes under one {@link ChainMembership}. Immutable. */
public final class KeyRouter {
  private final Topology topology;
  private final ChainMembership membership;
  private final RangeTable bookingNodes;
  private final RangeTable cacheNodes;

  public KeyRouter(Topology topology, ChainMembership membership) {
    this.topology = topology;
    this.membership = membership;
    bookingNodes = new RangeTable(membership.bookingNodes().ranges());
    cacheNodes = new RangeTable(membership.cacheNodes().ranges());
  }

  /** Returns the router of a chain that has not been scaled. */
  public static KeyRouter createInitial(Topology topology) {
    return new KeyRouter(topology, ChainMembership.createInitial(topology));
  }

  public Topology getTopology() {
    return topology;
  }

  public ChainMembership getMembership() {
    return membership;
  }

  /** Returns the index within the booking tier of the node that {@code key} has affinity to. */
  public int getBookingNode(int key) {
    return bookingNodes.getOwner(Placement.getHash(key, topology));
  }

  /** Returns the index within the cache tier of the node that holds {@code key}. */
  public int getCacheNode(int key) {
    return cacheNodes.getOwner(Placement.getHash(key, topology));
  }

  /** Returns the node indexes of the nodes of {@code tier} that get traffic, in tier order. */
  public List<Integer> listServingNodes(Tier tier) {
    if (tier == Tier.STORE) {
      return topology.listSlots(tier);
    }
    return membership.getTier(tier).ranges().listOwners().stream()
        .map(tierIndex -> topology.getNodeIndex(tier, tierIndex))
        .toList();
  }

  /** Returns, for each cache node, the share of its keys that have affinity to one booking node. */
  public double[] computeSharedRanges(int bookingIndex) {
    double[] sharedSizes = new double[topology.countSlots(Tier.CACHE)];
    double[] sizes = new double[sharedSizes.length];
    for (HashRanges.Overlap overlap :
        membership.cacheNodes().ranges().listOverlaps(membership.bookingNodes().ranges())) {
      double size = (double) (overlap.end() - overlap.start());
      sizes[overlap.owner()] += size;
      sharedSizes[overlap.owner()] += overlap.otherOwner() == bookingIndex ? size : 0;
    }
    Arrays.setAll(sharedSizes, index -> sharedSizes[index] / Math.max(1, sizes[index]));
    return sharedSizes;
  }
}
