package dev.marisol.node.assembly;

import dev.marisol.controls.Mode;
import dev.marisol.peers.PeerPreset;
import dev.marisol.runtime.Environment;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.ChainedAdmission;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.MeasuredAdmission;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.WorkerClock;
import dev.marisol.services.tier.WorkerStage;
import org.jspecify.annotations.Nullable;

/** The stage of a tier with a capacity. */
final class WorkerLimitedStage implements ControlledStage {
  /** Below the gateway, a read's wait counts twice: in its age, and in the rider's round trip. */
  private static final double INNER_STALENESS_SHARE = 0.5;

  /** The rest is left for the age of a cached entry. */
  private static final double GATEWAY_STALENESS_SHARE = 0.8;

  /** A cache node cannot see the store, which may still refuse a read that missed here. */
  private static final long MAX_CACHE_WAIT_NANOS = 60_000_000;

  private final Tier tier;
  private final MeasuredAdmission measured;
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
            settings.cache().maxStalenessNanos(),
            tier == Tier.GATEWAY ? GATEWAY_STALENESS_SHARE : INNER_STALENESS_SHARE,
            Math.min(
                settings.getStage(tier).queueTimeoutNanos(),
                tier == Tier.CACHE ? MAX_CACHE_WAIT_NANOS : Long.MAX_VALUE));
    metrics.bind(Metric.BACKLOG_NANOS, measured::getQueueDelayNanos);
    stage =
        new WorkerStage(
            settings.getStage(tier),
            environment.loop(),
            clock,
            environment.random(),
            measured,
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
        peer == null ? measured : new ChainedAdmission(peer.createStagePolicy(), measured),
        deadlines);
    // A shard always reports its backlog, which refill-pacing and deferred-expiry also read.
    reportsBacklog = hasAdmission || tier == Tier.STORE;
  }
}
