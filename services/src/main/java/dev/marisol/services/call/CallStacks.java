package dev.marisol.services.call;

import dev.marisol.controls.Mode;
import dev.marisol.controls.client.AmplificationFilter;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.CallFilter;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.ClientStack;
import dev.marisol.controls.client.DeadlineFilter;
import dev.marisol.controls.client.HoldFilter;
import dev.marisol.controls.client.RetryFilter;
import dev.marisol.controls.retry.AmplificationLimiter;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.routing.HoldQueue;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.tier.AdmissionPolicy;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClientStack} of each client in one gateway or booking node. Each node has one retry
 * budget, and a booking node's {@link AmplificationFilter} keeps the bound on store attempts.
 */
public final class CallStacks {
  /** The retries and hedges without an answer that a gateway may make per request. */
  private static final double GATEWAY_RETRY_RATIO = 0.1;

  /** A store with more spare capacity than this drains its queue even if every query times out. */
  private static final double STORE_RETRY_RATIO = 0.05;

  /** The promised 10%, less a margin for the queries that are in transit as a window begins. */
  public static final double AMPLIFICATION_RATIO = 0.09;

  public static final Duration AMPLIFICATION_WINDOW = Duration.ofSeconds(10);
  private static final Duration CREDIT_LIFETIME = Duration.ofSeconds(2);

  private final Environment environment;
  private final EventLoop loop;
  private final Metrics metrics;
  private final boolean hasBudget;
  private final EndpointFactory endpoints;
  private final ChainSettings.Calls calls;
  private final DeadlinePolicy deadlines;
  private final ConcurrencyPool retryPool;
  private final RetryBudget budget;
  private final CallFilter<Message, Message> timeout;
  private final CallFilter<Message, Message> retries;
  private final @Nullable AmplificationFilter<Message, Message> amplification;

  /**
   * Creates the stacks of a node of {@code tier}.
   *
   * @param retryPool the pool in which a retry waits for a slot
   */
  public CallStacks(
      Tier tier,
      ChainSettings.Calls calls,
      EndpointFactory endpoints,
      boolean hasBudget,
      DeadlinePolicy deadlines,
      ConcurrencyPool retryPool) {
    this.environment = endpoints.environment();
    this.loop = environment.loop();
    this.metrics = endpoints.metrics();
    this.hasBudget = hasBudget;
    this.endpoints = endpoints;
    this.calls = calls;
    this.deadlines = deadlines;
    this.retryPool = retryPool;
    this.timeout =
        deadlines == DeadlinePolicy.END_TO_END
            ? new DeadlineFilter<>(Duration.ofNanos(calls.timeoutNanos()))
            : (call, listener, next) -> {
              if (deadlines.isExpired(call.context(), loop.nanoTime())) {
                loop.execute(() -> listener.onReply(Refusal.SHED));
              } else {
                next.sendCall(
                    call.withTimeout(Math.min(call.timeoutNanos(), calls.timeoutNanos())),
                    listener);
              }
            };
    boolean isGateway = tier == Tier.GATEWAY;
    this.budget =
        new RetryBudget(isGateway ? GATEWAY_RETRY_RATIO : STORE_RETRY_RATIO, CREDIT_LIFETIME, loop);
    budget.setMode(hasBudget ? Mode.ENFORCE : Mode.OFF);
    this.retries =
        new RetryFilter<>(
            createExecutor(isGateway),
            ChainProtocol.INSTANCE,
            new ChainRetryPolicy(
                hasBudget, budget, deadlines, retryPool, loop, endpoints.replies()));
    this.amplification = isGateway || !hasBudget ? null : createAmplificationFilter();
  }

