package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.fault.CpuQuota;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a paced loop under a {@link CpuQuota}. Unpaced, it polls every 2 ms and uses 0.16 cores. */
class CpuBudgetTest {
  private static final long WAKE_UP_NANOS = MICROSECONDS.toNanos(300);
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(2);

  private final CpuQuota kernel = new CpuQuota(0);
  private long nowNanos;
  private long cpuNanos;
  private long collectionNanos;
  private final CpuClock cpuClock =
      new CpuClock() {
        @Override
        public long getCpuNanos() {
          return cpuNanos;
        }

        @Override
        public long getCollectionNanos() {
          return collectionNanos;
        }
      };
  private final LoopPacer pacer =
      new LoopPacer(new PollSchedule(PERIOD_NANOS, List.of(0L)), 0, cpuClock, 0);
  private double requestCores = 0.01;
  private int stallCount;
  private long maxCycleNanos;

  @ParameterizedTest
  @ValueSource(doubles = {0.03, 0.05, 0.1})
  void loopNeverStallsUnderItsDeclaredQuota(double cores) {
    kernel.setLimit(cores, 0);
    pacer.setPacing(true, cores);
    runIterations(SECONDS.toNanos(10));

    assertThat(stallCount).isZero();
    assertThat((double) cpuNanos / (double) nowNanos).isBetween(0.9 * cores, cores);
    assertThat(maxCycleNanos).isLessThan(MILLISECONDS.toNanos(20));
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 10", "false, 100, 200"})
  void loopLearnsAnUndeclaredLimit(boolean isEnabled, int minStallCount, int maxStallCount) {
    kernel.setLimit(0.05, 0);
    pacer.setPacing(isEnabled, 0);
    runIterations(SECONDS.toNanos(10));

    assertThat(stallCount).isBetween(minStallCount, maxStallCount);
  }

  @Test
  void loopPollsAtItsUsualPeriodSecondsAfterALimitEnds() {
    kernel.setLimit(0.03, 0);
    pacer.setPacing(true, 0);
    runIterations(SECONDS.toNanos(3));
    assertThat(pacer.isThrottled()).isTrue();
    kernel.setLimit(1, nowNanos);
    runIterations(SECONDS.toNanos(7));
    maxCycleNanos = 0;
    runIterations(SECONDS.toNanos(1));

    assertThat(pacer.isThrottled()).isFalse();
    assertThat(maxCycleNanos).isEqualTo(PERIOD_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void onlyThreePausesInQuickSuccessionThrottleTheLoop(int pauseCount, boolean expected) {
    pacer.setPacing(true, 0);
    for (int index = 0; index < pauseCount; index++) {
      runIterations(MILLISECONDS.toNanos(200));
      nowNanos += MILLISECONDS.toNanos(50);
    }
    runIterations(MILLISECONDS.toNanos(10));

    assertThat(pacer.isThrottled()).isEqualTo(expected);
  }

  /** Such stalls are those of steal time. See journal/steal-time.md. */
  @ParameterizedTest
  @CsvSource({"0.01, 25, 40", "0.4, 25, 40", "0.01, 100, 100", "0.4, 20, 500"})
  void dropsAShareThatDoesNotPreventItsStalls(double load, long stallMillis, long gapMillis) {
    requestCores = load;
    pacer.setPacing(true, 0);
    runWithPauses(10, stallMillis, gapMillis);
    long pacedNanos = pacer.getPacedNanos();
    runWithPauses(10, stallMillis, gapMillis);

    assertThat(pacer.getPacedNanos()).isEqualTo(pacedNanos);
    assertThat(pacer.getCpuShare()).isOne();
    assertThat(pacer.isThrottled()).isFalse();
  }

  /** The smaller quota stalls the loop for most of the time, and the larger one does not. */
  @ParameterizedTest
  @CsvSource({"0.03, 2", "0.1, 11"})
  void learnsALimitThatFollowsOtherStalls(double cores, long learningSeconds) {
    pacer.setPacing(true, 0);
    runWithPauses(20, 25, 40);
    kernel.setLimit(cores, nowNanos);
    runIterations(SECONDS.toNanos(learningSeconds));
    stallCount = 0;
    runIterations(SECONDS.toNanos(10));

    // Without a learned share, there are over 100.
    assertThat(stallCount).isLessThan(30);
  }

  @Test
  void keepsItsLearnedShareWhileItStallsNearItsDeclaredQuota() {
    requestCores = 0.03;
    pacer.setPacing(true, 0.06);
    runWithPauses(20, 25, 100);

    assertThat(pacer.getCpuShare()).isLessThan(0.05);
  }

  @ParameterizedTest
  @CsvSource({"25, 200, false", "100, 10, true"})
  void reportsALearnedShareOnlyIfStallsTakeMostOfTheTime(
      long stallMillis, long gapMillis, boolean expected) {
    pacer.setPacing(true, 0);
    runWithPauses(5, stallMillis, gapMillis);

    assertThat(pacer.isThrottled()).isTrue();
    assertThat(pacer.getCpuShare() < 1).isEqualTo(expected);
  }

  @Test
  void stopsReportingALearnedShareSoonAfterItsLastStall() {
    pacer.setPacing(true, 0);
    runWithPauses(5, 100, 10);
    assertThat(pacer.getCpuShare()).isLessThan(1);

    runIterations(MILLISECONDS.toNanos(250));

    assertThat(pacer.getCpuShare()).isOne();
  }

  @Test
  void garbageCollectionsAreNoStalls() {
    pacer.setPacing(true, 0);
    for (int index = 0; index < 10; index++) {
      runIterations(MILLISECONDS.toNanos(200));
      nowNanos += MILLISECONDS.toNanos(50);
      collectionNanos += MILLISECONDS.toNanos(50);
    }
    runIterations(MILLISECONDS.toNanos(10));

    assertThat(pacer.getCpuShare()).isOne();
  }

  @Test
  void isolatedPausesDoNotProlongTheThrottling() {
    pacer.setPacing(true, 0);
    for (long gapMillis : new long[] {200, 200, 200, 4000, 4000, 4000}) {
      runIterations(MILLISECONDS.toNanos(gapMillis));
      nowNanos += MILLISECONDS.toNanos(50);
    }
    runIterations(MILLISECONDS.toNanos(10));

    assertThat(pacer.isThrottled()).isFalse();
  }

  @Test
  void longIterationsOfOwnWorkAreNoStalls() {
    pacer.setPacing(true, 0);
    for (int count = 0; count < 10; count++) {
      nowNanos += MILLISECONDS.toNanos(50);
      cpuNanos += MILLISECONDS.toNanos(50);
      pacer.beginWait(nowNanos, /* hasWork= */ true, Long.MAX_VALUE);
      pacer.endWait(nowNanos);
    }

    assertThat(pacer.getCpuShare()).isOne();
  }

  @Test
  void learnedShareDoesNotDelayWaitingWork() {
    kernel.setLimit(0.03, 0);
    pacer.setPacing(true, 0);
    runIterations(SECONDS.toNanos(3));
    cpuNanos += MILLISECONDS.toNanos(5);

    assertThat(pacer.beginWait(nowNanos, /* hasWork= */ true, Long.MAX_VALUE))
        .isEqualTo(LoopPacer.Wait.NONE);
  }

  /** Other threads, such as the compiler, have taken a third of the quota for a while. */
  @Test
  void waitingWorkGetsTheDeclaredQuotaAlthoughLessWasLearned() {
    kernel.setLimit(0.07, 0);
    pacer.setPacing(true, 0.1);
    // The learned share is reported only just after a stall.
    double minShare = 1;
    while (nowNanos < SECONDS.toNanos(2)) {
      runIterations(MILLISECONDS.toNanos(50));
      minShare = Math.min(minShare, pacer.getCpuShare());
    }
    assertThat(minShare).isLessThan(0.08);
    assertThat(pacer.isThrottled()).isTrue();
    long startNanos = nowNanos;
    for (int count = 0; count < 50; count++) {
      cpuNanos += MILLISECONDS.toNanos(1);
      nowNanos += MILLISECONDS.toNanos(1);
      pacer.beginWait(nowNanos, /* hasWork= */ true, Long.MAX_VALUE);
      nowNanos = pacer.getPlannedWakeNanos();
      pacer.endWait(nowNanos);
    }

    assertThat((double) MILLISECONDS.toNanos(50) / (double) (nowNanos - startNanos))
        .isBetween(0.09, 0.105);
  }

  @Test
  void overloadedLoopSleepsBrieflyAndReportsLag() {
    requestCores = 0.1;
    pacer.setPacing(true, 0.05);
    runIterations(SECONDS.toNanos(1));

    assertThat(maxCycleNanos).isEqualTo(CpuBudget.MAX_CYCLE_NANOS);
    assertThat(pacer.getLagNanos()).isGreaterThan(MILLISECONDS.toNanos(5));
  }

  private void runWithPauses(int pauseCount, long pauseMillis, long gapMillis) {
    for (int index = 0; index < pauseCount; index++) {
      nowNanos += MILLISECONDS.toNanos(pauseMillis);
      runIterations(MILLISECONDS.toNanos(gapMillis));
    }
  }

  private void runIterations(long durationNanos) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      long cycleNanos = pacer.getWakeNanos() - pacer.getPreviousWakeNanos();
      maxCycleNanos = Math.max(maxCycleNanos, cycleNanos);
      long workNanos = WAKE_UP_NANOS + (long) (requestCores * (double) cycleNanos);
      cpuNanos += workNanos;
      nowNanos += workNanos;
      kernel.recordUse(workNanos, nowNanos);
      if (kernel.isThrottled()) {
        stallCount++;
        nowNanos = kernel.getResumeNanos();
        kernel.recordUse(0, nowNanos);
      }
      pacer.recordEvents(10);
      pacer.beginWait(nowNanos, /* hasWork= */ false, nowNanos + MILLISECONDS.toNanos(1));
      nowNanos = pacer.getPlannedWakeNanos();
      pacer.endWait(nowNanos);
    }
  }
}
