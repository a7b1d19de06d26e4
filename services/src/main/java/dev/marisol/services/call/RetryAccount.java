package dev.marisol.services.call;

import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.protocol.Refusal;

/** Enters the requests that arrive at a node in its retry budgets. */
interface RetryAccount {
  RequestHandler wrapHandler(RequestHandler handler);

  /**
   * A gateway, which also sheds riders' resends once too many have been futile.
   *
   * @param callBudget pays for the gateway's own retries
   * @param resendBudget pays for riders' marked resends that get no answer
   */
  record Gateway(RetryBudget callBudget, RetryBudget resendBudget) implements RetryAccount {
    @Override
    public RequestHandler wrapHandler(RequestHandler handler) {
      return (request, context, responder) -> {
        if (!context.isRetry()) {
          callBudget.recordRequest();
          resendBudget.recordRequest();
          handler.handle(request, context, responder);
        } else if (resendBudget.tryAcquireRetry()) {
          handler.handle(
              request,
              context,
              reply -> {
                if (!(reply instanceof Refusal)) {
                  resendBudget.refundRetries(1);
                }
                responder.reply(reply);
              });
        } else {
          responder.reply(Refusal.SHED);
        }
      };
    }
  }

  /**
   * A booking node. A request that it does not forward may be sent to another as an original, and
   * earns its credit there.
   */
  record BookingNode(RetryBudget storeBudget, RetryBudget cacheBudget) implements RetryAccount {
    @Override
    public RequestHandler wrapHandler(RequestHandler handler) {
      return (request, context, responder) -> {
        if (context.isRetry()) {
          handler.handle(request, context, responder);
          return;
        }
        storeBudget.recordRequest();
        cacheBudget.recordRequest();
        handler.handle(
            request,
            context,
            reply -> {
              if (reply == Refusal.NOT_FORWARDED) {
                storeBudget.revokeRequest();
              }
              responder.reply(reply);
            });
      };
    }
  }
}
