package dev.marisol.services.gateway;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;
import java.time.Duration;

/**
 * The one retry budget of all riders, who cannot keep one themselves. It pays only for retries that
 * pass the gateway's stage and are refused further down. Without it they could take every worker
 * from the original requests, which alone earn retries at the store.
 */
final class RiderRetryLimiter {
  private static final double RETRY_RATIO = 0.1;
  private static final Duration CREDIT_LIFETIME = Duration.ofSeconds(2);

  private final RetryBudget budget;
  private final Metrics metrics;

  RiderRetryLimiter(NanoClock clock, Metrics metrics) {
    this.budget = new RetryBudget(RETRY_RATIO, CREDIT_LIFETIME, clock);
    this.metrics = metrics;
  }

  /**
   * Returns {@code handler} behind {@code stage}. Retries are refused only while they would queue.
   *
   * @param shedReply the reply to a request that {@code stage} sheds
   */
  RequestHandler wrapStage(ServiceStage stage, RequestHandler handler, Refusal shedReply) {
    RequestHandler staged =
        new StagedHandler(
            stage,
            (request, context, responder) ->
                handler.handle(
                    request, context, isLimited(context) ? chargeRefusal(responder) : responder),
            shedReply);
    return (request, context, responder) -> {
      if (!context.isRetry()) {
        budget.recordRequest();
      } else if (isLimited(context)
          && metrics.getValue(Metric.QUEUE_LENGTH) > 0
          && budget.getCredit() < 1) {
        metrics.increment(Metric.RETRIES_DENIED);
        responder.reply(Refusal.SHED);
        return;
      }
      staged.handle(request, context, responder);
    };
  }

  /** A demoted retry is shed before any other request, and must not spend the others' credit. */
  private static boolean isLimited(RequestContext context) {
    return context.isRetry() && !context.priority().isDemoted();
  }

  private Responder chargeRefusal(Responder responder) {
    return reply -> {
      if (reply instanceof Refusal) {
        budget.tryAcquireRetry();
      }
      responder.reply(reply);
    };
  }
}
