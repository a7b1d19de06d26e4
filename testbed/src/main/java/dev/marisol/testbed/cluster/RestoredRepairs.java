package dev.marisol.testbed.cluster;

import dev.marisol.node.process.NodeAddress;
import dev.marisol.node.process.PortLease;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.disk.Generations;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.repair.RepairFile;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.RepairSettings;
import dev.marisol.testbed.repair.ReplicaLocations;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The repairs that this host knew of when it last ran in its directory, and their hosts. */
public final class RestoredRepairs {
  private final RepairReport saved;
  private final ClusterLayout layout;
  private volatile RepairSettings settings;

  /** Null on one machine. */
  private volatile @Nullable HostList hosts;

  private RestoredRepairs(
      RepairSettings settings, RepairReport saved, ClusterLayout layout, @Nullable HostList hosts) {
    this.settings = settings;
    this.saved = saved;
    this.layout = layout;
    this.hosts = hosts;
  }

  /**
   * Reads {@code directory}, and brings {@code layout} and the replicas' directories up to date
   * with it. Blocks, and precedes the start of any process.
   */
  public static RestoredRepairs restoreRepairs(
      Path directory, Scenario scenario, ClusterLayout layout, @Nullable HostList hosts)
      throws IOException {
    Topology topology = scenario.topology();
    Duration delay = scenario.store().repairDelay();
    RepairSettings settings =
        hosts == null
            ? RepairSettings.createLocal(topology, delay)
            : hosts.createRepairSettings(topology, delay);
    RepairReport saved = RepairFile.readState(directory, settings);
    NodeDisks disks = new NodeDisks(directory);
    if (settings.countHosts() == 1) {
      saved = addLoggedGenerations(saved, topology, disks);
    }
    RestoredRepairs repairs = new RestoredRepairs(settings, saved, layout, hosts);
    for (Map.Entry<Integer, Integer> entry : saved.locations().generationsByNode().entrySet()) {
      int node = entry.getKey();
      int generation = entry.getValue();
      String name = topology.getNodeName(node);
      layout.moveNode(node, generation, repairs.findAddress(node, generation));
      if (layout.hostCount() == 1) {
        disks.renameGeneration(name, generation);
      }
    }
    return repairs;
  }

  /**
   * One machine has every log, so it needs no {@code repairs.json}, which a copy of {@code data/}
   * lacks and a crash can leave behind the logs.
   */
  private static RepairReport addLoggedGenerations(
      RepairReport saved, Topology topology, NodeDisks disks) throws IOException {
    ReplicaLocations locations = saved.locations();
    Map<Integer, Integer> learners = new TreeMap<>(saved.learnerGenerationsByNode());
    for (int shard = 0; shard < topology.storeShards(); shard++) {
      List<Integer> nodes = Target.parse("store-" + shard, topology).nodeIndexes();
      Generations logged =
          disks.readGenerations(nodes.stream().map(topology::getNodeName).toList());
      for (int node : nodes) {
        int generation = logged.getGeneration(topology.getReplica(node));
        if (ReplicaLocations.isRebuiltOnKnownHost(generation, 1)) {
          locations = locations.withGeneration(node, generation);
          learners.computeIfPresent(
              node, (unused, learner) -> learner > generation ? learner : null);
        }
      }
    }
    return new RepairReport(locations, false, learners, List.of());
  }

  /** Returns the coordinator of the further repairs of {@code cluster}. */
  public RepairCoordinator createCoordinator(
      ProcessGroup group, ProcessCluster cluster, PortLease ports) {
    RepairCoordinator coordinator =
        new RepairCoordinator(
            settings,
            saved,
            group.getLoop(),
            new ReplicaProcesses(group, cluster, this, ports),
            group.getRecorder().getLatestSamples());
    cluster.setGenerationListener(coordinator::adoptCommittedGenerations);
    return coordinator;
  }

  /**
   * Lets {@code coordinator} use the hosts that {@code newHosts} adds. Called on its event loop.
   */
  public void addHosts(HostList newHosts, RepairCoordinator coordinator) {
    hosts = newHosts;
    settings = newHosts.createRepairSettings(settings.topology(), settings.delay());
    coordinator.setSettings(settings);
  }

  /** Thread-safe. */
  RepairSettings getSettings() {
    return settings;
  }

  /** Thread-safe. */
  List<String> listAddedHosts() {
    HostList current = hosts;
    return current == null ? List.of() : current.listAddedEntries();
  }

  ClusterLayout getLayout() {
    return layout;
  }

  /** On one machine, the present ports of {@code node} serve any generation that runs alone. */
  NodeAddress findAddress(int node, int generation) {
    return hosts == null
        ? layout.addresses().get(node)
        : hosts.getRebuiltAddress(settings.topology(), node, generation);
  }
}
