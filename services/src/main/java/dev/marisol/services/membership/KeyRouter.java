package dev.marisol.services.membership;

import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Maps keys to nodes under one {@link ChainMembership}. Immutable. */
public final class KeyRouter {
  private final Topology topology;
  private final Cells cells;
  private final ChainMembership membership;
  private final RangeTable bookingNodes;
  private final RangeTable cacheNodes;

  public KeyRouter(Topology topology, ChainMembership membership) {
    this.topology = topology;
    this.cells = new Cells(topology);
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

  public Cells getCells() {
    return cells;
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

  /** Returns the indexes within {@code tier} of the nodes that get traffic of {@code cell}. */
  public SortedSet<Integer> listCellNodes(Tier tier, int cell) {
    return listOwners(membership.getTier(tier).ranges(), cell);
  }

  /** Returns {@link #listCellNodes}, and the nodes that will be among them in the next version. */
  public SortedSet<Integer> listCellMembers(Tier tier, int cell) {
    SortedSet<Integer> members = listCellNodes(tier, cell);
    members.addAll(listOwners(membership.getTier(tier).nextRanges(), cell));
    return members;
  }

  /**
   * Returns the cells of which a gateway, booking or cache node gets traffic, now or in the next
   * version. If the chain is one cell, a node is in it even while it gets no traffic.
   */
  public SortedSet<Integer> listCells(int nodeIndex) {
    if (cells.getCount() == 1) {
      return new TreeSet<>(List.of(0));
    }
    int tierIndex = topology.getTierIndex(nodeIndex);
    TierMembers members = membership.getTier(topology.getTier(nodeIndex));
    return Stream.of(members.ranges(), members.nextRanges())
        .flatMap(ranges -> ranges.ranges().stream())
        .filter(range -> range.owner() == tierIndex)
        .flatMap(range -> cells.listCells(range.start(), range.end()).boxed())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private SortedSet<Integer> listOwners(HashRanges ranges, int cell) {
    long start = cells.getFirstHash(cell);
    long end = cells.getFirstHash(cell + 1);
    return ranges.ranges().stream()
        .filter(range -> range.start() < end && range.end() > start)
        .map(HashRanges.Range::owner)
        .collect(Collectors.toCollection(TreeSet::new));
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
