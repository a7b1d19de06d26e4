package dev.marisol.node.assembly;

import dev.marisol.peers.PeerPreset;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.DirectStage;
import dev.marisol.services.tier.NodeStage;
import org.jspecify.annotations.Nullable;

/** The stage of a tier without a capacity. Its only queue is that of {@link LoopAdmission}. */
record CpuLimitedStage(DirectStage stage) implements ControlledStage {
  @Override
  public NodeStage getStage() {
    return stage;
  }

  @Override
  public long getBacklogNanos() {
    return 0;
  }

  @Override
  public void setControls(
      boolean hasAdmission, @Nullable PeerPreset peer, DeadlinePolicy deadlines) {
    stage.setDeadlines(deadlines);
  }
}
