package dev.marisol.testbed.phase;

import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.ClusterControl;
import dev.marisol.testbed.fault.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends traffic to the shadow trains, and leaves the chain idle and at its normal speed. */
record WarmUp(RunContext context, ClusterControl cluster, NodeBroadcast nodes, QueueDrain drain) {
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
      sequence = sequence.thenCompose(done -> repeatStep(step, key, 0));
    }
    return sequence.thenCompose(done -> drain.waitUntilIdle("warm-up/drain"));
  }

  private CompletableFuture<Void> repeatStep(WarmUpStep step, String key, int pass) {
    String passKey = key + "/" + pass;
    return nodes
        .setSlowdown(step.slowdownFactor())
        .thenCompose(done -> context.hosts().waitForHosts(passKey + "/start"))
        .thenCompose(done -> sendLoad(step))
        .thenCompose(done -> context.hosts().waitForHosts(passKey + "/end"))
        .thenCompose(
            done ->
                context.hosts().agreeOnMaximum(passKey, step.needsRepeat().getAsBoolean() ? 1 : 0))
        .thenCompose(
            repeat -> repeat == 0 ? Futures.getCompleted() : repeatStep(step, key, pass + 1));
  }

  private CompletableFuture<Void> sendLoad(WarmUpStep step) {
    long durationNanos = step.load().durationNanos();
    CompletableFuture<Void> load =
        Futures.call(onDone -> context.load().warmUp(step.load(), onDone));
    if (step.slowdownFactor() <= 1) {
      return load;
    }
    // An overload must end with the arrivals, or the retries would grow it into a collapse.
    return CompletableFuture.allOf(
        load,
        Futures.sleep(context.loop(), durationNanos).thenCompose(elapsed -> nodes.emptyQueues()));
  }

  private CompletableFuture<Void> enableShadowTrains(boolean enabled) {
    return nodes.commandTier(
        Tier.GATEWAY, (node, onDone) -> cluster.setWarmUp(node, enabled, onDone));
  }
}
