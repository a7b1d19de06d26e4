package dev.marisol.controls.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Ab;
import dev.marisol.controls.retry.AttemptStatus;
import dev.marisol.controls.retry.CallAttempt;
import dev.marisol.controls.retry.RetryExecutor;
import dev.marisol.controls.retry.RetryableCall;
import dev.marisol.controls.routing.Health;
import org.jspecify.annotations.Nullable;

/**
 * Runs a call on a {@link RetryExecutor}, and reduces its attempts to one reply: an answer, or a
 * refusal that is true of all of them. Use it only for idempotent calls. Thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public record RetryFilter<Q, R>(RetryExecutor executor, Protocol<R> protocol, RetryPolicy<Q> policy)
    implements CallFilter<Q, R> {
  /**
   * From this delay on, a link or a queue explains a slow call, and a hedge would only add load.
   */
  private static final long MAX_HEDGED_DELAY_NANOS =
      MILLISECONDS.toNanos(Integer.getInteger("hd", 30));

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

    /** The latest attempt whose server has gone silent or lost messages. */
    private volatile @Nullable AttemptListener silentAttempt;

    private volatile boolean mayBeLost;
    private volatile boolean wasRefused;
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
      return policy.hasTimeLeft(call, next.getRoundTripNanos())
          && next.getHealth() == Health.HEALTHY
          && (mayBeLost
              || !Ab.on("hedgeDelay")
              || next.getRoundTripNanos() + next.getBacklogNanos() < MAX_HEDGED_DELAY_NANOS);
    }

    @Override
    public void onResult(R result) {
      Outcome outcome = protocol.classifyReply(result);
      if (mayHaveExecuted && outcome != Outcome.ANSWERED && outcome != Outcome.UNKNOWN) {
        listener.onReply(protocol.createRefusal(Outcome.UNKNOWN));
      } else if (wasForwarded && outcome == Outcome.NOT_FORWARDED) {
        listener.onReply(protocol.createRefusal(Outcome.FAILED));
      } else {
        listener.onReply(result);
      }
    }

    private final class AttemptListener implements ReplyListener<R> {
      private final CallAttempt<R> attempt;
      private final long startAgeNanos;
      private final boolean followsRefusal = wasRefused;
      private boolean hasEnded;

      AttemptListener(CallAttempt<R> attempt) {
        this.attempt = attempt;
        this.startAgeNanos =
            attempt.getIndex() == 0 ? 0 : call.context().deadline().getElapsedNanos();
      }

      @Override
      public void onReply(R reply) {
        Outcome outcome = protocol.classifyReply(reply);
        if (!tryEnd()) {
          return;
        }
        if (outcome == Outcome.ANSWERED) {
          attempt.complete(reply, AttemptStatus.SUCCEEDED);
          return;
        }
        // Waiting for an attempt that is probably lost would make the refusal of its hedge late.
        AttemptListener silent = silentAttempt;
        if (Ab.on("abandon")
            && silent != null
            && silent.attempt.getIndex() < attempt.getIndex()
            && (policy.isReadOnly(call.request())
                || (Ab.on("abandonWrite") && silent.followsRefusal))) {
          silent.abandon();
        }
        boolean isRetryable = policy.isRetryable(call, outcome) && !wouldRefuseLate(outcome);
        wasRefused = true;
        fail(reply, outcome, isRetryable);
      }

      @Override
      public void onSilence() {
        silentAttempt = this;
        mayBeLost = true;
        attempt.requestHedge();
        listener.onSilence();
        if (Ab.on("noHedge") && mayBeLost && followsRefusal && next.getHealth() == Health.HEALTHY) {
          abandon(); // No hedge was granted, and a refusal is still in time.
        }
      }

      private void abandon() {
        if (tryEnd()) {
          Outcome outcome = policy.isReadOnly(call.request()) ? Outcome.FAILED : Outcome.UNKNOWN;
          fail(protocol.createRefusal(outcome), outcome, true);
        }
      }

      /** Returns whether another attempt would probably be refused too, and past the bound. */
      private boolean wouldRefuseLate(Outcome outcome) {
        long boundNanos = policy.getRefusalBoundNanos();
        if (outcome == Outcome.UNKNOWN) {
          return false;
        }
        long ageNanos = call.context().deadline().getElapsedNanos();
        long durationNanos = ageNanos - startAgeNanos;
        return (Ab.on("lateLink") && next.getRoundTripNanos() > 0.4 * boundNanos)
            || (Ab.on("lateRepeat")
                && (followsRefusal
                    || (Ab.on("lateFirst")
                        && ageNanos < boundNanos
                        && policy.isReadOnly(call.request())))
                && ageNanos > 0.4 * boundNanos
                && durationNanos > 0.1 * boundNanos);
      }

      private void fail(R reply, Outcome outcome, boolean isRetryable) {
        if (outcome == Outcome.UNKNOWN) {
          mayHaveExecuted = true;
        }
        if (outcome != Outcome.NOT_FORWARDED) {
          wasForwarded = true;
        }
        AttemptStatus retryableStatus =
            outcome == Outcome.NOT_FORWARDED ? AttemptStatus.NOT_FORWARDED : AttemptStatus.FAILED;
        attempt.complete(reply, isRetryable ? retryableStatus : AttemptStatus.REJECTED);
      }

      private synchronized boolean tryEnd() {
        boolean wasOpen = !hasEnded;
        hasEnded = true;
        return wasOpen;
      }
    }
  }
}
