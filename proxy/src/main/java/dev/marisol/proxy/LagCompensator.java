package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.admission.Permit;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/**
 * Keeps an event loop's own lag out of the latencies that the gate measures, by pausing each permit
 * until a prompt response would have been read.
 *
 * <p>On a busy loop, a request waits for the end of its iteration, and its response for up to two
 * more. That time grows with the concurrency, so the gate would take it for a queue at a healthy
 * upstream and shed. The gate ignores short pauses, so this has no effect on a loop that keeps up.
 * See journal/proxy.md.
 */
final class LagCompensator {
  private static final int PAUSED_ITERATION_COUNT = 3;

  /** A loop that has ended no iteration for this long, and then runs a timer, has caught up. */
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(2);

  private record PausedPermit(Permit permit, long resumeIteration) {}

  private final ObjLongConsumer<Runnable> scheduler;
  private final Queue<PausedPermit> pausedPermits = new ArrayDeque<>();
  private long iteration;
  private boolean isTimerPending;

  /** {@code scheduler} runs a task on the loop after a delay in nanoseconds. */
  LagCompensator(ObjLongConsumer<Runnable> scheduler) {
    this.scheduler = scheduler;
  }

  void pausePermit(Permit permit) {
    permit.pause();
    pausedPermits.add(new PausedPermit(permit, iteration + PAUSED_ITERATION_COUNT));
    scheduleIdleCheck();
  }

  /** Called after each iteration that has read a request or written something. */
  void endIteration() {
    resumePermits(++iteration);
  }

  private void resumePermits(long endedIteration) {
    while (!pausedPermits.isEmpty() && pausedPermits.element().resumeIteration <= endedIteration) {
      pausedPermits.remove().permit.resume();
    }
  }

  private void scheduleIdleCheck() {
    if (isTimerPending || pausedPermits.isEmpty()) {
      return;
    }
    isTimerPending = true;
    long startIteration = iteration;
    scheduler.accept(
        () -> {
          isTimerPending = false;
          if (iteration == startIteration) {
            resumePermits(Long.MAX_VALUE);
          }
          scheduleIdleCheck();
        },
        IDLE_NANOS);
  }
}
