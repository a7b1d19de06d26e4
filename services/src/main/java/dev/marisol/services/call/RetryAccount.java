package dev.marisol.services.call;

import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.protocol.Refusal;
import java.util.List;

/** Enters the requests that arrive at a node in its retry budgets. */
interface RetryAccount {
  RequestHandler wrapHandler(RequestHandler handler);

  /**
   * A gateway, which also refuses riders' resends once too many have been futile, unless they are
   * critical.
   */
  final class Gateway implements RetryAccount {
    private final RetryBudget callBudget;
    private final RetryBudget resendBudget;

    /** A rider waits longer after a shed, so an outage must not be reported as overload. */
    private Refusal resendRefusal = Refusal.SHED;

    /**
     * Creates the account.
     *
     * @param callBudget pays for the gateway's own retries
     * @param resendBudget pays for riders' marked resends that get no answer
     */
    Gateway(RetryBudget callBudget, RetryBudget resendBudget) {
      this.callBudget = callBudget;
      this.resendBudget = resendBudget;
    }

    @Override
    public RequestHandler wrapHandler(RequestHandler handler) {
      return (request, context, responder) -> {
        boolean isCharged = context.isRetry() && resendBudget.tryAcquireRetry();
        if (!context.isRetry()) {
          callBudget.recordRequest();
          resendBudget.recordRequest();
        } else if (!isCharged && !context.priority().isCritical()) {
          responder.reply(resendRefusal);
          return;
        }
        handler.handle(
            request,
            context,
            reply -> {
              if (reply instanceof Refusal) {
                resendRefusal = reply == Refusal.SHED ? Refusal.SHED : Refusal.NOT_FORWARDED;
              } else if (isCharged) {
                resendBudget.refundRetries(1);
              }
              responder.reply(reply);
            });
      };
    }
  }

  /**
   * A booking node. A request that it does not forward may be sent to another as an original, and
   * counts toward the bound on store attempts there.
   */
  record BookingNode(List<RetryBudget> budgets, AmplificationFilter amplification)
      implements RetryAccount {
    @Override
    public RequestHandler wrapHandler(RequestHandler handler) {
      return (request, context, responder) -> {
        if (context.isRetry()) {
          handler.handle(request, context, responder);
          return;
        }
        budgets.forEach(RetryBudget::recordRequest);
        handler.handle(
            request,
            context,
            reply -> {
              if (reply != Refusal.NOT_FORWARDED) {
                amplification.recordRequest(context);
              }
              responder.reply(reply);
            });
      };
    }
  }
}
