package dev.marisol.testbed.fault;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.Target;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Delays each fault of a schedule that damages disks until a majority of its shards' disks would
 * stay intact. The disks of a lost host count as damaged. Confined to the runner's event loop.
 */
public final class DiskGuard {
  private static final long POLL_INTERVAL_NANOS = 100_000_000L;

  private final Scenario scenario;
  private final EventLoop loop;
  private final HostGroup hosts;
  private final IntPredicate hasIntactDisk;
  private final List<CompletableFuture<Void>> startsByFault;

  /** Creates a guard for which {@code hasIntactDisk} is true only of this host's replicas. */
  public DiskGuard(Scenario scenario, EventLoop loop, HostGroup hosts, IntPredicate hasIntactDisk) {
    this.scenario = scenario;
    this.loop = loop;
    this.hosts = hosts;
    this.hasIntactDisk = hasIntactDisk;
    startsByFault =
        Stream.generate(CompletableFuture<Void>::new).limit(scenario.faults().size()).toList();
  }

  /**
   * Returns the replicas that are not intact, in each shard where they and {@code targets} are a
   * majority. A role counts as one more replica.
   */
  public static List<Integer> listBlockingReplicas(
      Topology topology, List<Target> targets, Set<Integer> intactReplicas) {
    Set<Integer> namedNodes =
        targets.stream()
            .filter(Target.Nodes.class::isInstance)
            .flatMap(target -> target.nodeIndexes().stream())
            .collect(Collectors.toSet());
    List<Integer> blockingReplicas = new ArrayList<>();
    for (int shard : listShards(topology, targets)) {
      List<Integer> others =
          streamReplicas(topology, shard).filter(node -> !namedNodes.contains(node)).toList();
      List<Integer> damaged =
          others.stream().filter(node -> !intactReplicas.contains(node)).toList();
      long roleCount =
          targets.stream()
              .filter(target -> target instanceof Target.Role role && role.shard() == shard)
              .count();
      if (others.size() - roleCount - damaged.size() <= topology.replicas() / 2) {
        blockingReplicas.addAll(damaged);
      }
    }
    return blockingReplicas;
  }

  /** Returns every replica of the shards of {@code targets}. */
  public static List<Integer> listShardReplicas(Topology topology, List<Target> targets) {
    return listShards(topology, targets).stream()
        .flatMap(shard -> streamReplicas(topology, shard))
        .toList();
  }

  /**
   * Completes when the fault at {@code faultIndex} may start. Those that damage one shard start in
   * the order of the schedule, so that no two count on each other's disks.
   */
  public CompletableFuture<Void> waitUntilSafe(int faultIndex) {
    List<Integer> shards = listDamagedShards(faultIndex);
    if (shards.isEmpty()) {
      return Futures.getCompleted();
    }
    List<Integer> earlierFaults =
        IntStream.range(0, faultIndex)
            .filter(index -> !Collections.disjoint(shards, listDamagedShards(index)))
            .boxed()
            .toList();
    return Futures.runAll(earlierFaults, startsByFault::get)
        .thenCompose(started -> pollDisks(faultIndex, 0));
  }

  /** Records that the fault at {@code faultIndex} has started, or that this host skips it. */
  public void recordStart(int faultIndex) {
    startsByFault.get(faultIndex).complete(null);
  }

  private CompletableFuture<Void> pollDisks(int faultIndex, int attempt) {
    Topology topology = scenario.topology();
    List<Target> targets = scenario.faults().get(faultIndex).targets();
    String keyPrefix = "fault/" + faultIndex + "/disks/" + attempt + "/";
    Set<Integer> intactReplicas = new HashSet<>();
    return Futures.runAll(
            listShardReplicas(topology, targets),
            node ->
                hosts
                    .agreeOnMaximum(keyPrefix + node, hasIntactDisk.test(node) ? 1 : 0)
                    .thenApply(value -> value == 1 && intactReplicas.add(node)))
        .thenCompose(
            agreed ->
                listBlockingReplicas(topology, targets, intactReplicas).isEmpty()
                    ? Futures.getCompleted()
                    : Futures.sleep(loop, POLL_INTERVAL_NANOS)
                        .thenCompose(elapsed -> pollDisks(faultIndex, attempt + 1)));
  }

  private List<Integer> listDamagedShards(int faultIndex) {
    Fault fault = scenario.faults().get(faultIndex);
    return fault.damagesDisk() ? listShards(scenario.topology(), fault.targets()) : List.of();
  }

  private static List<Integer> listShards(Topology topology, List<Target> targets) {
    return targets.stream()
        .flatMap(target -> target.nodeIndexes().stream())
        .map(topology::getShard)
        .distinct()
        .toList();
  }

  private static Stream<Integer> streamReplicas(Topology topology, int shard) {
    return IntStream.range(0, topology.replicas())
        .mapToObj(replica -> topology.getStoreIndex(shard, replica));
  }
}
