package dev.marisol.services.gateway;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.DemotionThrottle;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;

/**
 * Passes the calls of heavy clients through a {@link DemotionThrottle}. It is behind the edge
 * cache, whose hits cost the later tiers nothing.
 */
final class ThrottledForwarder implements RequestHandler {
  private final DemotionThrottle throttle;
  private final Metrics metrics;
  private final RequestHandler next;

  ThrottledForwarder(NanoClock clock, Metrics metrics, RequestHandler next) {
    throttle = new DemotionThrottle(clock);
    this.metrics = metrics;
    this.next = next;
  }

  @Override
  public void handle(Message request, RequestContext context, Responder responder) {
    Priority priority = context.priority();
    if (!priority.isDemoted()) {
      next.handle(request, context, responder);
    } else if (throttle.tryForward(priority)) {
      next.handle(
          request,
          context,
          reply -> {
            throttle.recordReply(priority, RoutedRefusal.removeRoute(reply) == Refusal.SHED);
            responder.reply(reply);
          });
    } else {
      metrics.increment(Metric.SHED);
      responder.reply(Refusal.SHED);
    }
  }
}
