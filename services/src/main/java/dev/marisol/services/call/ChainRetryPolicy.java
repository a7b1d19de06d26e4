package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Outcome;
import dev.marisol.controls.client.RetryPolicy;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.tier.ConcurrencyPool;
import dev.marisol.services.tier.DeadlinePolicy;

/**
 * Which calls a node repeats.
 *
 * @param hasBudget without one, a node retries sheds too, and however late
 * @param pool bounds attempts, so a retry waits for a slot like a new request
 */
record ChainRetryPolicy(
    boolean hasBudget,
    RetryBudget budget,
    DeadlinePolicy deadlines,
    ConcurrencyPool pool,
    EventLoop loop,
    RecentReplies replies)
    implements RetryPolicy<Message> {
  /** The bound of the promise {@code shed_latency}. */
  private static final long REFUSAL_BOUND_NANOS = MILLISECONDS.toNanos(50);

  @Override
  public boolean isRetryable(Call<Message> call, Outcome outcome) {
    // In an overload, heavy clients must not spend the credit that others need.
    return !hasBudget
        || (outcome != Outcome.SHED
            && call.context().priority().getDemotion() <= 1
            && !isCreditReserved(call));
  }

  /** Keeps half of the credit for the calls that can no longer be refused in time. */
  private boolean isCreditReserved(Call<Message> call) {
    return call.context().deadline().getElapsedNanos() < REFUSAL_BOUND_NANOS / 2
        && budget.getCredit() < budget.getEarnedCredit() / 2;
  }

  @Override
  public boolean hasTimeLeft(Call<Message> call, long delayNanos) {
    return !deadlines.isExpired(call.context(), loop.nanoTime() + delayNanos);
  }

  @Override
  public boolean isReadOnly(Message request) {
    return !(request instanceof BookSeat);
  }

  /** The store deduplicates a booking by its id. */
  @Override
  public boolean isRepeatable(Message request) {
    return true;
  }

  @Override
  public long getRefusalBoundNanos() {
    return hasBudget && !replies.isInSwitchGracePeriod() ? REFUSAL_BOUND_NANOS : Deadline.NEVER;
  }

  @Override
  public void startRetry(Runnable sender, Runnable onRefused) {
    pool.requeue(
        new ConcurrencyPool.Waiter() {
          @Override
          public void onSlotAcquired() {
            sender.run();
          }

          @Override
          public void onWaitExpired() {
            onRefused.run();
          }
        });
  }
}
