package dev.marisol.node.assembly;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.peers.ClientRateLimiter;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.ScopedEnvironment;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.availability.CacheHolder;
import dev.marisol.services.availability.PollBudget;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.booking.BookingService;
import dev.marisol.services.call.RecentReplies;
import dev.marisol.services.gateway.GatewayService;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.StatusMessage.LoadReport;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.Pong;
import dev.marisol.services.protocol.StatusMessage.ReadLoad;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.store.StoreService;
import dev.marisol.services.tier.LoadMeter;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.Service;
import dev.marisol.services.tier.StaticPool;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A started node, as its process or the simulation controls it. A gateway has one for each event
 * loop of its {@link LoopGroup}. Confined to that loop.
 */
public final class RunningNode implements RiderHandler {
  /** Of a store replica's CPU quota. Its replication loop uses the rest. */
  private static final double QUERY_LOOP_SHARE = 0.6;

  private final int nodeIndex;
  private final GatewayService.LoopIdentity identity;
  private final Tier tier;
  private final String secret;
  private final RequestHandler queueHandler = this::queueRequest;
  private final RequestHandler executionHandler = this::executeRequest;
  private final Environment environment;
  private final Metrics metrics = new Metrics();
  private final StaticPool staticPool;
  private final RecentReplies replies;
  private final ControlledStage stage;
  private final LoadMeter loadMeter;
  private final InjectedRefusals refusals;
  private final PollBudget pollBudget;
  private ChainSettings settings;
  private @Nullable KeyRouter router;
  private Service service;

  /** Null unless the service has no lasting state, so that a switch of controls replaces it. */
  private @Nullable Runnable retirementTask;

  private @Nullable LoopAdmission admission;

  /** Null until a request states its client, so that other chains do not pay for its tables. */
  private @Nullable ClientAdmission clients;

  /** A peer's limit per client. It is created and replaced together with {@link #clients}. */
  private @Nullable ClientRateLimiter clientLimiter;

  private NodeConditions conditions = NodeConditions.HEALTHY;

  RunningNode(
      ChainSettings settings,
      int nodeIndex,
      GatewayService.LoopIdentity identity,
      Environment environment,
      String secret) {
    this.secret = secret;
    this.identity = identity;
    this.settings = settings;
    this.nodeIndex = nodeIndex;
    this.environment = environment;
    tier = settings.topology().getTier(nodeIndex);
    ChainSettings.Stage loopShare = settings.getStage(tier).getLoopShare();
    staticPool = new StaticPool(loopShare, environment.loop(), metrics);
    replies = new RecentReplies(environment.loop(), settings.topology().countSlots());
    stage = ControlledStage.create(settings, tier, environment, metrics);
    if (stage instanceof CpuLimitedStage) {
      metrics.bind(Metric.BACKLOG_NANOS, this::getLoopBacklogNanos);
    }
    refusals = new InjectedRefusals(tier, environment.random(), metrics);
    pollBudget =
        new PollBudget(
            settings.topology(), settings.cache().maxStalenessNanos(), environment.loop());
    loadMeter = new LoadMeter(environment.loop(), metrics, loopShare.cpuQuota());
    loadMeter.start();
    startService();
  }

  /** Accepts calls on this loop's RPC port, and passes them to {@code frontEnd}. */
  public void listen(RequestHandler frontEnd) {
    new RpcServer(environment.loop(), frontEnd, this::getBacklogNanos)
        .listen(environment.transport());
  }

  @Override
  public void handle(Message message, RequestContext context, Responder responder) {
    admitClient(message, context, responder, queueHandler);
  }

  private void admitClient(
      Message message, RequestContext context, Responder responder, RequestHandler next) {
    if (clients == null && message instanceof ClientRequest) {
      clients = new ClientAdmission(settings, environment.loop(), metrics, secret);
      clientLimiter =
          settings.controls().peer() == null
              ? null
              : ClientRateLimiter.create(settings.controlParameters(), environment.loop())
                  .orElse(null);
    }
    if (clients == null) {
      next.handle(message, context, responder);
    } else if (clientLimiter != null
        && message instanceof ClientRequest request
        && !clientLimiter.tryAcquirePermit(request.clientId())) {
      LoopAdmission.countShed(metrics, /* isGateway= */ true);
      responder.reply(Refusal.SHED);
    } else {
      clients.handle(message, context, responder, next);
    }
  }

  private void queueRequest(Message request, RequestContext context, Responder responder) {
    if (tier == Tier.STORE && request instanceof RiderRequest) {
      // Every query counts toward the bound on amplification, whatever becomes of it.
      metrics.increment(Metric.STORE_ARRIVALS);
      metrics.add(Metric.STORE_FIRST_ARRIVALS, context.isRetry() ? 0 : 1);
    }
    if (admission == null) {
      executeRequest(request, context, responder);
    } else {
      admission.handle(request, context, responder);
    }
  }

  @Override
  public long getMaxAcceptWaitNanos() {
    return admission == null ? Long.MAX_VALUE : admission.getMaxAcceptWaitNanos();
  }

  @Override
  public long getMaxStalenessNanos() {
    return settings.cache().maxStalenessNanos();
  }

  @Override
  public void countShed() {
    LoopAdmission.countShed(metrics, /* isGateway= */ true);
  }

