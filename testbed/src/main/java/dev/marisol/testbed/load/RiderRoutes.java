package dev.marisol.testbed.load;

import dev.marisol.runtime.rpc.Caller;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.membership.RangeTable;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The membership as one loop of a generator knows it. It stands for the weighted DNS records of
 * each {@linkplain Cells cell}, from which riders pick a gateway, and so says nothing about a
 * gateway's health. Gateways are named by their index within the tier. Confined to one loop.
 */
final class RiderRoutes {
  /** The gateways of its key's cell that a rider tries before any other: one in each zone. */
  private static final int MAX_TRIES_IN_CELL = Cells.ZONE_COUNT;

  /**
   * In a smaller cell, skipping a failed gateway's zone would leave its riders too few gateways.
   * Four tries cover nearly all of such a cell in any order.
   */
  private static final int MIN_ZONED_CELL_SIZE = 2 * Cells.ZONE_COUNT;

  private final Topology topology;
  private final Cells cells;

  /** For each gateway of the initial topology, and then for the end, the first hash. */
  private final long[] initialStarts;

  /** The same for each cell. */
  private final long[] cellStarts;

  private KeyRouter router;
  private RangeTable gateways;

  /** The gateways that get traffic, in ascending order. */
  private int[] servingGateways;

  /** By gateway, the result of a binary search for it in {@link #servingGateways}. */
  private int[] positions;

  /** By cell, the gateways that get its traffic, in ascending order. */
  private int[][] gatewaysByCell;

  RiderRoutes(Topology topology) {
    this.topology = topology;
    cells = new Cells(topology);
    initialStarts = new long[topology.gateways() + 1];
    Arrays.setAll(initialStarts, index -> Placement.getFirstHash(Tier.GATEWAY, index, topology));
    cellStarts = new long[cells.getCount() + 1];
    Arrays.setAll(cellStarts, cells::getFirstHash);
    applyMembership(ChainMembership.createInitial(topology));
  }

  /** Adopts {@code membership}, unless that version or a later one is known. */
  void setMembership(ChainMembership membership) {
    if (membership.version() > router.getMembership().version()) {
      applyMembership(membership);
    }
  }

  KeyRouter getRouter() {
    return router;
  }

  int countGateways() {
    return servingGateways.length;
  }

  /** Returns the number of tries in which a rider visits every gateway. */
  int countTriesOfAllGateways() {
    return servingGateways.length + (cells.getCount() == 1 ? 0 : MAX_TRIES_IN_CELL);
  }

  /**
   * Returns the gateway of an arrival. The gateway that it drew is a position among all riders,
   * which is scaled to the hash range of its key's cell.
   */
  int selectFirstGateway(Arrival arrival) {
    long start = initialStarts[arrival.gateway()];
    long size = initialStarts[arrival.gateway() + 1] - start;
    long fraction = HashCommon.mix(arrival.requestId()) >>> 33;
    long position = start + ((fraction * size) >>> 31);
    int cell = cells.getCellOfKey(arrival.key());
    long cellSize = cellStarts[cell + 1] - cellStarts[cell];
    return gateways.getOwner(cellStarts[cell] + ((position * cellSize) >>> Integer.SIZE));
  }

  /**
   * Returns the gateway that follows {@code gateway}, which was try number {@code tryCount}. A
   * rider visits a seeded gateway in each other zone of the cell, so the loss of a zone and of one
   * more machine costs it at most two tries. It then visits all gateways in turn, from one of an
   * adjacent cell if there is any. See journal/zone-loss.md.
   */
  int selectNextGateway(Arrival arrival, int gateway, int tryCount) {
    int[] cellGateways = gatewaysByCell[cells.getCellOfKey(arrival.key())];
    int count = cellGateways.length;
    int firstGateway = selectFirstGateway(arrival);
    long hash = HashCommon.murmurHash3(arrival.requestId());
    boolean isZoned = count >= MIN_ZONED_CELL_SIZE;
    if (isZoned && tryCount < MAX_TRIES_IN_CELL) {
      return selectInOtherZone(
          cellGateways,
          firstGateway,
          gateway,
          tryCount == 1 ? hash : HashCommon.mix(hash) >>> Integer.SIZE);
    }
    int current = Arrays.binarySearch(cellGateways, gateway);
    if (cells.getCount() > 1) {
      int maxTryCount = Math.min(MAX_TRIES_IN_CELL, count);
      if (current < 0 || tryCount > maxTryCount) {
        return servingGateways[
            (positions[findServingGateway(gateway)] + 1) % servingGateways.length];
      }
      if (tryCount == maxTryCount) {
        // The zone of the first try is the most likely to be lost.
        return selectAdjacentGateway(arrival, gateway, 0);
      }
    }
    if (count == 1 || current < 0) {
      return firstGateway;
    }
    int first = Arrays.binarySearch(cellGateways, firstGateway);
    int offset =
        current == first ? Math.floorMod(hash, count - 1) : Math.floorMod(current - first, count);
    int next = selectOther(cellGateways, first, offset);
    boolean isSecondTry =
        isZoned && next == selectInOtherZone(cellGateways, firstGateway, firstGateway, hash);
    return isSecondTry ? selectOther(cellGateways, first, offset + 1) : next;
  }

