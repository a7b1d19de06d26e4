package dev.marisol.node.assembly;

import dev.marisol.controls.Mode;
import dev.marisol.peers.PeerPreset;
import dev.marisol.runtime.Environment;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ChainedAdmission;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.MeasuredAdmission;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.QueuedBookingLimit;
import dev.marisol.services.tier.WorkerClock;
import dev.marisol.services.tier.WorkerStage;
import org.jspecify.annotations.Nullable;

/** The stage of a tier with a capacity. */
final class WorkerLimitedStage implements ControlledStage {
  private final Tier tier;
  private final MeasuredAdmission measured;
  private final AdmissionPolicy admission;
  private final WorkerStage stage;
  private boolean reportsBacklog;

  WorkerLimitedStage(ChainSettings settings, Tier tier, Environment environment, Metrics metrics) {
    this.tier = tier;
    WorkerClock clock = new WorkerClock(environment.loop());
    measured =
        new MeasuredAdmission(
            clock,
            NodeAssembly.createQueueDelayLimit(settings),
            Mode.OFF,
            tier,
            settings.cache().maxStalenessNanos(),
            settings.getStage(tier).queueTimeoutNanos());
    metrics.bind(Metric.BACKLOG_NANOS, measured::getQueueDelayNanos);
    admission =
        tier == Tier.GATEWAY || tier == Tier.BOOKING
            ? new ChainedAdmission(new QueuedBookingLimit(clock, measured), measured)
            : measured;
    stage =
        new WorkerStage(
            settings.getStage(tier).getLoopShare(),
            environment.loop(),
            clock,
            environment.random(),
            admission,
            DeadlinePolicy.PER_ATTEMPT,
            metrics);
  }

  @Override
  public NodeStage getStage() {
    return stage;
  }

  @Override
  public long getBacklogNanos() {
    return reportsBacklog ? measured.getBacklogNanos() : 0;
  }

  @Override
  public void setControls(
      boolean hasAdmission, @Nullable PeerPreset peer, DeadlinePolicy deadlines) {
    measured.setMode(hasAdmission ? Mode.ENFORCE : Mode.OFF);
    stage.setPolicies(
        peer == null ? admission : new ChainedAdmission(peer.createStagePolicy(), admission),
        deadlines);
    // A shard always reports its backlog, which refill-pacing and deferred-expiry also read.
    reportsBacklog = hasAdmission || tier == Tier.STORE;
  }
}
