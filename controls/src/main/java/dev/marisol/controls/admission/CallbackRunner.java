package dev.marisol.controls.admission;

import dev.marisol.controls.Scheduler;

/**
 * Runs callbacks on the calling thread, up to a stack depth. A callback that closes its permit
 * starts the next waiter's, so a long queue would overflow the stack. Thread-safe.
 */
record CallbackRunner(Scheduler scheduler) {
  private static final int MAX_DEPTH = 32;
  private static final ThreadLocal<Integer> DEPTH = ThreadLocal.withInitial(() -> 0);

  void runCallback(Runnable callback) {
    int depth = DEPTH.get();
    if (depth == MAX_DEPTH) {
      scheduler.schedule(0, callback);
      return;
    }
    DEPTH.set(depth + 1);
    try {
      callback.run();
    } finally {
      DEPTH.set(depth);
    }
  }
}