  /** Returns the gateway {@code offset + 1} after that at {@code firstIndex}, which it skips. */
  private static int selectOther(int[] candidates, int firstIndex, int offset) {
    return candidates[(firstIndex + 1 + offset % (candidates.length - 1)) % candidates.length];
  }

  /** Returns a candidate that shares its zone with neither of two gateways that were tried. */
  private static int selectInOtherZone(
      int[] candidates, int firstGateway, int lastGateway, long hash) {
    return selectPreferred(
        candidates,
        hash,
        candidate ->
            candidate == firstGateway || candidate == lastGateway
                ? 0
                : Cells.shareZone(candidate, firstGateway)
                        || Cells.shareZone(candidate, lastGateway)
                    ? 1
                    : 2);
  }

  /** Returns the one that {@code hash} selects of the candidates with the highest preference. */
  private static int selectPreferred(int[] candidates, long hash, IntUnaryOperator preference) {
    int maxPreference = Integer.MIN_VALUE;
    int preferredCount = 0;
    for (int candidate : candidates) {
      int value = preference.applyAsInt(candidate);
      if (value > maxPreference) {
        maxPreference = value;
        preferredCount = 0;
      }
      preferredCount += value == maxPreference ? 1 : 0;
    }
    int index = -1;
    for (int skipCount = Math.floorMod(hash, preferredCount); skipCount >= 0; ) {
      skipCount -= preference.applyAsInt(candidates[++index]) == maxPreference ? 1 : 0;
    }
    return candidates[index];
  }

  /**
   * Returns the gateway for the retry of an attempt that its gateway shed. One popular key can
   * overload all gateways of a cell, so that is {@code nextGateway} only if there is no other cell.
   * Otherwise it is in the same zone, which the rider has not tried. The two adjacent cells take
   * turns, by {@code earlierShedCount}.
   */
  int selectGatewayAfterShed(Arrival arrival, int nextGateway, int earlierShedCount) {
    return cells.getCount() == 1
        ? nextGateway
        : selectAdjacentGateway(arrival, nextGateway, earlierShedCount);
  }

  /** Returns a gateway of a cell that has keys of {@code shard}. {@code offset} selects which. */
  int selectGatewayOfShard(int shard, int offset) {
    int cell =
        cells.getCellOfHash((2L * shard + 1) * (Placement.HASH_COUNT / 2) / topology.storeShards());
    return cells.getCount() == 1
        ? offset % positions.length
        : gatewaysByCell[cell][offset % gatewaysByCell[cell].length];
  }

  /**
   * Returns a seeded gateway of the two cells beside that of the arrival's key, but not of that. If
   * possible, it is in the zone of {@code zoneGateway}. An odd {@code visitCount} selects the other
   * cell.
   */
  private int selectAdjacentGateway(Arrival arrival, int zoneGateway, int visitCount) {
    int cell = cells.getCellOfKey(arrival.key());
    long hash = HashCommon.murmurHash3(~arrival.requestId());
    int direction = (hash < 0 ? -1 : 1) * (visitCount % 2 == 0 ? 1 : -1);
    return selectPreferred(
        gatewaysByCell[Math.floorMod(cell + direction, cells.getCount())],
        hash + visitCount,
        candidate ->
            Arrays.binarySearch(gatewaysByCell[cell], candidate) >= 0
                ? 0
                : Cells.shareZone(candidate, zoneGateway) ? 2 : 1);
  }

  /** Returns {@code gateway} if it gets traffic, and otherwise one that does. */
  int findServingGateway(int gateway) {
    int position = positions[gateway];
    return position >= 0 ? gateway : servingGateways[(-position - 1) % servingGateways.length];
  }

  /** Returns {@code clients}, of which each calls another gateway while its own is no member. */
  List<Caller> redirectClients(List<? extends Caller> clients) {
    return IntStream.range(0, clients.size())
        .<Caller>mapToObj(
            gateway ->
                (request, context, timeoutNanos, handler) ->
                    clients
                        .get(findServingGateway(gateway))
                        .call(request, context, timeoutNanos, handler))
        .toList();
  }

  private void applyMembership(ChainMembership membership) {
    router = new KeyRouter(topology, membership);
    gateways = new RangeTable(membership.gateways().ranges());
    servingGateways =
        membership.gateways().ranges().listOwners().stream().mapToInt(index -> index).toArray();
    positions =
        IntStream.range(0, topology.countSlots(Tier.GATEWAY))
            .map(gateway -> Arrays.binarySearch(servingGateways, gateway))
            .toArray();
    gatewaysByCell = new int[cells.getCount()][];
    Arrays.setAll(
        gatewaysByCell,
        cell ->
            router.listCellNodes(Tier.GATEWAY, cell).stream().mapToInt(index -> index).toArray());
  }
}
