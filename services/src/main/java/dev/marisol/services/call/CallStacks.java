package dev.marisol.services.call;

import static dev.marisol.services.call.FilteredDestination.wrapDestination;

import dev.marisol.controls.Mode;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;

/**
 * The controls on every call of one gateway or booking node, in the order in which a call passes
 * them.
 */
public final class CallStacks {
  /** The two ratios add up to 8%. Credit that is 2 s old lifts that to 9.6% of a 10 s window. */
  private static final double GATEWAY_RETRY_RATIO = 0.03;

  private static final double BOOKING_RETRY_RATIO = 0.05;
  private static final Duration CREDIT_LIFETIME = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Tier tier;
  private final EndpointFactory endpoints;
  private final RetryBudget budget;
  private final RetryFilter retries;
  private final TimeoutFilter timeout;

  public CallStacks(
      ChainSettings settings,
      Tier tier,
      Environment environment,
      QueueDelayLimit limit,
      DeadlinePolicy deadlines,
      ConcurrencyPool pool,
      Metrics metrics) {
    ControlSet controls = settings.controls();
    ChainSettings.Calls calls =
        tier == Tier.GATEWAY ? settings.gatewayCalls() : settings.bookingCalls();
    this.loop = environment.loop();
    this.tier = tier;
    this.endpoints =
        new EndpointFactory(
            environment,
            limit,
            metrics,
            controls.has(Control.FAILOVER)
                ? new FailoverTimes(settings.riderTimeoutNanos())
                : null);
    this.budget =
        new RetryBudget(
            tier == Tier.GATEWAY ? GATEWAY_RETRY_RATIO : BOOKING_RETRY_RATIO,
            CREDIT_LIFETIME,
            loop);
    budget.setMode(controls.has(Control.RETRY_BUDGET) ? Mode.ENFORCE : Mode.OFF);
    long initialDeniedCount = metrics.getValue(Metric.RETRIES_DENIED);
    metrics.bind(Metric.RETRIES_DENIED, () -> initialDeniedCount + budget.getDeniedCount());
    RetryExecutor.Builder executor =
        RetryExecutor.newBuilder(budget, loop)
            .maxRetries(calls.retries())
            .backoff(Backoff.fixed(Duration.ofNanos(calls.backoffNanos())))
            .random(environment.random());
    // A shared lookup must not wait for a slot, since the reads that wait for it hold the slots.
    ConcurrencyPool retryPool = controls.has(Control.COALESCING) ? ConcurrencyPool.UNBOUNDED : pool;
    this.retries =
        new RetryFilter(
            executor.build(),
            !controls.has(Control.RETRY_BUDGET),
            deadlines,
            retryPool,
            loop,
            metrics);
    this.timeout = new TimeoutFilter(deadlines, calls.timeoutNanos(), loop);
  }

  public Destination wrapBookingTier(Destination bookingTier) {
    return wrapDestination(bookingTier, retries, timeout);
  }

  public Destination wrapShard(ShardClient shard, AdmissionPolicy limiter) {
    return wrapDestination(shard, retries, timeout, new LimiterFilter(limiter, loop));
  }

  /** Returns a shard for work that is not worth a second attempt. */
  public Destination wrapShardOnce(ShardClient shard, AdmissionPolicy limiter) {
    return wrapDestination(shard, timeout, new LimiterFilter(limiter, loop));
  }

  public Destination wrapCache(Destination cache) {
    return wrapDestination(cache, timeout);
  }

  /** Returns a handler whose original requests earn this node's retries. */
  public RequestHandler wrapHandler(RequestHandler handler) {
    return budget.getMode() == Mode.OFF
        ? handler
        : (request, context, responder) -> {
          if (!context.isRetry()) {
            budget.recordRequest();
          } else if (tier == Tier.GATEWAY && !budget.tryAcquireRetry()) {
            responder.reply(Refusal.SHED);
            return;
          }
          handler.handle(request, context, responder);
        };
  }

  public EndpointFactory getEndpoints() {
    return endpoints;
  }

  /** Returns the timeout of an attempt sent now. */
  public long getTimeoutNanos(RequestContext context) {
    return timeout.getTimeoutNanos(context);
  }
}
