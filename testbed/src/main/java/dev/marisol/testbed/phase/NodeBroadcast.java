package dev.marisol.testbed.phase;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.ClusterControl;
import dev.marisol.testbed.fault.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Sends one command to many nodes while no fault is active. Killed nodes are skipped. */
record NodeBroadcast(Topology topology, ClusterControl cluster, IntPredicate isRunning) {
  /** Speeds the stages up while no figure is measured, so that queues empty quickly. */
  private static final double DRAIN_SLOWDOWN_FACTOR = 0.02;

  CompletableFuture<Void> setSlowdown(double factor) {
    NodeConditions conditions = NodeConditions.ofSlowdown(factor);
    return commandNodes(
        IntStream.range(0, topology.countSlots()),
        (node, onDone) -> cluster.setConditions(node, conditions, onDone));
  }

  CompletableFuture<Void> speedUpStages() {
    return setSlowdown(DRAIN_SLOWDOWN_FACTOR);
  }

  /**
   * Speeds every stage up, and makes gateways and booking nodes shed each further rider request
   * until their conditions are set again. Change feeds and health checks go on.
   */
  CompletableFuture<Void> shedRiderRequests() {
    NodeConditions fast = NodeConditions.ofSlowdown(DRAIN_SLOWDOWN_FACTOR);
    NodeConditions shedding = fast.combineWith(NodeConditions.ofThrottle(0));
    return commandNodes(
        IntStream.range(0, topology.countSlots()),
        (node, onDone) ->
            cluster.setConditions(
                node, node < topology.getFirstIndex(Tier.CACHE) ? shedding : fast, onDone));
  }

  /** Refuses what gateways and booking nodes have queued, and speeds every stage up. */
  CompletableFuture<Void> emptyQueues() {
    return speedUpStages()
        .thenCompose(done -> commandTier(Tier.GATEWAY, cluster::expireQueue))
        .thenCompose(done -> commandTier(Tier.BOOKING, cluster::expireQueue));
  }

  /** Refuses what gateways, booking nodes and replicas have queued. Their callers may retry. */
  CompletableFuture<Void> expireQueues() {
    return CompletableFuture.allOf(
        commandTier(Tier.GATEWAY, cluster::expireQueue),
        commandTier(Tier.BOOKING, cluster::expireQueue),
        commandTier(Tier.STORE, cluster::expireQueue));
  }

  CompletableFuture<Void> commandCachingNodes(BiConsumer<Integer, Runnable> command) {
    return commandNodes(IntStream.range(0, topology.getFirstIndex(Tier.STORE)), command);
  }

  CompletableFuture<Void> commandTier(Tier tier, BiConsumer<Integer, Runnable> command) {
    return commandNodes(topology.listSlots(tier).stream().mapToInt(Integer::intValue), command);
  }

  CompletableFuture<Void> commandNodes(IntStream nodes, BiConsumer<Integer, Runnable> command) {
    return Futures.runAll(
        nodes.filter(isRunning).boxed().toList(),
        node -> Futures.call(onDone -> command.accept(node, onDone)));
  }
}
