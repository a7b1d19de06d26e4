package dev.marisol.services.call;

import static java.util.Objects.requireNonNull;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.Route;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.FreeList;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.StoredRequest;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary client of a balanced tier: each attempt has the same timeout, and every failure is
 * retried a fixed number of times. It makes the attempts that a client stack without a budget,
 * deadlines and failover would. But a call has only one attempt open, so all its state fits one
 * reused object, and a collapse leaves the collector nothing to copy. See
 * journal/rpc-request-path.md.
 */
final class FixedRetryClient implements RequestHandler {
  private static final ChainProtocol PROTOCOL = ChainProtocol.INSTANCE;

  private final BalancedTier tier;
  private final BalancedTier.ReplyDelivery delivery;
  private final ChainSettings.Calls settings;
  private final DeadlinePolicy deadlines;
  private final ConcurrencyPool retryPool;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final FreeList<OpenCall> calls = new FreeList<>(OpenCall::new);
  private long retryCount;

  FixedRetryClient(
      BalancedTier tier,
      BalancedTier.ReplyDelivery delivery,
      ChainSettings.Calls settings,
      DeadlinePolicy deadlines,
      ConcurrencyPool retryPool,
      EndpointFactory endpoints) {
    this.tier = tier;
    this.delivery = delivery;
    this.settings = settings;
    this.deadlines = deadlines;
    this.retryPool = retryPool;
    this.loop = endpoints.environment().loop();
    this.random = endpoints.environment().random();
    endpoints.metrics().addSource(Metric.RETRIES, () -> retryCount);
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    calls.acquire().start(request, context, responder);
  }

  private final class OpenCall extends StoredRequest
      implements ReplyHandler, ConcurrencyPool.Waiter {
    /** Null if every route fits {@link #packedRoute}, which saves a cache miss per attempt. */
    private @Nullable Route longRoute;

    private long packedRoute;

    /** The members that {@link #endpointIndex} refers to, which may have been replaced since. */
    private BalancedTier.@Nullable Members members;

    private int endpointIndex;
    private int attemptIndex;
    private boolean wasForwarded;
    private boolean mayHaveExecuted;

    void start(Message request, RequestContext context, Responder responder) {
      storeRequest(request, context);
      storeResponder(responder);
      packedRoute = 0;
      if (settings.retries() >= Route.MAX_PACKED_COUNT) {
        longRoute = new Route();
      }
      attemptIndex = 0;
      wasForwarded = false;
      mayHaveExecuted = false;
      sendAttempt(request, context);
    }

    private void sendAttempt(Message request, RequestContext context) {
      if (deadlines.isExpired(context, loop.nanoTime())) {
        loop.execute(() -> endAttempt(Refusal.SHED));
        return;
      }
      BalancedTier.Members current = tier.getMembers();
      // Even a store of the same reference would make the next collection scan this object.
      if (!current.equals(members)) {
        members = current;
      }
      Route route = loadRoute();
      endpointIndex = current.getBalancer().selectReplica(request, route, isRetry());
      if (longRoute == null) {
        packedRoute = route.pack();
      }
      if (endpointIndex == EndpointSelector.NO_ENDPOINT) {
        loop.schedule(0, () -> endAttempt(Refusal.NOT_FORWARDED));
      } else {
        current.getEndpoint(endpointIndex).call(request, context, settings.timeoutNanos(), this);
      }
    }

    private Route loadRoute() {
      return longRoute == null ? Route.unpack(packedRoute) : longRoute;
    }

    @Override
    public int prefetchState() {
      return attemptIndex < settings.retries() ? 0 : super.prefetchState();
    }

    @Override
    public void onReply(Message reply) {
      endAttempt(
          requireNonNull(members).getBalancer().recordReply(endpointIndex, reply, isRetry()));
    }

    @Override
    public void onFailure(CallFailure failure) {
      onReply(ChainProtocol.toRefusal(loadRequest(), failure));
    }

    private void endAttempt(Message reply) {
      Outcome outcome = PROTOCOL.classifyReply(reply);
      mayHaveExecuted |= outcome == Outcome.UNKNOWN;
      if (outcome != Outcome.NOT_FORWARDED) {
        wasForwarded = true;
        markAsRetry();
      }
      if (outcome == Outcome.ANSWERED || !tryRetry()) {
        endCall(reply);
      }
    }

    private boolean tryRetry() {
      if (attemptIndex >= settings.retries()) {
        return false;
      }
      long backoffNanos = settings.backoff().drawDelayNanos(attemptIndex, random);
      if (deadlines.isExpired(loadContext(loop), loop.nanoTime() + backoffNanos)
          || tier.getHealth() == Health.DOWN) {
        return false;
      }
      retryCount++;
      attemptIndex++;
      if (backoffNanos == 0) {
        retryPool.requeue(this);
      } else {
        loop.schedule(backoffNanos, () -> retryPool.requeue(this));
      }
      return true;
    }

    @Override
    public void onSlotAcquired() {
      sendAttempt(loadRequest(), loadContext(loop));
    }

    @Override
    public void onWaitExpired() {
      endCall(Refusal.SHED);
    }

    private void endCall(Message lastReply) {
      Outcome lastOutcome = PROTOCOL.classifyReply(lastReply);
      Outcome outcome = lastOutcome.includeEarlierAttempts(wasForwarded, mayHaveExecuted);
      delivery.deliverReply(
          new Call<>(takeRequest(), loadContext(loop), Deadline.NEVER, loadRoute()),
          outcome == lastOutcome ? lastReply : PROTOCOL.createRefusal(outcome),
          takeResponder());
      calls.release(this);
    }
  }
}
