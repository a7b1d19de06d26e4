package dev.marisol.services.settings;

/**
 * Node counts. Node indexes run through the tiers in order, and through the store shard by shard.
 */
public record Topology(
    int gateways,
    int bookingNodes,
    int cacheNodes,
    int storeShards,
    int replicas,
    CachePlacement cachePlacement) {
  public Topology(int gateways, int bookingNodes, int cacheNodes, int storeShards, int replicas) {
    this(gateways, bookingNodes, cacheNodes, storeShards, replicas, CachePlacement.INDEPENDENT);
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
      if (nodeIndex >= 0 && nodeIndex < getFirstIndex(tier) + countNodes(tier)) {
        return tier;
      }
    }
    throw new IllegalArgumentException(
        "nodeIndex must be in [0, " + countNodes() + "), got " + nodeIndex);
  }

  /** Returns a node's index within its tier. */
  public int getTierIndex(int nodeIndex) {
    return nodeIndex - getFirstIndex(getTier(nodeIndex));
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
}
