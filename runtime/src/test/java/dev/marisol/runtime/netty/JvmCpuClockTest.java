package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmCpuClockTest {
  @Test
  void countsThePausesOfCollections() {
    CpuClock clock = new JvmCpuClock();
    long startNanos = System.nanoTime();
    long startCollectionNanos = clock.getCollectionNanos();
    for (int count = 0; count < 5; count++) {
      System.gc();
    }

    // Each collector's total is rounded to a millisecond.
    assertThat(clock.getCollectionNanos() - startCollectionNanos)
        .isPositive()
        .isLessThan(System.nanoTime() - startNanos + MILLISECONDS.toNanos(5));
  }
}
