package dev.marisol.controls.client;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.HoldQueue;
import java.util.function.Supplier;

/**
 * Keeps calls in a {@link HoldQueue} while their server is suspect, as during an election, and
 * refuses them once it is down. A critical call that can no longer be refused in time instead waits
 * for the server until its timeout. Thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class HoldFilter<Q, R> implements CallFilter<Q, R> {
  private final Supplier<Health> health;
  private final long refusalBoundNanos;
  private final Protocol<R> protocol;
  private final HoldQueue heldUntilDown;
  private final HoldQueue heldUntilTimeout;

  /**
   * Creates the filter of one server.
   *
   * @param refusalBoundNanos as in {@link RetryPolicy#getRefusalBoundNanos}
   */
  public HoldFilter(
      Supplier<Health> health, long refusalBoundNanos, Protocol<R> protocol, Scheduler scheduler) {
    this.health = health;
    this.refusalBoundNanos = refusalBoundNanos;
    this.protocol = protocol;
    this.heldUntilDown = new HoldQueue(health, scheduler);
    this.heldUntilTimeout =
        new HoldQueue(
            () -> health.get() == Health.HEALTHY ? Health.HEALTHY : Health.SUSPECT, scheduler);
  }

  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    Health current = health.get();
    if (current == Health.HEALTHY) {
      next.sendCall(call, listener);
      return;
    }
    boolean awaitsRecovery =
        call.context().priority().isCritical()
            && (current == Health.SUSPECT
                || call.context().deadline().getElapsedNanos() > refusalBoundNanos);
    (awaitsRecovery ? heldUntilTimeout : heldUntilDown)
        .holdCall(
            call.timeoutNanos(),
            timeoutNanos -> next.sendCall(call.withTimeout(timeoutNanos), listener),
            () -> listener.onReply(protocol.createRefusal(Outcome.NOT_FORWARDED)));
  }
}
