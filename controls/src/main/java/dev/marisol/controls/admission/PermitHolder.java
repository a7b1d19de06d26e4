package dev.marisol.controls.admission;

import java.util.Collection;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.AbstractQueuedSynchronizer;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One task of a request: the permits that it holds, and the thread that runs it. Thread-safe. */
final class PermitHolder {
  final Collection<SharedPermit> permits;

  /** Null once the task has ended. Its permits may stay open, as in an asynchronous request. */
  volatile @Nullable Thread thread;

  PermitHolder(Collection<SharedPermit> permits, @Nullable Thread thread) {
    this.permits = new CopyOnWriteArrayList<>(permits);
    this.thread = thread;
  }

  /** Returns whether it holds a permit or can still acquire one. */
  boolean isActive() {
    return thread != null || permits.stream().anyMatch(permit -> !permit.isClosed());
  }

  /**
   * Returns whether it has no thread, or its thread waits for another one, as on a future or a
   * latch. Computing, blocking I/O, sleeping and lock contention are work.
   *
   * @param blockingThread a thread that is about to wait, or null
   */
  @SuppressWarnings("ReferenceEquality")
  boolean isWaiting(@Nullable Thread blockingThread) {
    Thread current = thread;
    if (current == null || current == blockingThread) {
      return true;
    }
    Object blocker = LockSupport.getBlocker(current);
    return blocker == null ? isInUntimedWait(current) : !isLock(blocker);
  }

  /** The second read of the blocker excludes a wait for a lock that began after the first. */
  private static boolean isInUntimedWait(Thread thread) {
    Thread.State state = thread.getState();
    return state == Thread.State.TERMINATED
        || (state == Thread.State.WAITING && LockSupport.getBlocker(thread) == null);
  }

  private static boolean isLock(Object blocker) {
    return blocker instanceof AbstractQueuedSynchronizer
        && blocker.getClass().getPackageName().equals(LockSupport.class.getPackageName());
  }
}
