package dev.marisol.testbed.phase;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.ClusterControl;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.load.WarmUpLoad;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends traffic to the shadow trains, and leaves the chain idle and at its normal speed. */
record WarmUp(RunContext context, ClusterControl cluster, NodeBroadcast nodes, QueueDrain drain) {
  /**
   * How long a pass waits for its open attempts once its arrivals have ended. The next pass then
   * starts beside them, so that a slow node or generator does not delay the other hosts.
   */
  private static final Duration OPEN_ATTEMPTS_TIMEOUT = Duration.ofMillis(200);

  CompletableFuture<Void> runSteps(List<WarmUpStep> steps) {
    return sendSteps(steps)
        .thenCompose(done -> enableShadowTrains(false))
        .thenCompose(done -> nodes.setSlowdown(1));
  }

  /** Leaves the gateways with the shadow trains enabled, and the nodes at the last step's speed. */
  CompletableFuture<Void> sendSteps(List<WarmUpStep> steps) {
    CompletableFuture<Void> sequence = enableShadowTrains(true);
    for (int index = 0; index < steps.size(); index++) {
      WarmUpStep step = steps.get(index);
      String key = "warm-up/" + index;
      boolean isLast = index == steps.size() - 1;
      sequence =
          sequence
              .thenCompose(done -> nodes.setSlowdown(step.slowdownFactor()))
              .thenCompose(done -> expireEntries(step))
              .thenCompose(done -> context.hosts().waitForHosts(key + "/start"))
              .thenCompose(done -> repeatStep(step, isLast, key, 0));
    }
    return sequence.thenCompose(done -> drain.waitUntilIdle("warm-up/drain"));
  }

  /**
   * Most misses of a run find an expired entry, but a warm-up is shorter than a TTL. Only a step
   * with a fast store and less than the full rate has room for the refills.
   */
  private CompletableFuture<Void> expireEntries(WarmUpStep step) {
    return step.slowdownFactor() < 1 && step.load().rateFactor() < 1
        ? nodes.commandCachingNodes(cluster::expireEntries)
        : Futures.getCompleted();
  }

  private CompletableFuture<Void> repeatStep(
      WarmUpStep step, boolean isLast, String key, int pass) {
    String passKey = key + "/" + pass;
    return runPass(step, isLast, passKey)
        .thenCompose(
            done ->
                context.hosts().agreeOnMaximum(passKey, step.needsRepeat().getAsBoolean() ? 1 : 0))
        .thenCompose(
            repeat ->
                repeat == 0 ? Futures.getCompleted() : repeatStep(step, isLast, key, pass + 1));
  }

  /**
   * A generator confirms each pass, and its confirmations are matched in order. The last step's
   * therefore arrives only once no attempt of any pass is open.
   */
  private CompletableFuture<?> runPass(WarmUpStep step, boolean isLast, String key) {
    CompletableFuture<Void> load =
        Futures.call(onDone -> context.load().warmUp(step.load(), onDone));
    if (isLast) {
      return load;
    }
    // A host without generators waits too, so that it judges its CPU over the whole pass.
    return Futures.sleep(context.loop(), step.load().durationNanos())
        .thenCompose(elapsed -> endOverload(step, key))
        .thenCompose(
            done ->
                CompletableFuture.anyOf(
                    load, Futures.sleep(context.loop(), OPEN_ATTEMPTS_TIMEOUT.toNanos())));
  }

  /** An overload must end with the arrivals, or the retries would sustain it. */
  private CompletableFuture<Void> endOverload(WarmUpStep step, String key) {
    if (step.load().riders() == WarmUpLoad.Riders.COLLAPSING) {
      // The requests in the sockets and the gateways' retries would fill the queues again.
      // A node applies its commands in order, so none waits for a saturated node's confirmation.
      return CompletableFuture.allOf(
              nodes.speedUpStages(),
              failRequests(Tier.GATEWAY),
              failRequests(Tier.BOOKING),
              nodes.expireQueues())
          .thenCompose(done -> drain.waitUntilIdle(key + "/drain", nodes::expireQueues));
    }
    return step.slowdownFactor() > 1 ? nodes.emptyQueues() : Futures.getCompleted();
  }

  /** Makes {@code tier} fail every new request until the next step begins. */
  private CompletableFuture<Void> failRequests(Tier tier) {
    return nodes.commandTier(
        tier, (node, onDone) -> cluster.setConditions(node, NodeConditions.ofErrors(1), onDone));
  }

  private CompletableFuture<Void> enableShadowTrains(boolean enabled) {
    return nodes.commandTier(
        Tier.GATEWAY, (node, onDone) -> cluster.setWarmUp(node, enabled, onDone));
  }
}
