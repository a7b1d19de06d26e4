package dev.marisol.controls.admission;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * A reentrant lock whose waiters also retry on their own timers. Thread-safe.
 *
 * <p>A monitor wakes its next waiter only after the previous one has run. On overloaded virtual
 * threads each of those steps waits in the scheduler's queue, so one preemption of the owner starts
 * a lock convoy that outlasts the overload. See journal/adaptive-limit.md.
 */
final class RetryingLock {
  private static final long RETRY_MILLIS = 5;

  /** The lock is held for about 100 ns, and parking a thread costs several microseconds. */
  private static final int MAX_SPIN_COUNT = 128;

  private final ReentrantLock lock = new ReentrantLock();

  /** Runs {@code action} under the lock. An interrupt stays pending, as with a monitor. */
  <T> T callLocked(Supplier<T> action) {
    lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }

  void unlock() {
    lock.unlock();
  }

  void lock() {
    boolean isInterrupted = false;
    boolean isAcquired = lock.tryLock();
    for (int spinCount = 0; !isAcquired && spinCount < MAX_SPIN_COUNT; spinCount++) {
      Thread.onSpinWait();
      isAcquired = !lock.isLocked() && lock.tryLock();
    }
    while (!isAcquired) {
      try {
        isAcquired = lock.tryLock(RETRY_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
