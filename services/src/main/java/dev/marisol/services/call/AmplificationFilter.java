package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.AmplificationLimiter;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.time.Duration;

/**
 * Keeps a booking node's queries within the bound on store attempts, whichever layer repeated them.
 * A query may serve several requests, so each first query is charged to the next request to finish.
 */
final class AmplificationFilter implements CallFilter {
  /** The promised 10%, less a margin for the queries that are in transit as a window begins. */
  private static final double RETRY_RATIO = 0.09;

  private static final Duration WINDOW = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final Metrics metrics;
  private final AmplificationLimiter limiter;
  private long unchargedQueryCount;

  AmplificationFilter(EventLoop loop, Metrics metrics) {
    this.loop = loop;
    this.metrics = metrics;
    this.limiter = new AmplificationLimiter(RETRY_RATIO, WINDOW, loop);
  }

  /** Counts an unmarked request that has finished, and that no other node will count. */
  void recordRequest(RequestContext context) {
    limiter.recordRequest(unchargedQueryCount > 0, context.deadline().getElapsedNanos());
    removeUnchargedQuery();
  }

  @Override
  public void filterCall(Call call, ReplyHandler handler, Destination next) {
    boolean isRetry = call.context().isRetry();
    if (!isRetry) {
      unchargedQueryCount++;
    } else if (!limiter.tryAcquireRetry()) {
      metrics.increment(Metric.RETRIES_DENIED);
      handler.failLater(loop, CallFailure.NOT_SENT);
      return;
    }
    next.sendCall(
        call,
        new ForwardingHandler(handler) {
          @Override
          public void onFailure(CallFailure failure) {
            if (failure == CallFailure.NOT_SENT && isRetry) {
              limiter.refundRetry();
            } else if (failure == CallFailure.NOT_SENT) {
              removeUnchargedQuery();
            }
            super.onFailure(failure);
          }
        });
  }

  private void removeUnchargedQuery() {
    unchargedQueryCount = Math.max(0, unchargedQueryCount - 1);
  }
}
