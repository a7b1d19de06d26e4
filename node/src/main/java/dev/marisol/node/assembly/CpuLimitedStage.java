package dev.marisol.node.assembly;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.SaturationQueue;
import dev.marisol.controls.admission.StallBacklog;
import dev.marisol.peers.PeerPreset;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.DirectStage;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.QueuedStage;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The stage of a tier without a capacity. */
final class CpuLimitedStage implements ControlledStage {
  private final Tier tier;
  private final EventLoop loop;
  private final Metrics metrics;
  private final QueueDelayLimit limit;
  private final DirectStage directStage;
  private NodeStage stage;
  private LongSupplier backlogNanos = () -> 0;

  CpuLimitedStage(ChainSettings settings, Tier tier, EventLoop loop, Metrics metrics) {
    this.tier = tier;
    this.loop = loop;
    this.metrics = metrics;
    limit = NodeAssembly.createQueueDelayLimit(settings);
    directStage = new DirectStage(loop, DeadlinePolicy.PER_ATTEMPT, metrics);
    stage = directStage;
  }

  @Override
  public NodeStage getStage() {
    return stage;
  }

  @Override
  public long getBacklogNanos() {
    return backlogNanos.getAsLong();
  }

  @Override
  public void setControls(
      boolean hasAdmission, @Nullable PeerPreset peer, DeadlinePolicy deadlines) {
    directStage.setDeadlines(deadlines);
    if (hasAdmission && tier == Tier.GATEWAY) {
      var queue = new SaturationQueue(loop, loop::getLagNanos, loop::executeAfterPoll, limit);
      stage =
          new QueuedStage(
              directStage, queue, new StallBacklog(loop, loop::getLagNanos, limit), metrics);
      backlogNanos = queue::getQueueDelayNanos;
    } else {
      stage = directStage;
      backlogNanos = hasAdmission ? directStage::getBacklogNanos : () -> 0;
    }
    metrics.bind(Metric.BACKLOG_NANOS, backlogNanos);
  }
}
