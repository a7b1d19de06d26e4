package dev.marisol.node.assembly;

import dev.marisol.controls.Mode;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.SaturationQueue;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.peers.PeerPreset;
import dev.marisol.peers.PeerPresets;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.services.booking.BookingControls;
import dev.marisol.services.booking.BookingService;
import dev.marisol.services.cache.CacheService;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.gateway.GatewayService;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.StoreService;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ChainedAdmission;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.DirectStage;
import dev.marisol.services.tier.LoadMeter;
import dev.marisol.services.tier.MeasuredAdmission;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.QueuedStage;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.StaticPool;
import dev.marisol.services.tier.WorkerClock;
import dev.marisol.services.tier.WorkerStage;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The one place that picks each policy's implementation, and builds a node from them. */
public final class NodeAssembly {

  private final ChainSettings settings;
  private final int nodeIndex;
  private final Tier tier;
  private final Environment environment;
  private final EventLoop loop;
  private final ControlSet controls;
  private final @Nullable PeerPreset peer;
  private final QueueDelayLimit limit;
  private final DeadlinePolicy deadlines;
  private final Metrics metrics = new Metrics();
  private final ConcurrencyPool pool;

  private record MeasuredStage(NodeStage stage, LongSupplier backlogNanos) {}

  private NodeAssembly(ChainSettings settings, int nodeIndex, Environment environment) {
    this.settings = settings;
    this.nodeIndex = nodeIndex;
    this.tier = settings.topology().getTier(nodeIndex);
    this.environment = environment;
    this.loop = environment.loop();
    this.controls = settings.controls();
    this.peer =
        controls.peer() == null
            ? null
            : PeerPresets.create(controls.peer().getName(), settings, nodeIndex, loop);
    this.limit =
        new QueueDelayLimit(
            Duration.ofNanos(settings.riderTimeoutNanos()),
            ControlParameters.getSlowdownTolerance(settings.controlParameters()),
            QueueDelayLimit.DEFAULT.promptShedTime());
    this.deadlines =
        controls.has(Control.DEADLINES) ? DeadlinePolicy.END_TO_END : DeadlinePolicy.PER_ATTEMPT;
    this.pool =
        controls.has(Control.ADMISSION) || peer != null
            ? ConcurrencyPool.UNBOUNDED
            : new StaticPool(settings.getStage(tier), loop, metrics);
  }

  /** Builds a node and starts it listening. Call it on the node's event loop. */
  public static RunningNode startNode(
      ChainSettings settings, int nodeIndex, Environment environment) {
    return new NodeAssembly(settings, nodeIndex, environment).startNode();
  }

  private RunningNode startNode() {
    MeasuredStage measured = hasWorkers(tier) ? createWorkerStage() : createDirectStage();
    NodeStage stage = measured.stage();
    Service service =
        switch (tier) {
          case GATEWAY -> new GatewayService(settings, environment, stage, createGatewayControls());
          case BOOKING ->
              new BookingService(
                  settings, nodeIndex, environment, stage, metrics, createBookingControls());
          case CACHE -> new CacheService(settings, nodeIndex, environment, stage, metrics);
          case STORE -> new StoreService(settings, nodeIndex, environment, stage, metrics);
        };
    LoadMeter loadMeter = new LoadMeter(loop, metrics);
    RunningNode node =
        new RunningNode(
            service,
            stage,
            loadMeter,
            metrics,
            new InjectedRefusals(tier, environment.random(), metrics));
    loadMeter.start();
    service.start();
    new RpcServer(loop, node, measured.backlogNanos()).listen(environment.transport());
    return node;
  }

  private MeasuredStage createWorkerStage() {
    boolean hasAdmission = controls.has(Control.ADMISSION);
    WorkerClock clock = new WorkerClock(loop);
    MeasuredAdmission measured =
        new MeasuredAdmission(
            clock,
            limit,
            hasAdmission ? Mode.ENFORCE : Mode.OFF,
            settings.cache().maxStalenessNanos(),
            settings.getStage(tier).queueTimeoutNanos());
    metrics.bind(Metric.BACKLOG_NANOS, measured::getQueueDelayNanos);
    AdmissionPolicy admission =
        peer == null ? measured : new ChainedAdmission(peer.createStagePolicy(), measured);
    NodeStage stage =
        new WorkerStage(
            settings.getStage(tier),
            loop,
            clock,
            environment.random(),
            admission,
            deadlines,
            metrics);
    // A shard always reports its backlog, which refill-pacing and deferred-expiry also read.
    return new MeasuredStage(
        stage, hasAdmission || tier == Tier.STORE ? measured::getBacklogNanos : () -> 0);
  }

  private MeasuredStage createDirectStage() {
    DirectStage stage = new DirectStage(loop, deadlines, metrics);
    if (!controls.has(Control.ADMISSION)) {
      return new MeasuredStage(stage, () -> 0);
    }
    if (tier != Tier.GATEWAY) {
      metrics.bind(Metric.BACKLOG_NANOS, stage::getBacklogNanos);
      return new MeasuredStage(stage, stage::getBacklogNanos);
    }
    var queue = new SaturationQueue(loop, loop::getLagNanos, loop::executeAfterPoll, limit);
    metrics.bind(Metric.BACKLOG_NANOS, queue::getQueueDelayNanos);
    return new MeasuredStage(new QueuedStage(stage, queue, metrics), queue::getQueueDelayNanos);
  }

  private GatewayService.Controls createGatewayControls() {
    return new GatewayService.Controls(
        createCallStacks(),
        controls.has(Control.COALESCING)
            ? EndpointSelector.Balancing.AFFINITY
            : EndpointSelector.Balancing.ROUND_ROBIN,
        controls.has(Control.PRIORITY) ? Priority.CRITICAL : Priority.NORMAL,
        controls.has(Control.ADMISSION) && !hasWorkers(Tier.BOOKING),
        pool);
  }

  private boolean hasWorkers(Tier stageTier) {
    return settings.getStage(stageTier).capacity() > 0;
  }

  private BookingControls createBookingControls() {
    return new BookingControls(
        createCallStacks(),
        pool,
        limit,
        shard ->
            peer == null ? AdmissionPolicy.UNLIMITED : peer.createShardPolicy(shard.getShard()));
  }

  private CallStacks createCallStacks() {
    return new CallStacks(settings, tier, environment, limit, deadlines, pool, metrics);
  }
}
