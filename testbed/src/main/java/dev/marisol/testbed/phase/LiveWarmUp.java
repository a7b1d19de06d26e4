package dev.marisol.testbed.phase;

import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.ClusterControl;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Brings a new live chain into the steady state in which a run starts. */
public final class LiveWarmUp {
  private LiveWarmUp() {}

  /**
   * Sends {@code steps} and preloads the caches. The gateways refuse real trains throughout, so no
   * client can book a seat that a preloaded entry would then show as free.
   */
  public static CompletableFuture<Void> prepareChain(
      RunContext context,
      ClusterControl cluster,
      Topology topology,
      IntPredicate hasNode,
      List<WarmUpStep> steps) {
    NodeBroadcast nodes = new NodeBroadcast(topology, cluster, hasNode);
    return new WarmUp(context, cluster, nodes, new QueueDrain(context, hasNode))
        .sendSteps(steps)
        .thenCompose(done -> nodes.setSlowdown(1))
        .thenCompose(done -> nodes.commandCachingNodes(cluster::preloadCache));
  }
}
