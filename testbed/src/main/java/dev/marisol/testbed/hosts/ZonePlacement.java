package dev.marisol.testbed.hosts;

import static java.util.Objects.requireNonNull;

import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns nodes to hosts one at a time. Each goes to the zone that holds the least of its data, and
 * then the fewest of its tier and cell, and there to the host with the fewest nodes of its tier.
 * Deterministic; for one use.
 */
final class ZonePlacement {
  private final Topology topology;
  private final KeyRouter router;
  private final List<String> zones;
  private final Map<Integer, Integer> hostsByNode = new TreeMap<>();
  private final int[] nodeCounts;

  /** {@code zones} has the zone of each host. */
  ZonePlacement(Topology topology, List<String> zones) {
    this.topology = topology;
    this.router = KeyRouter.createInitial(topology);
    this.zones = zones;
    nodeCounts = new int[zones.size()];
  }

  /** Returns the host of each node, by node index. */
  List<Integer> assignNodes() {
    // A node of the larger of these tiers shares keys with at most two of the smaller one's.
    List<Tier> cachingTiers =
        Stream.of(Tier.BOOKING, Tier.CACHE)
            .sorted(Comparator.comparing(topology::countNodes))
            .toList();
    Stream.concat(Stream.of(Tier.STORE, Tier.GATEWAY), cachingTiers.stream())
        .forEach(tier -> assignNodes(tier, 0, topology.countNodes(tier)));
    // Spares come last, so that they change the host of no other node.
    for (Tier tier : Tier.values()) {
      assignNodes(tier, topology.countNodes(tier), topology.countSlots(tier));
    }
    return List.copyOf(hostsByNode.values());
  }

  private void assignNodes(Tier tier, int firstIndex, int endIndex) {
    int[] tierCounts = new int[zones.size()];
    Map<String, Integer> tierCountsByZone = new HashMap<>();
    for (int index = 0; index < firstIndex; index++) {
      int host = requireNonNull(hostsByNode.get(topology.getNodeIndex(tier, index)));
      tierCounts[host]++;
      tierCountsByZone.merge(zones.get(host), 1, Integer::sum);
    }
    for (int index = firstIndex; index < endIndex; index++) {
      int node = topology.getNodeIndex(tier, index);
      double[] overlaps = new double[zones.size()];
      Map<String, Double> overlapsByZone = new HashMap<>();
      hostsByNode.forEach(
          (other, host) -> {
            double overlap = getOverlap(node, other);
            overlaps[host] += overlap;
            overlapsByZone.merge(zones.get(host), overlap, Double::sum);
          });
      Map<String, Integer> cellCountsByZone = new HashMap<>();
      Map<String, Double> laterOverlapsByZone = new HashMap<>();
      for (int neighbour : listCellNeighbours(tier, index)) {
        hostsByNode.forEach(
            (other, host) -> {
              if (other == neighbour) {
                cellCountsByZone.merge(zones.get(host), 1, Integer::sum);
              } else if (neighbour > node) {
                laterOverlapsByZone.merge(
                    zones.get(host), getOverlap(neighbour, other), Double::sum);
              }
            });
      }
      int rotation = tier == Tier.STORE ? topology.getShard(node) : 0;
      int host =
          findBestHost(
              List.of(
                  candidate -> tier == Tier.STORE ? overlaps[candidate] : 0,
                  candidate -> overlapsByZone.getOrDefault(zones.get(candidate), 0.0),
                  candidate -> cellCountsByZone.getOrDefault(zones.get(candidate), 0),
                  // The later nodes of the cell will avoid the zones that hold their data.
                  candidate -> 0 - laterOverlapsByZone.getOrDefault(zones.get(candidate), 0.0),
                  candidate -> tierCounts[candidate],
                  candidate -> tierCountsByZone.getOrDefault(zones.get(candidate), 0),
                  candidate -> isInExpectedZone(node, candidate) ? 0 : 1,
                  candidate -> nodeCounts[candidate],
                  candidate -> Math.floorMod(candidate - rotation, zones.size())));
      hostsByNode.put(node, host);
      nodeCounts[host]++;
      tierCounts[host]++;
      tierCountsByZone.merge(zones.get(host), 1, Integer::sum);
    }
  }

  /**
   * Returns the other nodes of {@code tier} in the first cell of the node at {@code index}, which
   * take its load after a failure. It is empty for a chain of one cell, in which the counts of the
   * whole tier say the same.
   */
  private List<Integer> listCellNeighbours(Tier tier, int index) {
    if (topology.cells() == 1 || tier == Tier.STORE || index >= topology.countNodes(tier)) {
      return List.of();
    }
    int cell = router.listCells(topology.getNodeIndex(tier, index)).first();
    return router.listCellNodes(tier, cell).stream()
        .filter(other -> other != index)
        .map(other -> topology.getNodeIndex(tier, other))
        .toList();
  }

  /** Riders take the zone of a gateway from its index; see {@link Cells#shareZone}. */
  private boolean isInExpectedZone(int node, int host) {
    if (topology.getTier(node) != Tier.GATEWAY) {
      return true;
    }
    int firstNode =
        topology.getNodeIndex(Tier.GATEWAY, topology.getTierIndex(node) % Cells.ZONE_COUNT);
    return zones.get(host).equals(zones.get(hostsByNode.getOrDefault(firstNode, host)));
  }

  /** Returns the host with the lowest {@code costs}, of which each breaks the ties of the last. */
  private int findBestHost(List<IntToDoubleFunction> costs) {
    Comparator<Integer> order =
        costs.stream()
            .map(cost -> Comparator.<Integer>comparingDouble(cost::applyAsDouble))
            .reduce(Comparator::thenComparing)
            .orElseThrow();
    return IntStream.range(0, zones.size()).boxed().min(order).orElseThrow();
  }

  /** Returns the share of keys of which both nodes hold a copy. */
  private double getOverlap(int node, int other) {
    int first = Math.min(node, other);
    int second = Math.max(node, other);
    if (topology.isSpare(second)) {
      return 0;
    }
    if (topology.getTier(first) == Tier.STORE) {
      return topology.getShard(first) == topology.getShard(second) ? 1 : 0;
    }
    return topology.getTier(first) == Tier.BOOKING && topology.getTier(second) == Tier.CACHE
        ? Placement.getSharedRange(
            topology.getTierIndex(second), topology.getTierIndex(first), topology)
        : 0;
  }
}
