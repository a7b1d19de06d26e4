package dev.marisol.controls.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.retry.AttemptStatus;
import dev.marisol.controls.retry.CallAttempt;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.retry.RetryableCall;
import dev.marisol.controls.routing.Health;
import org.jspecify.annotations.Nullable;

/**
 * Runs a call on a {@link RetryExecutor}, and reduces its attempts to one reply: an answer, or a
 * refusal that is true of all of them. Only a {@linkplain RetryPolicy#isRepeatable repeatable} call
 * is sent while an earlier attempt may still execute. Thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public record RetryFilter<Q, R>(RetryExecutor executor, Protocol<R> protocol, RetryPolicy<Q> policy)
    implements CallFilter<Q, R> {
  /**
   * From this delay on, a link or a queue explains a slow call, and a hedge would only add load.
   */
  private static final long MAX_HEDGED_DELAY_NANOS = MILLISECONDS.toNanos(30);

  /** Of the bound on refusals. Two round trips of a slower link would miss it. */
  private static final double SLOW_LINK_SHARE = 0.4;

  /** Of the bound on refusals. The rest is for the way back to the client. */
  private static final double REFUSAL_SHARE = 0.7;

  /** The next attempt is predicted to take this many times as long as the last. */
  private static final double ATTEMPT_MARGIN = 1.2;

  /** Creates a filter with the default {@link RetryPolicy}. */
  public RetryFilter(RetryExecutor executor, Protocol<R> protocol) {
    this(executor, protocol, new RetryPolicy<>() {});
  }

  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    executor.execute(call.context(), new Attempts(call, listener, next));
  }

  private final class Attempts implements RetryableCall<R> {
    private final Call<Q> call;
    private final ReplyListener<R> listener;
    private final Client<Q, R> next;

    /** The latest attempt whose server has gone silent or been replaced. */
    private volatile @Nullable AttemptListener silentAttempt;

    private volatile boolean mayBeLost;
    private volatile boolean wasForwarded;
    private volatile boolean mayHaveExecuted;

    Attempts(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
      this.call = call;
      this.listener = listener;
      this.next = next;
    }

    @Override
    public void sendAttempt(CallAttempt<R> attempt) {
      if (attempt.getIndex() == 0) {
        next.sendCall(call, new AttemptListener(attempt));
        return;
      }
      mayBeLost = false;
      Runnable sender =
          () -> next.sendCall(call.withContext(attempt.getContext()), new AttemptListener(attempt));
      if (attempt.isHedge()) {
        sender.run();
      } else {
        policy.startRetry(
            sender,
            () -> attempt.complete(protocol.createRefusal(Outcome.SHED), AttemptStatus.REJECTED));
      }
    }

    @Override
    public boolean canRetry(long backoffNanos) {
      return policy.hasTimeLeft(call, backoffNanos) && next.getHealth() != Health.DOWN;
    }

    @Override
    public boolean canHedge() {
      return policy.isRepeatable(call.request())
          && policy.hasTimeLeft(call, next.getRoundTripNanos())
          && next.getHealth() == Health.HEALTHY
          && (mayBeLost
              || next.getRoundTripNanos() + next.getBacklogNanos() < MAX_HEDGED_DELAY_NANOS);
    }

    @Override
    public void onResult(R result) {
      Outcome lastOutcome = protocol.classifyReply(result);
      Outcome outcome = lastOutcome.includeEarlierAttempts(wasForwarded, mayHaveExecuted);
      listener.onReply(outcome == lastOutcome ? result : protocol.createRefusal(outcome));
    }

    private final class AttemptListener implements ReplyListener<R> {
      private final CallAttempt<R> attempt;
      private final long startAgeNanos;
      private boolean hasEnded;

      AttemptListener(CallAttempt<R> attempt) {
        this.attempt = attempt;
        this.startAgeNanos =
            attempt.getIndex() == 0 ? 0 : call.context().deadline().getElapsedNanos();
      }

      @Override
      public void onReply(R reply) {
        if (!tryEnd()) {
          return;
        }
        Outcome outcome = protocol.classifyReply(reply);
        if (outcome == Outcome.ANSWERED) {
          attempt.complete(reply, AttemptStatus.SUCCEEDED);
          return;
        }
        AttemptListener silent = silentAttempt;
        if (silent != null && silent.attempt.getIndex() < attempt.getIndex()) {
          silent.abandon();
        }
        if (outcome == Outcome.UNKNOWN) {
          mayHaveExecuted = true;
        }
        if (outcome != Outcome.NOT_FORWARDED) {
          wasForwarded = true;
        }
        attempt.complete(reply, classifyFailure(outcome));
      }

      @Override
      public void onSilence() {
        silentAttempt = this;
        mayBeLost = true;
        attempt.requestHedge();
        listener.onSilence();
        if (mayBeLost && next.getHealth() == Health.HEALTHY) {
          abandon();
        }
      }

      /**
       * Waiting for a silent attempt whose hedge was denied or refused would make the refusal late.
       * One that is late already waits, since the server may only be slow.
       */
      private void abandon() {
        long boundNanos = policy.getRefusalBoundNanos();
        if (boundNanos != Deadline.NEVER
            && call.context().deadline().getElapsedNanos() < boundNanos
            && executor.getMaxRetries() > 0) {
          onReply(
              protocol.createRefusal(
                  policy.isReadOnly(call.request()) ? Outcome.FAILED : Outcome.UNKNOWN));
        }
      }

      private synchronized boolean tryEnd() {
        boolean wasOpen = !hasEnded;
        hasEnded = true;
        return wasOpen;
      }

      private AttemptStatus classifyFailure(Outcome outcome) {
        if (!policy.isRetryable(call, outcome)
            || (outcome == Outcome.UNKNOWN
                ? !policy.isRepeatable(call.request())
                : wouldRefuseLate())) {
          return AttemptStatus.REJECTED;
        }
        return outcome == Outcome.NOT_FORWARDED
            ? AttemptStatus.NOT_FORWARDED
            : AttemptStatus.FAILED;
      }

      /**
       * Returns whether another refusal would miss the bound, since it would take as long as this
       * one or cross a slow link. Once the bound is missed, only an answer can help.
       */
      private boolean wouldRefuseLate() {
        double boundNanos = (double) policy.getRefusalBoundNanos();
        long ageNanos = call.context().deadline().getElapsedNanos();
        double nextAgeNanos =
            (double) ageNanos + ATTEMPT_MARGIN * (double) (ageNanos - startAgeNanos);
        return next.getRoundTripNanos() > SLOW_LINK_SHARE * boundNanos
            || (ageNanos < boundNanos && nextAgeNanos > REFUSAL_SHARE * boundNanos);
      }
    }
  }
}
