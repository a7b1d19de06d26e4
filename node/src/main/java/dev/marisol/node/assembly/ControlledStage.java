package dev.marisol.node.assembly;

import dev.marisol.controls.Mode;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.SaturationQueue;
import dev.marisol.peers.PeerPreset;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.ChainedAdmission;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.DirectStage;
import dev.marisol.services.tier.MeasuredAdmission;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.QueuedStage;
import dev.marisol.services.tier.WorkerClock;
import dev.marisol.services.tier.WorkerStage;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's stage under the current controls. Its queue, its workers and their measured service time
 * outlast a switch of controls.
 */
sealed interface ControlledStage {
  /** Creates a stage without controls. */
  static ControlledStage create(
      ChainSettings settings, Tier tier, Environment environment, Metrics metrics) {
    return settings.getStage(tier).capacity() > 0
        ? new WorkerLimited(settings, tier, environment, metrics)
        : new CpuLimited(settings, tier, environment.loop(), metrics);
  }

  /** Returns the stage. Only a gateway's is another object after a switch. */
  NodeStage getStage();

  /** Returns the backlog that the node reports with each reply. */
  long getBacklogNanos();

  void setControls(boolean hasAdmission, @Nullable PeerPreset peer, DeadlinePolicy deadlines);

  /** The stage of a tier with a capacity. */
  final class WorkerLimited implements ControlledStage {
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

    private WorkerLimited(
        ChainSettings settings, Tier tier, Environment environment, Metrics metrics) {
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

  /** The stage of a tier without a capacity. */
  final class CpuLimited implements ControlledStage {
    private final Tier tier;
    private final EventLoop loop;
    private final Metrics metrics;
    private final QueueDelayLimit limit;
    private final DirectStage directStage;
    private NodeStage stage;
    private LongSupplier backlogNanos = () -> 0;

    private CpuLimited(ChainSettings settings, Tier tier, EventLoop loop, Metrics metrics) {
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
        stage = new QueuedStage(directStage, queue, metrics);
        backlogNanos = queue::getQueueDelayNanos;
      } else {
        stage = directStage;
        backlogNanos = hasAdmission ? directStage::getBacklogNanos : () -> 0;
      }
      metrics.bind(Metric.BACKLOG_NANOS, backlogNanos);
    }
  }
}
