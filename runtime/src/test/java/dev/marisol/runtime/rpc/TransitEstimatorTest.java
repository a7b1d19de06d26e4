package dev.marisol.runtime.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransitEstimatorTest {
  private static final long CLOCK_OFFSET_SECONDS = -5000;

  private final TransitEstimator estimator = new TransitEstimator();
  private long lagNanos;

  @ParameterizedTest
  @ValueSource(longs = {25, 70, 100, 1000})
  void datesEveryFrameOfTheBacklogOfAPause(long pauseSeconds) {
    for (long start = 0; start < 10 * pauseSeconds; start += 2 * pauseSeconds) {
      long resumeSeconds = start + 2 * pauseSeconds;
      for (long second = start; second < resumeSeconds; second++) {
        long receivedSeconds = second < start + pauseSeconds ? second : resumeSeconds;

        assertThat(estimateDelaySeconds(second, receivedSeconds))
            .isEqualTo(receivedSeconds - second);
      }
    }
  }

  @Test
  void learnsALastingChangeOfTheOffset() {
    estimateDelaySeconds(0, 0);
    for (long second = 1; second < 70; second++) {
      estimateDelaySeconds(second, second + 3);
    }

    assertThat(estimateDelaySeconds(70, 73)).isZero();
  }

  @Test
  void doesNotLearnTheStandingBacklogOfALaggingLoop() {
    estimateDelaySeconds(0, 0);
    lagNanos = SECONDS.toNanos(3);
    for (long second = 1; second < 200; second++) {
      assertThat(estimateDelaySeconds(second, second + 3)).isEqualTo(3);
    }
  }

  private long estimateDelaySeconds(long sentSeconds, long receivedSeconds) {
    return estimator.estimateDelayNanos(
            SECONDS.toNanos(sentSeconds),
            SECONDS.toNanos(receivedSeconds + CLOCK_OFFSET_SECONDS),
            lagNanos)
        / SECONDS.toNanos(1);
  }
}
