package dev.marisol.services.settings;

import static dev.marisol.services.settings.Placement.HASH_COUNT;

import java.util.stream.IntStream;

/**
 * Divides a chain into cells, so that the peers of a node do not grow with the chain. A cell is the
 * hash range with which a run of consecutive booking nodes starts. Riders send a key to the
 * gateways of its cell, and every other node belongs to the cells that its own range overlaps.
 *
 * <p>Each node keeps an even share of the hashes whether or not the counts divide, so a gateway,
 * cache node or shard on a boundary serves two cells. The boundaries depend only on the topology,
 * and scaling does not move them. A cell is a preference: any node can still serve any key. See
 * journal/cells.md.
 */
public record Cells(Topology topology) {
  /** The number of zones that cells are designed for. */
  public static final int ZONE_COUNT = 3;

  /** The fewest gateways and booking nodes in a cell of the default count: two in each zone. */
  private static final int MIN_DEFAULT_SIZE = 2 * ZONE_COUNT;

  /**
   * Returns whether two gateways, named by their index within the tier, are in one zone when a
   * chain runs in {@link #ZONE_COUNT} equal zones.
   */
  public static boolean shareZone(int gateway, int otherGateway) {
    return gateway % ZONE_COUNT == otherGateway % ZONE_COUNT;
  }

  /** Returns the cell count of a topology that does not state one. */
  public static int getDefaultCount(int gatewayCount, int bookingNodeCount) {
    return Math.max(1, Math.min(gatewayCount, bookingNodeCount) / MIN_DEFAULT_SIZE);
  }

  public int getCount() {
    return topology.cells();
  }

  public int getCellOfKey(int key) {
    return getCount() == 1 ? 0 : getCellOfHash(Placement.getHash(key, topology));
  }

  public int getCellOfHash(long hash) {
    int bookingIndex = (int) ((hash * topology.bookingNodes()) >>> Integer.SIZE);
    return ((bookingIndex + 1) * getCount() - 1) / topology.bookingNodes();
  }

  /** Returns the index within its tier of the first booking node of {@code cell}. */
  public int getFirstBookingNode(int cell) {
    return cell * topology.bookingNodes() / getCount();
  }

  /** Returns the lowest hash of {@code cell}, or the end of the last cell for the cell count. */
  public long getFirstHash(int cell) {
    return Placement.getFirstHash(Tier.BOOKING, getFirstBookingNode(cell), topology);
  }

  /** Returns the cells that have any of the hashes from {@code start} up to {@code end}. */
  public IntStream listCells(long start, long end) {
    return IntStream.rangeClosed(getCellOfHash(start), getCellOfHash(end - 1));
  }

  /** Returns the cells that the node at {@code tierIndex} starts in. It must not be a spare. */
  public IntStream listInitialCells(Tier tier, int tierIndex) {
    return listCells(
        Placement.getFirstHash(tier, tierIndex, topology),
        tierIndex + 1 == topology.countNodes(tier)
            ? HASH_COUNT
            : Placement.getFirstHash(tier, tierIndex + 1, topology));
  }

  /** Returns the lowest shard that has keys of {@code cell}. */
  public int getFirstShard(int cell) {
    return topology.cachePlacement() == CachePlacement.INDEPENDENT
        ? 0
        : getShardOfHash(getFirstHash(cell));
  }

  /** Returns the index after the highest shard that has keys of {@code cell}. */
  public int getEndShard(int cell) {
    return topology.cachePlacement() == CachePlacement.INDEPENDENT
        ? topology.storeShards()
        : getShardOfHash(getFirstHash(cell + 1) - 1) + 1;
  }

  /** Returns the number of cells that have keys of {@code shard}. */
  public int countCellsOfShard(int shard) {
    return (int)
        IntStream.range(0, getCount())
            .filter(cell -> getFirstShard(cell) <= shard && shard < getEndShard(cell))
            .count();
  }

  private int getShardOfHash(long hash) {
    return (int) ((hash * topology.storeShards()) >>> Integer.SIZE);
  }
}
