package dev.marisol.node.assembly;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.peers.PeerPreset;
import dev.marisol.peers.PeerPresets;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.ScopedEnvironment;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.booking.BookingControls;
import dev.marisol.services.booking.BookingService;
import dev.marisol.services.cache.CacheService;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.EndpointFactory;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.call.RecentReplies;
import dev.marisol.services.gateway.GatewayService;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.StoreService;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.NodeStage;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.StaticPool;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one place that picks each policy's implementation, and builds a node from them. */
public final class NodeAssembly {

  private final ChainSettings settings;
  private final int nodeIndex;
  private final Tier tier;
  private final Environment environment;
  private final EventLoop loop;
  private final ControlSet controls;
  private final CacheLayout caches;
  private final @Nullable PeerPreset peer;
  private final QueueDelayLimit limit;
  private final DeadlinePolicy deadlines;
  private final Metrics metrics;
  private final StaticPool staticPool;
  private final RecentReplies replies;
  private final boolean hasStaticPool;
  private final ConcurrencyPool pool;

  /** The last three parameters outlast a switch of controls, unlike an assembly. */
  NodeAssembly(
      ChainSettings settings,
      int nodeIndex,
      Environment environment,
      Metrics metrics,
      StaticPool staticPool,
      RecentReplies replies) {
    this.replies = replies;
    this.metrics = metrics;
    this.staticPool = staticPool;
    this.settings = settings;
    this.nodeIndex = nodeIndex;
    this.tier = settings.topology().getTier(nodeIndex);
    this.environment = environment;
    this.loop = environment.loop();
    this.controls = settings.controls();
    this.caches = ServiceControls.createCacheLayout(settings);
    this.peer =
        controls.peer() == null
            ? null
            : PeerPresets.create(controls.peer(), settings, nodeIndex, loop);
    this.limit = createQueueDelayLimit(settings);
    this.deadlines =
        controls.has(Control.DEADLINES) ? DeadlinePolicy.END_TO_END : DeadlinePolicy.PER_ATTEMPT;
    this.hasStaticPool = !controls.has(Control.ADMISSION) && peer == null;
    this.pool = hasStaticPool ? staticPool.createServicePool() : ConcurrencyPool.createUnbounded();
  }

  /** Builds a node with one event loop, and starts it listening. Call it on that loop. */
  public static RunningNode startNode(
      ChainSettings settings, int nodeIndex, Environment environment) {
    RunningNode node =
        new LoopGroup(settings, nodeIndex, List.of(environment), LoopGroup.SIMULATED_SECRET)
            .startLoop(0);
    node.listen(node);
    return node;
  }

  /** Ends {@code scope} once the service has answered the requests that it holds. */
  void retireService(ScopedEnvironment scope) {
    pool.runWhenIdle(() -> loop.execute(scope::close));
  }

  void applyControls(ControlledStage stage) {
    staticPool.setEnabled(hasStaticPool);
    stage.setControls(controls.has(Control.ADMISSION), peer, deadlines);
  }

  /**
   * Returns null without {@code admission}. The queue may outlast a service, so it has the node's
   * loop.
   */
  @Nullable LoopAdmission createLoopAdmission(EventLoop nodeLoop, RequestHandler next) {
    return controls.has(Control.ADMISSION)
        ? new LoopAdmission(settings, tier, getBookingPriority(controls), nodeLoop, metrics, next)
        : null;
  }

  Service createService(NodeStage stage, GatewayService.LoopIdentity identity) {
    return switch (tier) {
      case GATEWAY ->
          new GatewayService(
              settings, nodeIndex, identity, environment, stage, createGatewayControls(stage));
      case BOOKING ->
          new BookingService(
              settings, nodeIndex, environment, stage, metrics, createBookingControls(stage));
      case CACHE -> new CacheService(caches, nodeIndex, environment, stage, metrics);
      case STORE ->
          new StoreService(
              settings,
              ServiceControls.createStoreControls(settings),
              nodeIndex,
              environment,
              stage,
              metrics);
    };
  }

  static Priority getBookingPriority(ControlSet controls) {
    return controls.has(Control.PRIORITY) ? Priority.CRITICAL : Priority.NORMAL;
  }

  static QueueDelayLimit createQueueDelayLimit(ChainSettings settings) {
    return new QueueDelayLimit(
        Duration.ofNanos(settings.riderTimeoutNanos()),
        ControlParameters.getSlowdownTolerance(settings.controlParameters()),
        QueueDelayLimit.DEFAULT.promptShedTime());
  }

  private GatewayService.Controls createGatewayControls(NodeStage stage) {
    return new GatewayService.Controls(
        createCallStacks(stage),
        caches,
        caches.controls().hasKeyAffinity()
            ? EndpointSelector.Balancing.AFFINITY
            : EndpointSelector.Balancing.ROUND_ROBIN,
        getBookingPriority(controls),
        pool);
  }

  private BookingControls createBookingControls(NodeStage stage) {
    return new BookingControls(
        createCallStacks(stage),
        caches,
        pool,
        limit,
        shard ->
            peer == null ? AdmissionPolicy.UNLIMITED : peer.createShardPolicy(shard.getShard()));
  }

  private CallStacks createCallStacks(NodeStage stage) {
    FailoverTimes failover =
        controls.has(Control.FAILOVER) ? new FailoverTimes(settings.riderTimeoutNanos()) : null;
    return new CallStacks(
        tier,
        tier == Tier.GATEWAY ? settings.gatewayCalls() : settings.bookingCalls(),
        new EndpointFactory(environment, limit, metrics, failover, replies),
        controls.has(Control.RETRY_BUDGET),
        controls.has(Control.DEADLINES) ? deadlines : DeadlinePolicy.createPerAttempt(stage),
        // A shared lookup must not wait for a slot, since the reads that wait for it hold the
        // slots.
        controls.has(Control.COALESCING) ? ConcurrencyPool.createUnbounded() : pool);
  }
}
