package dev.marisol.services.call;

import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;

/**
 * Pays from {@code budget} for a store query that an upstream layer's retry or hedge causes, and
 * withholds it if there is no credit. Only a query that fails or times out stays charged. Critical
 * queries are left to the {@link AmplificationFilter}.
 */
record RetryChargeFilter(RetryBudget budget, EventLoop loop) implements CallFilter {
  @Override
  public void filterCall(Call call, ReplyHandler handler, Destination next) {
    if (!call.context().isRetry() || call.context().priority().isCritical()) {
      next.sendCall(call, handler);
    } else if (budget.tryAcquireRetry()) {
      next.sendCall(
          call,
          new ForwardingHandler(handler) {
            @Override
            public void onReply(Message reply) {
              if (reply != Refusal.UNAVAILABLE && reply != Refusal.OUTCOME_UNKNOWN) {
                budget.refundRetries(1);
              }
              super.onReply(reply);
            }
          });
    } else {
      handler.replyLater(loop, Refusal.NOT_FORWARDED);
    }
  }
}
