package dev.marisol.services.call;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;

/**
 * Makes a tier's attempts at one rider request, and reduces them to one reply. An attempt whose
 * peer goes silent is hedged, not abandoned. Once an attempt at a booking has ended without a
 * definite refusal, the reply is a result or {@link Refusal#OUTCOME_UNKNOWN}.
 */
public record RetryingCaller(
    EventLoop loop,
    ChainSettings.Calls settings,
    DeadlinePolicy deadlines,
    RetryPolicy retries,
    ConcurrencyPool pool,
    Metrics metrics) {

  private static final long MAX_PROMPT_LAG_NANOS =
      QueueDelayLimit.DEFAULT.promptShedTime().toNanos();

  public void call(
      Destination destination, Message request, RequestContext context, Responder responder) {
    new Attempts(this, destination, request, context, responder).sendAttempt();
  }

  /** Returns the timeout of an attempt sent now. */
  public long getTimeoutNanos(RequestContext context) {
    return deadlines.getTimeoutNanos(context, loop.nanoTime(), settings.timeoutNanos());
  }

  private static final class Attempts implements ReplyHandler {
    private final RetryingCaller caller;
    private final Destination destination;
    private final Message request;
    private final Responder responder;
    private RequestContext context;
    private int retryCount;
    private int openCount = 1;
    private boolean mayHaveExecuted;
    private boolean isDone;

    Attempts(
        RetryingCaller caller,
        Destination destination,
        Message request,
        RequestContext context,
        Responder responder) {
      this.caller = caller;
      this.destination = destination;
      this.request = request;
      this.context = context;
      this.responder = responder;
    }

    void sendAttempt() {
      destination.call(request, context, caller.getTimeoutNanos(context), this);
    }

    @Override
    public void onReply(Message reply) {
      if (reply instanceof Refusal refusal) {
        endAttempt(refusal);
      } else if (reply instanceof NotLeader) {
        endAttempt(Refusal.UNAVAILABLE);
      } else {
        finishCall(reply);
      }
    }

    @Override
    public void onFailure(CallFailure failure) {
      endAttempt(
          failure != CallFailure.NOT_SENT && request instanceof BookSeat
              ? Refusal.OUTCOME_UNKNOWN
              : Refusal.UNAVAILABLE);
    }

    @Override
    public void onEndpointSilent() {
      if (tryRetry(Refusal.UNAVAILABLE, 0)) {
        sendAttempt();
      }
    }

    private void endAttempt(Refusal refusal) {
      mayHaveExecuted |= refusal == Refusal.OUTCOME_UNKNOWN;
      if (--openCount > 0) {
        return;
      }
      long backoffNanos = caller.settings().backoffNanos();
      // A shed that waited through a stall of this node is too late to pass on as a prompt one.
      boolean isOverdueShed =
          refusal == Refusal.SHED && caller.loop().getLagNanos() > MAX_PROMPT_LAG_NANOS;
      if (!tryRetry(isOverdueShed ? Refusal.UNAVAILABLE : refusal, backoffNanos)) {
        refuseCall(refusal);
      } else if (backoffNanos == 0) {
        requeueRetry();
      } else {
        caller.loop().schedule(backoffNanos, this::requeueRetry);
      }
    }

    /** The pool bounds attempts, so a retry waits for a slot like a new request. */
    private void requeueRetry() {
      caller.pool().requeue(this::sendAttempt, () -> refuseCall(Refusal.SHED));
    }

    private void refuseCall(Refusal refusal) {
      finishCall(mayHaveExecuted ? Refusal.OUTCOME_UNKNOWN : refusal);
    }

    private boolean tryRetry(Refusal cause, long backoffNanos) {
      if (isDone
          || retryCount >= caller.settings().retries()
          || caller.deadlines().isExpired(context, caller.loop().nanoTime() + backoffNanos)
          || !destination.isReachable()
          || !caller.retries().tryRetry(cause)) {
        return false;
      }
      retryCount++;
      openCount++;
      context = context.asRetry();
      caller.metrics().increment(Metric.RETRIES);

      return true;
    }

    private void finishCall(Message reply) {
      if (!isDone) {
        isDone = true;
        responder.reply(reply);
      }
    }
  }
}