  /** Returns a handler whose original requests earn this node's retries. */
  public RequestHandler wrapHandler(RequestHandler handler) {
    if (!hasBudget) {
      return handler;
    }
    AmplificationFilter<Message, Message> bound = amplification;
    return (request, context, responder) -> {
      if (!context.isRetry()) {
        budget.recordRequest();
      }
      if (context.isRetry() || bound == null) {
        handler.handle(request, context, responder);
        return;
      }
      int edgeAnswerCount = request instanceof ReadAvailability read ? read.edgeAnswerCount() : 0;
      bound.recordRequest(context, request instanceof ReadAvailability);
      bound.recordUpstreamHits(
          context, edgeAnswerCount, ReadAvailability.MAX_EDGE_ANSWER_AGE_NANOS);
      handler.handle(
          request,
          context,
          reply -> {
            // A request that was not forwarded goes to another node as an original, and counts
            // there.
            if (reply == Refusal.NOT_FORWARDED) {
              bound.removeRequest(context);
              bound.removeUpstreamHits(
                  context, edgeAnswerCount, ReadAvailability.MAX_EDGE_ANSWER_AGE_NANOS);
            }
            responder.reply(reply);
          });
    };
  }

  /** Returns a handler that calls {@code bookingTier}, and gives each reply to {@code delivery}. */
  public RequestHandler wrapBookingTier(
      BalancedTier bookingTier, BalancedTier.ReplyDelivery delivery) {
    if (!hasBudget && endpoints.failover() == null && deadlines != DeadlinePolicy.END_TO_END) {
      return new FixedRetryClient(bookingTier, delivery, calls, deadlines, retryPool, endpoints);
    }
    return stackBookingTier(bookingTier, delivery);
  }

  /** The same with the filters of the controls, whichever of them are enabled. */
  RequestHandler stackBookingTier(
      Client<Message, Message> bookingTier, BalancedTier.ReplyDelivery delivery) {
    Client<Message, Message> client =
        new ClientStack<Message, Message>().add(retries).add(timeout).build(bookingTier);
    return (request, context, responder) -> {
      Call<Message> call = new Call<>(request, context);
      client.sendCall(call, reply -> delivery.deliverReply(call, reply, responder));
    };
  }

  public Destination wrapCache(Endpoint cache) {
    return Destination.of(
        new ClientStack<Message, Message>()
            .add(timeout)
            .add(new HoldFilter<>(new HoldQueue(cache::getHealth, loop), ChainProtocol.INSTANCE))
            .build(cache));
  }

  /**
   * Returns {@code shard} behind its filters.
   *
   * @param isRetried false for work that is not worth a second attempt
   */
  public Destination wrapShard(ShardClient shard, AdmissionPolicy limiter, boolean isRetried) {
    return Destination.of(
        new ClientStack<Message, Message>()
            .add(isRetried ? retries : null)
            .add(timeout)
            .add(limiter == AdmissionPolicy.UNLIMITED ? null : new LimiterFilter(limiter, loop))
            .add(shard.getHoldFilter())
            .add(amplification)
            .build(shard.getLeaderClient()));
  }

  /** Returns this node's budget if its calls are retried under {@code failover}, or else null. */
  public @Nullable RetryBudget findFailoverBudget() {
    return hasBudget && endpoints.failover() != null && calls.retries() > 0 ? budget : null;
  }

  public boolean hasBudget() {
    return hasBudget;
  }

  public EndpointFactory getEndpoints() {
    return endpoints;
  }

  private RetryExecutor createExecutor(boolean isGateway) {
    RetryExecutor.Builder builder =
        RetryExecutor.builder(budget, loop)
            .random(environment.random())
            .maxRetries(calls.retries())
            .backoff(calls.backoff());
    FailoverTimes failover = endpoints.failover();
    // A gateway's attempts go to different nodes, so they also cover what is lost further down.
    if (isGateway) {
      builder.refundOnSuccess();
    }
    if (isGateway && failover != null) {
      builder.hedgeAfter(failover.getHedgeDelay());
    }
    RetryExecutor executor = builder.build();
    metrics.addSource(Metric.RETRIES, () -> executor.getRetryCount() + executor.getHedgeCount());
    metrics.addSource(Metric.HEDGES, executor::getHedgeCount);
    metrics.addSource(Metric.RETRIES_DENIED, budget::getDeniedCount);
    return executor;
  }

  private AmplificationFilter<Message, Message> createAmplificationFilter() {
    AmplificationFilter<Message, Message> filter =
        new AmplificationFilter<>(
            new AmplificationLimiter(AMPLIFICATION_RATIO, AMPLIFICATION_WINDOW, loop),
            ChainProtocol.INSTANCE,
            loop);
    metrics.addSource(Metric.RETRIES_DENIED, filter::getDeniedCount);
    return filter;
  }
}
