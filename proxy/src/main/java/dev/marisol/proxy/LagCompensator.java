package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.admission.Permit;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Keeps the lag of a saturated event loop out of the latencies that the gate measures, by pausing
 * each permit until a prompt response would have been read.
 *
 * <p>On such a loop, a response waits in its socket for up to two iterations. The gate would take
 * that for a queue at the upstream, and shed. A refusal needs half of the system calls of an
 * answer, so at twice the loop's capacity no CPU would remain for answers. Left alone, the excess
 * waits in the kernel's accept queue, at no cost. See journal/proxy.md.
 */
final class LagCompensator {
  // An iteration that is long but admits few requests is a pause of the process, not a backlog.
  private static final long MIN_SATURATED_NANOS = MILLISECONDS.toNanos(5);
  private static final int MIN_SATURATED_COUNT = 32;

  /** Iterations differ in length, so one short iteration does not end the saturation. */
  private static final long SATURATION_MEMORY_NANOS = MILLISECONDS.toNanos(250);

  /** The iteration that sends the request, and the two in which a prompt response is read. */
  private static final int PAUSED_ITERATION_COUNT = 3;

  private record PausedPermit(Permit permit, long resumeIteration) {}

  private final NanoClock clock;
  private final Executor idleExecutor;
  private final Queue<PausedPermit> pausedPermits = new ArrayDeque<>();
  private long iteration;
  private long startNanos;
  private long saturationEndNanos;
  private int permitCount;
  private boolean isSaturated;

  /** {@code idleExecutor} runs a task after about a millisecond. */
  LagCompensator(NanoClock clock, Executor idleExecutor) {
    this.clock = clock;
    this.idleExecutor = idleExecutor;
  }

  void addPermit(Permit permit) {
    if (permitCount++ == 0) {
      startNanos = clock.nanoTime();
    }
    if (isSaturated) {
      permit.pause();
      pausedPermits.add(new PausedPermit(permit, iteration + PAUSED_ITERATION_COUNT));
    }
  }

  /** Called after each iteration that has written something. */
  void endIteration() {
    if (isSaturated || permitCount >= MIN_SATURATED_COUNT) {
      long nowNanos = clock.nanoTime();
      if (permitCount >= MIN_SATURATED_COUNT && nowNanos - startNanos >= MIN_SATURATED_NANOS) {
        saturationEndNanos = nowNanos + SATURATION_MEMORY_NANOS;
        isSaturated = true;
      } else if (nowNanos - saturationEndNanos >= 0) {
        isSaturated = false;
      }
    }
    permitCount = 0;
    iteration++;
    while (!pausedPermits.isEmpty() && pausedPermits.element().resumeIteration <= iteration) {
      pausedPermits.remove().permit.resume();
    }
    if (!pausedPermits.isEmpty()) {
      long endedIteration = iteration;
      idleExecutor.execute(
          () -> {
            if (iteration == endedIteration) {
              endIteration();
            }
          });
    }
  }
}
