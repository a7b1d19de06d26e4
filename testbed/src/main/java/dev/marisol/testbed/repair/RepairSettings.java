package dev.marisol.testbed.repair;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What repairs depend on. While a chain runs, it changes only by further hosts.
 *
 * @param delay how long a replica must be silent, or null if none is ever rebuilt
 * @param zones by host. Without zones, each host is one
 * @param originalHosts by node index, the host of generation 0
 */
public record RepairSettings(
    Topology topology,
    @Nullable Duration delay,
    List<String> zones,
    List<Integer> originalHosts,
    int localHost) {
  /** The {@code store.repair_delay} of a chain on several hosts that sets none. */
  public static final Duration DEFAULT_DELAY = Duration.ofSeconds(60);

  public RepairSettings {
    zones = List.copyOf(zones);
    originalHosts = List.copyOf(originalHosts);
  }

  /** Returns the settings of one machine, which rebuilds a replica as another of its processes. */
  public static RepairSettings createLocal(Topology topology, @Nullable Duration delay) {
    return new RepairSettings(
        topology, delay, List.of("local"), Collections.nCopies(topology.countSlots(), 0), 0);
  }

  public int countHosts() {
    return zones.size();
  }

  /** Returns the replicas that {@code locations} puts on {@code host}. */
  public List<Integer> listReplicas(int host, ReplicaLocations locations) {
    int firstNode = topology.getFirstIndex(Tier.STORE);
    return IntStream.range(firstNode, firstNode + topology.countNodes(Tier.STORE))
        .filter(node -> getHost(node, locations) == host)
        .boxed()
        .toList();
  }

  /** Returns the host of {@code node} according to {@code locations}. */
  public int getHost(int node, ReplicaLocations locations) {
    return locations.getHost(node, originalHosts);
  }
}
