package dev.marisol.services.settings;

import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * The node counts with which a chain starts. Node indexes run through the tiers in order, and
 * through the store shard by shard. The indexes of the {@link Spares} follow, again by tier.
 *
 * <p>A <em>slot</em> is a node index, whether or not a process runs there. It always has the same
 * tier and name.
 *
 * @param cells the number of {@link Cells}
 */
public record Topology(
    int gateways,
    int bookingNodes,
    int cacheNodes,
    int storeShards,
    int replicas,
    int cells,
    CachePlacement cachePlacement,
    Spares spares) {

  /** The slots in which each tier can start further nodes while the chain runs. */
  public record Spares(int gateways, int bookingNodes, int cacheNodes) {
    public static final Spares NONE = new Spares(0, 0, 0);

    int countSlots(Tier tier) {
      return switch (tier) {
        case GATEWAY -> gateways;
        case BOOKING -> bookingNodes;
        case CACHE -> cacheNodes;
        case STORE -> 0;
      };
    }
  }

  public Topology(
      int gateways,
      int bookingNodes,
      int cacheNodes,
      int storeShards,
      int replicas,
      CachePlacement cachePlacement) {
    this(
        gateways,
        bookingNodes,
        cacheNodes,
        storeShards,
        replicas,
        Cells.getDefaultCount(gateways, bookingNodes),
        cachePlacement,
        Spares.NONE);
  }

  public Topology(int gateways, int bookingNodes, int cacheNodes, int storeShards, int replicas) {
    this(
        gateways,
        bookingNodes,
        cacheNodes,
        storeShards,
        replicas,
        CachePlacement.getDefault(Cells.getDefaultCount(gateways, bookingNodes)));
  }

  /** Returns this topology with the spares that let each tier grow to {@code maxCountOfTier}. */
  public Topology withMaxCounts(ToIntFunction<Tier> maxCountOfTier) {
    ToIntFunction<Tier> spareCount =
        tier -> Math.max(0, maxCountOfTier.applyAsInt(tier) - countNodes(tier));
    return new Topology(
        gateways,
        bookingNodes,
        cacheNodes,
        storeShards,
        replicas,
        cells,
        cachePlacement,
        new Spares(
            spareCount.applyAsInt(Tier.GATEWAY),
            spareCount.applyAsInt(Tier.BOOKING),
            spareCount.applyAsInt(Tier.CACHE)));
  }

  /** Returns the number of node indexes, spares included. */
  public int countSlots() {
    return getFirstSpareIndex(Tier.STORE);
  }

  /** Returns the most nodes that {@code tier} can have. */
  public int countSlots(Tier tier) {
    return countNodes(tier) + spares.countSlots(tier);
  }

  /** Returns the node indexes of {@code tier}, spares included, in tier order. */
  public List<Integer> listSlots(Tier tier) {
    return IntStream.range(0, countSlots(tier))
        .mapToObj(index -> getNodeIndex(tier, index))
        .toList();
  }

  /** Returns the node index of the node at {@code tierIndex} within {@code tier}. */
  public int getNodeIndex(Tier tier, int tierIndex) {
    return tierIndex < countNodes(tier)
        ? getFirstIndex(tier) + tierIndex
        : getFirstSpareIndex(tier) + tierIndex - countNodes(tier);
  }

  /** Returns whether {@code nodeIndex} has no process when the chain starts. */
  public boolean isSpare(int nodeIndex) {
    return nodeIndex >= countNodes();
  }

  public int countNodes() {
    return getFirstIndex(Tier.STORE) + countNodes(Tier.STORE);
  }

  public int countNodes(Tier tier) {
    return switch (tier) {
      case GATEWAY -> gateways;
      case BOOKING -> bookingNodes;
      case CACHE -> cacheNodes;
      case STORE -> storeShards * replicas;
    };
  }

  public int getFirstIndex(Tier tier) {
    return switch (tier) {
      case GATEWAY -> 0;
      case BOOKING -> gateways;
      case CACHE -> gateways + bookingNodes;
      case STORE -> gateways + bookingNodes + cacheNodes;
    };
  }

  public int getStoreIndex(int shard, int replica) {
    return getFirstIndex(Tier.STORE) + shard * replicas + replica;
  }

  public Tier getTier(int nodeIndex) {
    for (Tier tier : Tier.values()) {
      int endIndex =
          isSpare(nodeIndex)
              ? getFirstSpareIndex(tier) + spares.countSlots(tier)
              : getFirstIndex(tier) + countNodes(tier);
      if (nodeIndex >= 0 && nodeIndex < endIndex) {
        return tier;
      }
    }
    throw new IllegalArgumentException(
        "nodeIndex must be in [0, " + countSlots() + "), got " + nodeIndex);
  }

  /** Returns a node's index within its tier. */
  public int getTierIndex(int nodeIndex) {
    Tier tier = getTier(nodeIndex);
    return isSpare(nodeIndex)
        ? countNodes(tier) + nodeIndex - getFirstSpareIndex(tier)
        : nodeIndex - getFirstIndex(tier);
  }

  public int getShard(int storeNodeIndex) {
    return getTierIndex(storeNodeIndex) / replicas;
  }

  public int getReplica(int storeNodeIndex) {
    return getTierIndex(storeNodeIndex) % replicas;
  }

  /** Returns a name such as {@code cache-3} or {@code store-1-2}. */
  public String getNodeName(int nodeIndex) {
    Tier tier = getTier(nodeIndex);
    return tier == Tier.STORE
        ? "store-" + getShard(nodeIndex) + "-" + getReplica(nodeIndex)
        : tier.getName() + "-" + getTierIndex(nodeIndex);
  }

  private int getFirstSpareIndex(Tier tier) {
    return countNodes()
        + switch (tier) {
          case GATEWAY -> 0;
          case BOOKING -> spares.gateways();
          case CACHE -> spares.gateways() + spares.bookingNodes();
          case STORE -> spares.gateways() + spares.bookingNodes() + spares.cacheNodes();
        };
  }
}
