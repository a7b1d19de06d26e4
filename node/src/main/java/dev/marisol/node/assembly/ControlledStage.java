package dev.marisol.node.assembly;

import dev.marisol.peers.PeerPreset;
import dev.marisol.runtime.Environment;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.DirectStage;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import org.jspecify.annotations.Nullable;

/**
 * A node's stage under the current controls. Its queue, its workers and their measured service time
 * outlast a switch of controls.
 */
sealed interface ControlledStage permits WorkerLimitedStage, CpuLimitedStage {
  /** Creates a stage without controls. */
  static ControlledStage create(
      ChainSettings settings, Tier tier, Environment environment, Metrics metrics) {
    return settings.getStage(tier).capacity() > 0
        ? new WorkerLimitedStage(settings, tier, environment, metrics)
        : new CpuLimitedStage(
            new DirectStage(environment.loop(), DeadlinePolicy.PER_ATTEMPT, metrics));
  }

  NodeStage getStage();

  /** Returns the backlog that the node reports with each reply. */
  long getBacklogNanos();

  void setControls(boolean hasAdmission, @Nullable PeerPreset peer, DeadlinePolicy deadlines);
}
