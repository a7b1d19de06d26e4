package dev.marisol.controls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Thread helpers for the concurrency tests. */
public final class Threads {
  private static final long TIMEOUT_SECONDS = 60;

  public interface SeededTask {
    void run(Random random) throws Exception;
  }

  private Threads() {}

  /** Runs {@code task} on {@code threadCount} threads at once, and rethrows any failure. */
  public static void runConcurrently(int threadCount, SeededTask task) throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(threadCount);
    List<FutureTask<Void>> futures = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      Random random = new Random(index);
      FutureTask<Void> future =
          new FutureTask<>(
              () -> {
                barrier.await();
                task.run(random);
                return null;
              });
      futures.add(future);
      new Thread(future).start();
    }
    for (FutureTask<Void> future : futures) {
      future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos)
          .as("nanoseconds spent waiting for the condition")
          .isLessThan(TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS));
      Thread.sleep(1);
    }
  }
}
