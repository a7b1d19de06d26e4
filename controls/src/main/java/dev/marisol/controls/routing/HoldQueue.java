package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Scheduler;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds calls while their destination is suspect, as during an election. A held call has not been
 * sent, so it costs no retry and its refusal is definite. Calls leave in order, expired ones too.
 * The destination bounds the queue by being down after its hold time. Thread-safe.
 */
public final class HoldQueue {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(2);

  private record HeldCall(long expiryNanos, LongConsumer sender, Runnable onRefused) {}

  private final Supplier<Health> health;
  private final Scheduler scheduler;
  private final ArrayDeque<HeldCall> calls = new ArrayDeque<>();

  /** Creates the queue of a destination whose current health {@code health} supplies. */
  public HoldQueue(Supplier<Health> health, Scheduler scheduler) {
    this.health = health;
    this.scheduler = scheduler;
  }

  /**
   * Holds a call. Exactly one of the callbacks runs, later, and must not throw.
   *
   * @param sender gets what is left of {@code timeoutNanos} once the destination is healthy
   * @param onRefused runs if the destination goes down or the timeout passes first
   */
  public synchronized void holdCall(long timeoutNanos, LongConsumer sender, Runnable onRefused) {
    calls.add(new HeldCall(scheduler.nanoTime() + timeoutNanos, sender, onRefused));
    if (calls.size() == 1) {
      scheduler.schedule(0, this::releaseCalls);
    }
  }

  private void releaseCalls() {
    for (HeldCall call = getFirstCall(); call != null; call = advanceQueue()) {
      long timeoutNanos = call.expiryNanos() - scheduler.nanoTime();
      Health current = health.get();
      if (timeoutNanos <= 0 || current == Health.DOWN) {
        call.onRefused().run();
      } else if (current == Health.HEALTHY) {
        call.sender().accept(timeoutNanos);
      } else {
        scheduler.schedule(POLL_NANOS, this::releaseCalls);
        return;
      }
    }
  }

  private synchronized HeldCall getFirstCall() {
    return calls.element();
  }

  /** A call stays queued during its callback, so that only one task releases calls at a time. */
  private synchronized @Nullable HeldCall advanceQueue() {
    calls.remove();
    return calls.peek();
  }
}
