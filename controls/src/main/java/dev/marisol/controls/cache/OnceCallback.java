package dev.marisol.controls.cache;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * The base of a callback that several sources race to complete, such as a reply and a timer. Only
 * the source for which {@link #tryFinish} returns true may pass its outcome on. Thread-safe.
 */
abstract class OnceCallback<T> implements CacheCallback<T> {
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicIntegerFieldUpdater<OnceCallback> FINISH_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(OnceCallback.class, "finishCount");

  private volatile int finishCount;
  private volatile @Nullable Timer timer;

  /** Returns true at its first call only, and cancels the timer. */
  final boolean tryFinish() {
    if (!FINISH_COUNT.compareAndSet(this, 0, 1)) {
      return false;
    }
    Timer started = timer;
    if (started != null) {
      started.cancel();
    }
    return true;
  }

  /** Runs {@code task} after {@code delayNanos}, unless this has finished by then. Call it once. */
  final void runIfUnfinished(Scheduler scheduler, long delayNanos, Runnable task) {
    if (finishCount == 0) {
      Timer started = scheduler.schedule(Math.max(0, delayNanos), task);
      timer = started;
      if (finishCount != 0) {
        started.cancel();
      }
    }
  }
}
