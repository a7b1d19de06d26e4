package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.marisol.controls.Threads;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetryingLockTest {
  private final RetryingLock lock = new RetryingLock();

  @Test
  void interruptedThreadWaitsOnATimerAndKeepsItsInterrupt() throws Exception {
    FutureTask<Boolean> isInterrupted =
        new FutureTask<>(
            () -> {
              Thread.currentThread().interrupt();
              return lock.callLocked(Thread::interrupted);
            });
    Thread waiter = new Thread(isInterrupted);

    boolean hasRunConcurrently =
        lock.callLocked(
            () -> {
              waiter.start();
              assertThatNoException()
                  .isThrownBy(
                      () ->
                          Threads.waitUntil(() -> waiter.getState() == Thread.State.TIMED_WAITING));
              return isInterrupted.isDone();
            });

    assertThat(hasRunConcurrently).isFalse();
    assertThat(isInterrupted.get(60, TimeUnit.SECONDS)).isTrue();
  }
}
