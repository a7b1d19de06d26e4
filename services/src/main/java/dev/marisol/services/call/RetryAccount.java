package dev.marisol.services.call;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.tier.ServiceStage;
import dev.marisol.services.tier.StagedHandler;
import java.time.Duration;
import java.util.List;

/** Enters the requests that arrive at a node in its retry budgets. */
interface RetryAccount {
  RequestHandler wrapHandler(RequestHandler handler);

  /** Notes a request that this node has shed or answered without calling the next tier. */
  default void recordUnforwardedRequest(RequestContext context) {}

  /** Returns {@code handler} behind {@code stage}. */
  default RequestHandler wrapStage(ServiceStage stage, RequestHandler handler) {
    return new StagedHandler(stage, handler);
  }

  /** A gateway, which also refuses riders' resends once too many have been futile. */
  final class Gateway implements RetryAccount {
    /** Half a percent of the window of the bound on store attempts. */
    private static final Duration UNFORWARDED_CREDIT_LIFETIME = Duration.ofMillis(50);

    /** More would let the credit of a surge be spent in a window with far fewer requests. */
    private static final int MAX_UNFORWARDED_CREDIT = 4;

    private final RetryBudget callBudget;
    private final RetryBudget resendBudget;
    private final RetryBudget criticalResendBudget;

    /** One credit for each original request that has just ended at this gateway. */
    private final RetryBudget unforwardedOriginals;

    /** A rider waits longer after a shed, so an outage must not be reported as overload. */
    private Refusal resendRefusal = Refusal.SHED;

    /**
     * Creates the account.
     *
     * @param callBudget pays for the gateway's own retries
     * @param resendBudget pays for riders' marked resends that get no answer
     * @param criticalResendBudget does so for critical resends, which the others must not starve
     */
    Gateway(
        RetryBudget callBudget,
        RetryBudget resendBudget,
        RetryBudget criticalResendBudget,
        NanoClock clock) {
      this.callBudget = callBudget;
      this.resendBudget = resendBudget;
      this.criticalResendBudget = criticalResendBudget;
      this.unforwardedOriginals = new RetryBudget(1, UNFORWARDED_CREDIT_LIFETIME, clock);
    }

    /**
     * What the stage sheds costs the later tiers nothing. So a shed resend is refunded, and a
     * resend that is served instead of an original takes over its query, and is forwarded unmarked.
     */
    @Override
    public RequestHandler wrapStage(ServiceStage stage, RequestHandler handler) {
      return new StagedHandler(
          stage,
          (request, context, responder) ->
              handler.handle(
                  request,
                  context.isRetry() && unforwardedOriginals.tryAcquireRetry()
                      ? new RequestContext(
                          context.deadline(), context.priority(), /* isRetry= */ false)
                      : context,
                  responder),
          context -> {
            if (context.isRetry()) {
              getResendBudget(context).refundRetries(1);
            }
            recordUnforwardedRequest(context);
          });
    }

    private RetryBudget getResendBudget(RequestContext context) {
      return context.priority().isCritical() ? criticalResendBudget : resendBudget;
    }

    @Override
    public void recordUnforwardedRequest(RequestContext context) {
      if (!context.isRetry() && unforwardedOriginals.getCredit() < MAX_UNFORWARDED_CREDIT) {
        unforwardedOriginals.recordRequest();
      }
    }

    @Override
    public RequestHandler wrapHandler(RequestHandler handler) {
      return (request, context, responder) -> {
        RetryBudget budget = getResendBudget(context);
        if (!context.isRetry()) {
          callBudget.recordRequest();
          resendBudget.recordRequest();
          criticalResendBudget.recordRequest();
        } else if (!budget.tryAcquireRetry()) {
          responder.reply(resendRefusal);
          return;
        }
        handler.handle(
            request,
            context,
            reply -> {
              if (reply instanceof Refusal) {
                resendRefusal = reply == Refusal.SHED ? Refusal.SHED : Refusal.NOT_FORWARDED;
              } else if (context.isRetry()) {
                budget.refundRetries(1);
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
