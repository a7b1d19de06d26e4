package dev.marisol.services.call;

import static dev.marisol.services.call.FilteredDestination.wrapDestination;

import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The controls on every call of one gateway or booking node, in the order in which a call passes
 * them.
 *
 * <p>The bound on store attempts is kept in one place: the {@link AmplificationFilter} of each
 * booking node. The budgets keep futile attempts far below that bound.
 */
public final class CallStacks {
  /** The futile retries and hedges that a layer above the store's callers may make per request. */
  public static final double FUTILE_RETRY_RATIO = 0.1;

  /**
   * A node that sheds this much more than its siblings is overloaded alone, so its sheds are
   * rerouted.
   */
  public static final double MIN_EXCESS_SHED_RATE = 0.15;

  public static final Duration CREDIT_LIFETIME = Duration.ofSeconds(2);

  /**
   * A booking node's own retries and hedges per request. A store with more spare capacity than this
   * drains its queue even if every query times out.
   */
  private static final double STORE_RETRY_RATIO = 0.05;

  private final EventLoop loop;
  private final ControlSet controls;
  private final DeadlinePolicy deadlines;
  private final Metrics metrics;
  private final EndpointFactory endpoints;
  private final RetryAccount account;
  private final boolean hasRetries;
  private final RetryFilter retries;
  private final TimeoutFilter timeout;
  private final @Nullable CallFilter retryCharge;
  private final @Nullable CallFilter amplification;
  private final @Nullable CallFilter cacheHedges;

  public CallStacks(
      ChainSettings settings,
      Tier tier,
      Environment environment,
      QueueDelayLimit limit,
      DeadlinePolicy deadlines,
      ConcurrencyPool pool,
      Metrics metrics) {
    this.loop = environment.loop();
    this.controls = settings.controls();
    this.deadlines = deadlines;
    this.metrics = metrics;
    boolean isGateway = tier == Tier.GATEWAY;
    ChainSettings.Calls calls = isGateway ? settings.gatewayCalls() : settings.bookingCalls();
    FailoverTimes failover =
        controls.has(Control.FAILOVER) ? new FailoverTimes(settings.riderTimeoutNanos()) : null;
    this.endpoints = new EndpointFactory(environment, limit, metrics, failover);
    RetryBudget callBudget = createBudget(isGateway ? FUTILE_RETRY_RATIO : STORE_RETRY_RATIO);
    RetryExecutor.Builder executor =
        RetryExecutor.builder(callBudget, loop)
            .maxRetries(calls.retries())
            .backoff(calls.backoff())
            .random(environment.random());
    if (failover != null) {
      executor.hedgeAfter(failover.getMinHedgeDelay(isGateway ? Tier.BOOKING : Tier.STORE));
    }
    boolean hasBudget = controls.has(Control.RETRY_BUDGET);
    if (isGateway) {
      executor.refundOnSuccess();
      this.retryCharge = null;
      this.amplification = null;
      this.account =
          new RetryAccount.Gateway(
              callBudget, createBudget(FUTILE_RETRY_RATIO), createBudget(FUTILE_RETRY_RATIO), loop);
      this.cacheHedges = null;
    } else {
      RetryBudget cacheBudget = createBudget(FUTILE_RETRY_RATIO);
      RetryBudget upstreamBudget = createBudget(STORE_RETRY_RATIO);
      AmplificationFilter bound = new AmplificationFilter(loop, metrics);
      this.account =
          new RetryAccount.BookingNode(List.of(callBudget, cacheBudget, upstreamBudget), bound);
      this.retryCharge = hasBudget ? new RetryChargeFilter(upstreamBudget, loop) : null;
      this.amplification = hasBudget ? bound : null;
      this.cacheHedges = failover == null ? null : createCacheHedges(cacheBudget, failover);
    }
    // A shared lookup must not wait for a slot, since the reads that wait for it hold the slots.
    ConcurrencyPool retryPool = controls.has(Control.COALESCING) ? ConcurrencyPool.UNBOUNDED : pool;
    this.retries =
        new RetryFilter(
            executor.build(),
            hasBudget ? RetryFilter.Scope.FAILURES : RetryFilter.Scope.FAILURES_AND_SHEDS,
            deadlines,
            retryPool,
            callBudget,
            loop,
            metrics);

    this.hasRetries = calls.retries() > 0;
    this.timeout = new TimeoutFilter(deadlines, calls.timeoutNanos(), loop);
  }

  /** Returns a handler whose original requests earn this node's retries. */
  public RequestHandler wrapHandler(RequestHandler handler) {
    return controls.has(Control.RETRY_BUDGET) ? account.wrapHandler(handler) : handler;
  }

  /**
   * Returns {@code handler} behind {@code stage}, whose sheds are entered in this node's budgets.
   */
  public RequestHandler wrapStage(ServiceStage stage, RequestHandler handler) {
    return controls.has(Control.RETRY_BUDGET)
        ? account.wrapStage(stage, handler)
        : new StagedHandler(stage, handler);
  }

  /** Notes a request that this node has shed or answered without calling the next tier. */
  public void recordUnforwardedRequest(RequestContext context) {
    account.recordUnforwardedRequest(context);
  }

  public Destination wrapBookingTier(Destination bookingTier) {
    return wrapDestination(bookingTier, retries, timeout);
  }

  public Destination wrapCache(Destination cache) {
    return wrapDestination(cache, cacheHedges, timeout);
  }

  public Destination wrapShard(ShardClient shard, AdmissionPolicy limiter) {
    FailoverTimes failover = endpoints.failover();
    CallFilter hedgeSuppression =
        failover == null
            ? null
            : new HedgeSuppressionFilter(
                shard, failover.getMinHedgeDelay(Tier.BOOKING).toNanos(), loop);
    return wrapDestination(
        shard,
        hedgeSuppression,
        retryCharge,
        retries,
        timeout,
        new LimiterFilter(limiter, loop),
        amplification);
  }

  /** Returns a shard for work that is not worth a second attempt. */
  public Destination wrapShardOnce(ShardClient shard, AdmissionPolicy limiter) {
    return wrapDestination(
        shard, retryCharge, timeout, new LimiterFilter(limiter, loop), amplification);
  }

  public boolean hasRetries() {
    return hasRetries;
  }

  public EndpointFactory getEndpoints() {
    return endpoints;
  }

  private CallFilter createCacheHedges(RetryBudget budget, FailoverTimes failover) {
    RetryExecutor executor =
        RetryExecutor.builder(budget, loop)
            .hedgeAfter(failover.getMinHedgeDelay(Tier.CACHE))
            .refundOnSuccess()
            .build();
    return new RetryFilter(
        executor,
        RetryFilter.Scope.HEDGES_ONLY,
        deadlines,
        ConcurrencyPool.UNBOUNDED,
        budget,
        loop,
        metrics);
  }

  private RetryBudget createBudget(double retryRatio) {
    RetryBudget budget = new RetryBudget(retryRatio, CREDIT_LIFETIME, loop);
    budget.setMode(controls.has(Control.RETRY_BUDGET) ? Mode.ENFORCE : Mode.OFF);
    metrics.addSource(Metric.RETRIES_DENIED, budget::getDeniedCount);
    return budget;
  }
}
