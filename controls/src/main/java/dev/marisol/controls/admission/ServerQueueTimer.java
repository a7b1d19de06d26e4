package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Measures how long a request waits for a server thread, which is before any filter sees it. On
 * virtual threads, a CPU-bound service queues nowhere else. Wrap the server's executor, and the
 * adapters pass the delay to their gate and subtract it from the deadline.
 */
public final class ServerQueueTimer {

  private record Wait(long delayNanos, double busyThreadShare) {
    static final Wait NONE = new Wait(0, 0);
  }

  private static final ThreadLocal<Wait> CURRENT = ThreadLocal.withInitial(() -> Wait.NONE);

  private ServerQueueTimer() {}

  /** Returns an executor that times each task's wait in {@code executor}. */
  public static Executor wrapExecutor(Executor executor) {
    return wrapExecutor(executor, Integer.MAX_VALUE);
  }

  /**
   * As {@link #wrapExecutor(Executor)}, for a pool of at most {@code threadCount} threads. A gate
   * then keeps the last tenth of them from a route that has stalled.
   */
  public static Executor wrapExecutor(Executor executor, int threadCount) {
    AtomicInteger busyCount = new AtomicInteger();
    return task -> {
      long submitNanos = System.nanoTime();
      executor.execute(
          () -> {
            double busyThreadCount = busyCount.incrementAndGet();
            double busyThreadShare =
                threadCount == Integer.MAX_VALUE ? 0 : busyThreadCount / threadCount;
            CURRENT.set(new Wait(System.nanoTime() - submitNanos, busyThreadShare));
            try {
              task.run();
            } finally {
              CURRENT.set(Wait.NONE);
              busyCount.decrementAndGet();
            }
          });
    };
  }

  /**
   * Returns the request of this thread's task. Its deadline, on the system clock, also covers the
   * wait for the thread. Only the task's first request has waited, since the task may go on to
   * serve further requests of its connection.
   */
  public static AdmissionRequest createRequest(RequestContext context, String partition) {
    Wait wait = CURRENT.get();
    CURRENT.set(Wait.NONE);
    Deadline deadline = context.deadline();
    if (wait.delayNanos() > 0 && deadline.getTimeoutNanos() != Deadline.NEVER) {
      deadline =
          Deadline.of(
              NanoClock.SYSTEM,
              deadline.getStartNanos() - wait.delayNanos(),
              deadline.getTimeoutNanos());
    }
    return new AdmissionRequest(
        context.withDeadline(deadline), partition, wait.delayNanos(), wait.busyThreadShare());
  }
}
