package dev.marisol.controls.client;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.HoldQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Keeps calls in a {@link HoldQueue} while their server is suspect, as during an election, and
 * refuses them once it is down. A critical call that began before then instead waits
 * for the server until its timeout. Thread-safe.
 *
 * @param <Q> the type of the requests
 * @param <R> the type of the replies
 */
public final class HoldFilter<Q, R> implements CallFilter<Q, R> {
  private final Supplier<Health> health;
  private final Protocol<R> protocol;
  private final HoldQueue heldUntilDown;
  private final HoldQueue heldUntilTimeout;

  /** Of the critical calls that arrived while the server was not down. */
  private final AtomicLong latestStartNanos = new AtomicLong(Long.MIN_VALUE);

  /** Creates the filter of the server whose current health {@code health} supplies. */
  public HoldFilter(
      Supplier<Health> health, Protocol<R> protocol, Scheduler scheduler) {
    this.health = health;
    this.protocol = protocol;
    this.heldUntilDown = new HoldQueue(health, scheduler);
    this.heldUntilTimeout =
        new HoldQueue(
            () -> health.get() == Health.HEALTHY ? Health.HEALTHY : Health.SUSPECT, scheduler);
  }

  @Override
  public void filterCall(Call<Q> call, ReplyListener<R> listener, Client<Q, R> next) {
    Health current = health.get();
    long startNanos = call.context().deadline().getStartNanos();
    if (current != Health.DOWN && call.context().priority().isCritical()) {
      latestStartNanos.accumulateAndGet(startNanos, Math::max);
    }
    if (current == Health.HEALTHY) {
      next.sendCall(call, listener);
      return;
    }
    boolean awaitsRecovery = call.context().priority().isCritical() && startNanos <= latestStartNanos.get();
    (awaitsRecovery ? heldUntilTimeout : heldUntilDown)
        .holdCall(
            call.timeoutNanos(),
            timeoutNanos -> next.sendCall(call.withTimeout(timeoutNanos), listener),
            () -> listener.onReply(protocol.createRefusal(Outcome.NOT_FORWARDED)));
  }
}
