package dev.marisol.controls.admission;

import java.util.concurrent.Executor;

/**
 * Measures how long a request waits for a server thread, which is before any filter sees it. On
 * virtual threads, a CPU-bound service queues nowhere else. Wrap the server's executor, and the
 * adapters pass the delay to their gate and subtract it from the deadline.
 */
public final class ServerQueueTimer {
  private static final ThreadLocal<Long> DELAY_NANOS = ThreadLocal.withInitial(() -> 0L);

  private ServerQueueTimer() {}

  /** Returns an executor that times each task's wait in {@code executor}. */
  public static Executor wrapExecutor(Executor executor) {
    return task -> executor.execute(wrapTask(task));
  }

  /** Returns a task that records the time from now until it runs. */
  public static Runnable wrapTask(Runnable task) {
    long submitNanos = System.nanoTime();
    return () -> {
      DELAY_NANOS.set(System.nanoTime() - submitNanos);
      try {
        task.run();
      } finally {
        DELAY_NANOS.set(0L);
      }
    };
  }

  /**
   * Returns the wait of this thread's task, or 0 if it is not timed. Later calls return 0, since
   * the task may go on to serve further requests of its connection.
   */
  public static long takeDelayNanos() {
    long delayNanos = DELAY_NANOS.get();
    DELAY_NANOS.set(0L);
    return delayNanos;
  }
}
