package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopPacerTest {
  @ParameterizedTest
  @CsvSource({"2, 0.02, 2", "2, 0.3, 2", "10, 0.02, 10", "10, 0.3, 3"})
  void shortensLongPeriodUnderLoad(long periodMillis, double busyShare, long expectedMillis) {
    LoopPacer pacer =
        new LoopPacer(new PollSchedule(MILLISECONDS.toNanos(periodMillis), List.of(0L)), 0, 0);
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

  @ParameterizedTest
  @CsvSource({
    "true, 3, 0, 15",
    "true, 2, 0, 2",
    "false, 3, 0, 2",
    "true, 3, 3, 7",
    "true, 3, 10, 2"
  })
  void pollsLessOftenForSomeSecondsAfterRepeatedStalls(
      boolean isEnabled, int stallCount, long laterSeconds, long expectedMillis) {
    LoopPacer pacer = new LoopPacer(new PollSchedule(MILLISECONDS.toNanos(2), List.of(0L)), 0, 0);
    pacer.setStallBackoff(isEnabled);
    for (int index = 0; index < stallCount; index++) {
      runIterations(pacer, MILLISECONDS.toNanos(200));
      pacer.beginWait(pacer.getWakeNanos() + MILLISECONDS.toNanos(50), true, Long.MAX_VALUE);
      pacer.endWait(pacer.getPlannedWakeNanos());
    }
    runIterations(pacer, SECONDS.toNanos(laterSeconds));

    assertThat(NANOSECONDS.toMillis(pacer.getWakeNanos() - pacer.getPreviousWakeNanos()))
        .isEqualTo(expectedMillis);
  }

  @Test
  void isolatedStallsDoNotProlongTheBackoff() {
    LoopPacer pacer = new LoopPacer(new PollSchedule(MILLISECONDS.toNanos(2), List.of(0L)), 0, 0);
    pacer.setStallBackoff(true);
    for (long gapMillis : new long[] {200, 200, 200, 4000, 4000, 4000}) {
      runIterations(pacer, MILLISECONDS.toNanos(gapMillis));
      pacer.beginWait(pacer.getWakeNanos() + MILLISECONDS.toNanos(50), true, Long.MAX_VALUE);
      pacer.endWait(pacer.getPlannedWakeNanos());
    }

    assertThat(pacer.isThrottled()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"150, 0, false", "150, 200, true", "50, 0, true"})
  void stopsSleepingIfLongStallsFollowEachOtherAtOnce(
      long stallMillis, long gapMillis, boolean expectedIsSleeping) {
    LoopPacer pacer = new LoopPacer(new PollSchedule(MILLISECONDS.toNanos(2), List.of(0L)), 0, 0);
    pacer.setStallBackoff(true);
    for (int count = 0; count < 8; count++) {
      if (gapMillis > 0) {
        runIterations(pacer, MILLISECONDS.toNanos(gapMillis));
      }
      pacer.beginWait(
          pacer.getWakeNanos() + MILLISECONDS.toNanos(stallMillis), true, Long.MAX_VALUE);
      pacer.endWait(pacer.getPlannedWakeNanos());
    }

    long earlierBackoffNanos = pacer.getBackoffNanos();
    runIterations(pacer, MILLISECONDS.toNanos(300));

    assertThat(pacer.getBackoffNanos() > earlierBackoffNanos).isEqualTo(expectedIsSleeping);
  }

  /** Runs at least two iterations, each with ten events and no work. */
  private static void runIterations(LoopPacer pacer, long durationNanos) {
    long endNanos = pacer.getWakeNanos() + durationNanos;
    for (int count = 0; count < 2 || pacer.getWakeNanos() < endNanos; count++) {
      pacer.recordEvents(10);
      long nowNanos = pacer.getWakeNanos();
      pacer.beginWait(nowNanos, false, nowNanos + MILLISECONDS.toNanos(1));
      pacer.endWait(pacer.getPlannedWakeNanos());
    }
  }
}
