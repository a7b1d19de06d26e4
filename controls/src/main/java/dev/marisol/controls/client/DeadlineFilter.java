package dev.marisol.controls.client;

import dev.marisol.controls.Deadline;
import java.time.Duration;

/**
 * Bounds each attempt by the time that its request has left.
 *
 * @param defaultTimeout the timeout of each attempt of a request without a deadline
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public record DeadlineFilter<Q, R>(Duration defaultTimeout) implements CallFilter<Q, R> {
  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    Deadline deadline = call.context().deadline();
    long timeoutNanos =
        deadline.getExpiryNanos() == Deadline.NEVER
            ? defaultTimeout.toNanos()
            : Math.max(0, deadline.getRemainingNanos());
    next.sendCall(call.withTimeout(Math.min(call.timeoutNanos(), timeoutNanos)), listener);
  }
}
