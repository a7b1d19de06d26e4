package dev.marisol.controls.client;

import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.HoldQueue;

/**
 * Keeps calls in a {@link HoldQueue} while their one server is suspect, as during an election.
 * Thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class HoldFilter<Q, R> implements CallFilter<Q, R> {
  private final HoldQueue heldCalls;
  private final Protocol<R> protocol;

  /** Creates the filter of the server whose health {@code heldCalls} reads. */
  public HoldFilter(HoldQueue heldCalls, Protocol<R> protocol) {
    this.heldCalls = heldCalls;
    this.protocol = protocol;
  }

  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    if (next.getHealth() == Health.HEALTHY) {
      next.sendCall(call, listener);
    } else {
      heldCalls.holdCall(
          call.timeoutNanos(),
          timeoutNanos -> next.sendCall(call.withTimeout(timeoutNanos), listener),
          () -> listener.onReply(protocol.createRefusal(Outcome.NOT_FORWARDED)));
    }
  }
}
