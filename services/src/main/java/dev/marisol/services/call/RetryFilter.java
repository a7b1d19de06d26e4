package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.retry.AttemptStatus;
import dev.marisol.controls.retry.CallAttempt;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.retry.RetryableCall;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Runs a call on a {@link RetryExecutor}, and reduces its attempts to one reply: an answer, or a
 * refusal that is true of all of them.
 *
 * @param pool bounds attempts, so a retry waits for a slot like a new request
 * @param budget the one that {@code executor} spends
 */
record RetryFilter(
    RetryExecutor executor,
    Scope scope,
    DeadlinePolicy deadlines,
    ConcurrencyPool pool,
    RetryBudget budget,
    EventLoop loop,
    Metrics metrics)
    implements CallFilter {
  private static final long MAX_PROMPT_LAG_NANOS =
      QueueDelayLimit.DEFAULT.promptShedTime().toNanos();
  private static final long MAX_REFUSAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long SLOW_ATTEMPT_NANOS = MILLISECONDS.toNanos(5);

  /** What is repeated, besides an attempt that may be lost. */
  enum Scope {
    HEDGES_ONLY,
    FAILURES,
    FAILURES_AND_SHEDS
  }

  static Refusal toRefusal(Message request, CallFailure failure) {
    return switch (failure) {
      case NOT_SENT, NO_LOCAL_SOCKET -> Refusal.NOT_FORWARDED;
      case CONNECTION_LOST, TIMEOUT ->
          request instanceof BookSeat ? Refusal.OUTCOME_UNKNOWN : Refusal.UNAVAILABLE;
    };
  }

  @Override
  public void filterCall(Call call, ReplyHandler handler, Destination next) {
    executor.execute(call.context(), new Attempts(call, handler, next));
  }

  private AttemptStatus classifyRefusal(Refusal refusal) {
    return switch (refusal) {
      // A shed that waited through a stall of this node is too late to pass on as a prompt one.
      case SHED ->
          scope == Scope.FAILURES_AND_SHEDS || loop.getLagNanos() > MAX_PROMPT_LAG_NANOS
              ? AttemptStatus.FAILED
              : AttemptStatus.REJECTED;
      case STALE, UNAVAILABLE, OUTCOME_UNKNOWN -> AttemptStatus.FAILED;
      case NOT_FORWARDED -> AttemptStatus.NOT_FORWARDED;
    };
  }

  private final class Attempts implements RetryableCall<Message> {
    private final Call call;
    private final ReplyHandler handler;
    private final Destination next;

    /** The latest attempt whose server has gone silent or lost messages. */
    private @Nullable AttemptHandler suspectAttempt;

    private boolean mayBeLost;
    private int refusalCount;
    private boolean mayHaveExecuted;
    private boolean mayHaveReachedStore;

    Attempts(Call call, ReplyHandler handler, Destination next) {
      this.call = call;
      this.handler = handler;
      this.next = next;
    }

    @Override
    public void sendAttempt(CallAttempt<Message> attempt) {
      if (attempt.getIndex() == 0) {
        next.sendCall(call, new AttemptHandler(attempt));
        return;
      }
      mayBeLost = false;
      metrics.increment(Metric.RETRIES);
      Runnable sender =
          () -> next.sendCall(call.withContext(attempt.getContext()), new AttemptHandler(attempt));
      if (attempt.isHedge()) {
        metrics.increment(Metric.HEDGES);
        sender.run();
      } else {
        pool.requeue(sender, () -> attempt.complete(Refusal.SHED, AttemptStatus.REJECTED));
      }
    }

    @Override
    public boolean canRetry(long backoffNanos) {
      return scope != Scope.HEDGES_ONLY
          && !deadlines.isExpired(call.context(), loop.nanoTime() + backoffNanos)
          && next.getHealth() != Health.DOWN
          && !isCreditReserved();
    }

    /** Keeps half of the credit for the calls that can no longer be refused promptly. */
    private boolean isCreditReserved() {
      return scope == Scope.FAILURES
          && call.context().deadline().getElapsedNanos() < MAX_PROMPT_LAG_NANOS
          && budget.getCredit() < budget.getEarnedCredit() / 2;
    }

    @Override
    public boolean canHedge() {
      return !deadlines.isExpired(call.context(), loop.nanoTime())
          && next.getHealth() == Health.HEALTHY
          && (mayBeLost || !next.isSlow());
    }

    @Override
    public void onResult(Message result) {
      if (mayHaveExecuted && result instanceof Refusal) {
        handler.onReply(Refusal.OUTCOME_UNKNOWN);
      } else {
        handler.onReply(
            mayHaveReachedStore && result == Refusal.NOT_FORWARDED ? Refusal.UNAVAILABLE : result);
      }
    }

    private final class AttemptHandler implements ReplyHandler {
      private final CallAttempt<Message> attempt;
      private final long sentNanos = loop.nanoTime();
      private final boolean followsRefusal = refusalCount > 0;
      private boolean hasFailed;

      AttemptHandler(CallAttempt<Message> attempt) {
        this.attempt = attempt;
      }

      @Override
      public void onReply(Message reply) {
        if (reply instanceof Refusal refusal) {
          abandonSuspectAttempt();
          failAttempt(
              refusal,
              isTooLateForRetry(refusal) ? AttemptStatus.REJECTED : classifyRefusal(refusal));
        } else if (reply instanceof NotLeader) {
          failAttempt(Refusal.UNAVAILABLE, AttemptStatus.FAILED);
        } else if (!hasFailed) {
          attempt.complete(reply, AttemptStatus.SUCCEEDED);
        }
      }

      @Override
      public void onFailure(CallFailure failure) {
        Refusal refusal = toRefusal(call.request(), failure);
        failAttempt(refusal, classifyRefusal(refusal));
      }

      @Override
      public void onEndpointSilent() {
        suspectAttempt = this;
        mayBeLost = true;
        attempt.requestHedge();
        handler.onEndpointSilent();
        if (mayBeLost && followsRefusal && next.getHealth() == Health.HEALTHY) {
          onFailure(CallFailure.TIMEOUT); // No hedge was granted, and a refusal is still prompt.
        }
      }

      /**
       * Waiting for an attempt that is probably lost would make its hedge's refusal late. A booking
       * does wait, to learn its outcome, unless it had been refused before.
       */
      private void abandonSuspectAttempt() {
        if (suspectAttempt != null
            && (call.request() instanceof ReadAvailability || suspectAttempt.followsRefusal)
            && suspectAttempt.attempt.getIndex() < attempt.getIndex()) {
          suspectAttempt.onFailure(CallFailure.TIMEOUT);
        }
      }

      /**
       * Returns whether a further refusal is likely, and would be late behind the same queue or
       * slow link.
       */
      private boolean isTooLateForRetry(Refusal refusal) {
        if (scope != Scope.FAILURES || refusal == Refusal.OUTCOME_UNKNOWN) {
          return false;
        }
        long elapsedNanos = call.context().deadline().getElapsedNanos();
        boolean isLikelyToRecur =
            ++refusalCount > 1
                || refusal == Refusal.STALE
                || (refusal == Refusal.NOT_FORWARDED
                    && call.request() instanceof ReadAvailability
                    && elapsedNanos < MAX_REFUSAL_NANOS);
        return next.hasOnlySlowLinks()
            || (isLikelyToRecur
                && elapsedNanos > MAX_PROMPT_LAG_NANOS
                && loop.nanoTime() - sentNanos > SLOW_ATTEMPT_NANOS);
      }

      private void failAttempt(Refusal refusal, AttemptStatus status) {
        if (hasFailed) {
          return;
        }
        hasFailed = true;

        mayHaveExecuted |= refusal == Refusal.OUTCOME_UNKNOWN;
        mayHaveReachedStore |= refusal != Refusal.NOT_FORWARDED;
        attempt.complete(refusal, status);
      }
    }
  }
}