  @Override
  public void countInvalidRequest() {
    metrics.increment(Metric.RIDER_INVALID_REQUESTS);
  }

  @Override
  public boolean tryShedRead(long clientId, boolean isRetry) {
    return admission != null
        && (clients == null
            ? admission.tryShedRead(Priority.NORMAL, isRetry)
            : clients.tryShedRead(admission, clientId, isRetry));
  }

  @Override
  public void handleWithoutQueue(Message message, RequestContext context, Responder responder) {
    admitClient(message, context, responder, executionHandler);
  }

  private void executeRequest(Message request, RequestContext context, Responder responder) {
    if (admission != null && context.isRetry()) {
      admission.recordRetry();
    }
    Refusal refusal = refusals.drawRefusal(request, conditions);
    if (refusal != null) {
      responder.reply(refusal);
    } else if (request instanceof Ping) {
      responder.reply(new Pong(context.deadline().getElapsedNanos()));
    } else if (request instanceof ReadLoad) {
      responder.reply(loadMeter.getReport());
    } else if (request instanceof PollChanges) {
      service.handle(request, pollBudget.prioritizePoll(context), responder);
    } else {
      service.handle(request, context, responder);
    }
  }

  /**
   * Switches to the controls, timeouts, retries and TTL of {@code newSettings}. Queues stay, unless
   * the new controls replace the static pool. A gateway or booking node finishes the requests that
   * it holds with their old timeouts and retries.
   */
  public void setControls(ChainSettings newSettings) {
    if (newSettings.equals(settings)) {
      return;
    }
    if (!newSettings.controls().equals(settings.controls())) {
      clients = null;
    }
    settings = newSettings;
    if (retirementTask != null) {
      Service previousService = service;
      replies.recordSwitch();
      retirementTask.run();
      startService();
      if (service instanceof BookingService booking
          && previousService instanceof BookingService previousBooking) {
        booking.inheritLeaders(previousBooking);
      }
    } else {
      applyControls(createAssembly(environment));
      if (service instanceof StoreService store) {
        store.setControls(ServiceControls.createStoreControls(newSettings));
      }
    }
  }

  /** Adopts {@code membership} while serving, unless this node has that version or a later one. */
  public void setMembership(ChainMembership membership) {
    if (membership.version() > (router == null ? 0 : router.getMembership().version())) {
      router = new KeyRouter(settings.topology(), membership);
      service.setMembership(router);
    }
  }

  public Metrics getMetrics() {
    return metrics;
  }

  /**
   * Applies {@code newConditions}, except those of the links and the disk, which its runtime does.
   */
  public void setConditions(NodeConditions newConditions) {
    conditions = newConditions;
    stage.getStage().setSlowdown(conditions.slowdownFactor());
  }

  /** Refuses the requests that wait for the node's static pool, or for a worker of a replica. */
  public void expireQueue() {
    staticPool.expireQueue();
    if (tier == Tier.STORE) {
      stage.getStage().evictQueuedWork();
    }
  }

  /** Empties the node's caches, if it has any. */
  public void flushCache() {
    preloadCache(WarmState.EMPTY);
  }

  /** Replaces the contents of the node's caches, if it has any. */
  public void preloadCache(WarmState state) {
    if (service instanceof CacheHolder holder) {
      holder.resetCaches(state);
    }
  }

  /** See {@link CacheHolder#updateTable}. */
  public void updateTable(Consumer<AvailabilityTable> update) {
    if (service instanceof CacheHolder holder) {
      holder.updateTable(update);
    }
  }

  /** Forgets the share of a CPU that the loop has learned from its stalls. */
  public void restartPacing() {
    environment.loop().setPacing(false, 0);
    applyPacing();
  }

  /** Returns the service of a store replica. */
  public Optional<StoreService> findStore() {
    return service instanceof StoreService store ? Optional.of(store) : Optional.empty();
  }

  LoadReport getLoadReport() {
    return loadMeter.getReport();
  }

  private long getBacklogNanos() {
    return stage.getBacklogNanos() + getLoopBacklogNanos();
  }

  private long getLoopBacklogNanos() {
    return admission == null ? 0 : admission.getBacklogNanos();
  }

  private void applyControls(NodeAssembly assembly) {
    assembly.applyControls(stage);
    admission = assembly.createLoopAdmission(environment.loop(), executionHandler);
    applyPacing();
  }

  private void applyPacing() {
    double cpuQuota = settings.getStage(tier).getLoopShare().cpuQuota();
    environment
        .loop()
        .setPacing(admission != null, tier == Tier.STORE ? QUERY_LOOP_SHARE * cpuQuota : cpuQuota);
  }

  private void startService() {
    ScopedEnvironment scope =
        tier == Tier.GATEWAY || tier == Tier.BOOKING ? new ScopedEnvironment(environment) : null;
    NodeAssembly assembly = createAssembly(scope == null ? environment : scope.getEnvironment());
    applyControls(assembly);
    service = assembly.createService(stage.getStage(), identity);
    retirementTask = scope == null ? null : () -> assembly.retireService(scope);
    if (router != null) {
      service.setMembership(router);
    }
    service.start();
  }

  private NodeAssembly createAssembly(Environment serviceEnvironment) {
    return new NodeAssembly(settings, nodeIndex, serviceEnvironment, metrics, staticPool, replies);
  }
}
