package dev.marisol.testbed.repair;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Chooses the hosts of new replicas. A replica goes to a host without one of its shard, in the zone
 * with the fewest others of its shard, and there to the host with the fewest replicas.
 * Deterministic, so that hosts with the same reports agree without a message. For one round of
 * decisions.
 */
final class RepairPlanner {
  /** The next generation of {@code node} is to be built on {@code host}. */
  record Move(int node, int host) {}

  private final RepairSettings settings;
  private final Topology topology;
  private final ReplicaLocations locations;
  private final int[] replicaCounts;

  RepairPlanner(RepairSettings settings, ReplicaLocations locations) {
    this.settings = settings;
    this.topology = settings.topology();
    this.locations = locations;
    replicaCounts = new int[settings.countHosts()];
    for (int index = 0; index < topology.countNodes(Tier.STORE); index++) {
      replicaCounts[getHost(topology.getFirstIndex(Tier.STORE) + index)]++;
    }
  }

  /** Counts a learner on {@code host} in later choices. */
  void addLearner(int host) {
    replicaCounts[host]++;
  }

  /** Returns the best of {@code hosts} for {@code node}, unless none has room. */
  Optional<Move> planRebuild(int node, Collection<Integer> hosts) {
    return hosts.stream()
        .filter(host -> hasRoom(host, topology.getShard(node)))
        .min(
            Comparator.<Integer>comparingInt(host -> countZonePeers(node, host))
                .thenComparingInt(host -> replicaCounts[host])
                .thenComparingInt(host -> host))
        .map(host -> new Move(node, host));
  }

  /** Returns a move of a replica of {@code shard} from a retired host to one of {@code hosts}. */
  Optional<Move> planEvacuation(int shard, Collection<Integer> hosts) {
    return listRetiredNodes(shard).stream()
        .flatMap(node -> planRebuild(node, hosts).stream())
        .findFirst();
  }

  /** Returns whether {@code hosts} can take every replica of {@code shard} on a retired host. */
  boolean hasRoomForEvacuation(int shard, Collection<Integer> hosts) {
    return hosts.stream().filter(host -> hasRoom(host, shard)).count()
        >= listRetiredNodes(shard).size();
  }

  /** Returns the replicas of {@code shard} on retired hosts. */
  List<Integer> listRetiredNodes(int shard) {
    return listNodes(shard).stream().filter(node -> locations.isRetired(getHost(node))).toList();
  }

  /**
   * Returns the move to one of {@code hosts} that spreads {@code shard} best over the zones, if any
   * improves that. The replica that moved last goes first.
   */
  Optional<Move> planSpread(int shard, Collection<Integer> hosts) {
    return listNodes(shard).stream()
        .flatMap(node -> planRebuild(node, hosts).stream())
        .filter(move -> computeGain(move) > 0)
        .max(
            Comparator.comparingInt(this::computeGain)
                .thenComparingInt(move -> locations.getGeneration(move.node())));
  }

  private boolean hasRoom(int host, int shard) {
    return !locations.isRetired(host)
        && (settings.countHosts() == 1
            || listNodes(shard).stream().noneMatch(node -> getHost(node) == host));
  }

  private int computeGain(Move move) {
    return countZonePeers(move.node(), getHost(move.node()))
        - countZonePeers(move.node(), move.host());
  }

  /**
   * Returns how many other replicas of the shard of {@code node} are in the zone of {@code host}.
   */
  private int countZonePeers(int node, int host) {
    String zone = settings.zones().get(host);
    return (int)
        listNodes(topology.getShard(node)).stream()
            .filter(other -> other != node && settings.zones().get(getHost(other)).equals(zone))
            .count();
  }

  private List<Integer> listNodes(int shard) {
    return IntStream.range(0, topology.replicas())
        .mapToObj(replica -> topology.getStoreIndex(shard, replica))
        .toList();
  }

  private int getHost(int node) {
    return settings.getHost(node, locations);
  }
}
