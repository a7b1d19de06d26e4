package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopPacerTest {
  @ParameterizedTest
  @CsvSource({"2, 0.02, 2", "2, 0.3, 2", "10, 0.02, 10", "10, 0.3, 3"})
  void shortensLongPeriodUnderLoad(long periodMillis, double busyShare, long expectedMillis) {
    LoopPacer pacer =
        new LoopPacer(
            new PollSchedule(MILLISECONDS.toNanos(periodMillis), List.of(0L)), 0, () -> 0, 0);
    long wakeNanos = 0;
    long cycleNanos = MILLISECONDS.toNanos(1);
    long maxCycleNanos = 0;
    for (int iteration = 0; iteration < 1000; iteration++) {
      pacer.recordEvents(10);
      long timerNanos = wakeNanos + MILLISECONDS.toNanos(1);
      pacer.beginWait(wakeNanos + (long) (busyShare * (double) cycleNanos), false, timerNanos);
      cycleNanos = pacer.getPlannedWakeNanos() - wakeNanos;
      wakeNanos += cycleNanos;
      maxCycleNanos = iteration < 900 ? 0 : Math.max(maxCycleNanos, cycleNanos);
      pacer.endWait(wakeNanos);
    }
    assertThat(maxCycleNanos).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
