package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.ManualClock;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutlierDetectorTest {
  private final ManualClock clock = new ManualClock();
  private final OutlierDetector detector = new OutlierDetector(4, Duration.ofMillis(100), clock);

  @Test
  void ejectsFailingEndpointUntilThreeTrialsInARowSucceed() {
    recordFailures(2);
    IntStream.range(0, 10).forEach(count -> detector.recordSuccess(2));
    clock.advance(Duration.ofMillis(400));
    for (boolean succeeds : new boolean[] {true, true, false, true, true, true}) {
      assertThat(listEjected()).containsExactly(2);
      assertThat(detector.tryStartTrial(2)).isFalse();
      clock.advance(Duration.ofMillis(100));
      assertThat(detector.tryStartTrial(2)).isTrue();
      if (succeeds) {
        detector.recordSuccess(2);
      } else {
        detector.recordFailure(2);
      }
    }

    assertThat(listEjected()).isEmpty();
  }

  @Test
  void ejectsNoneWhenAllFailAlike() {
    RandomGenerator random = new SplittableRandom(1);
    for (int count = 0; count < 100_000; count++) {
      clock.advance(Duration.ofMillis(1));
      if (random.nextDouble() < 0.3) {
        detector.recordFailure(count % 4);
      } else {
        detector.recordSuccess(count % 4);
      }
    }

    assertThat(detector.getEjectionCount()).isZero();
  }

  @Test
  void ignoresOneBurstOfFailures() {
    for (int count = 0; count < 50; count++) {
      IntStream.of(0, 1, 3).forEach(detector::recordSuccess);
      clock.advance(Duration.ofMillis(1));
      detector.recordFailure(2);
    }

    assertThat(listEjected()).isEmpty();
  }

  @Test
  void ejectsAtMostHalf() {
    recordLatencies(1, 1, 1, 500);
    recordFailures(0);
    recordFailures(1);

    assertThat(listEjected()).containsExactly(0, 3);
  }

  @Test
  void judgesLatencyAgainstSiblings() {
    recordLatencies(1, 1, 90, 500);
    assertThat(listEjected()).containsExactly(3);

    recordLatencies(400, 400, 400, 500);
    assertThat(listEjected()).isEmpty();
  }

  @Test
  void ejectsNoneWhenAllBecomeSlowAtOnce() {
    recordLatencies(1, 1, 1, 1);
    recordLatencies(260, 260, 260, 260);
    recordLatencies(260, 260, 260, 600);

    assertThat(detector.getEjectionCount()).isZero();
  }

  private void recordFailures(int index) {
    for (int count = 0; count < 10; count++) {
      IntStream.range(0, 4).filter(other -> other != index).forEach(detector::recordSuccess);
      clock.advance(Duration.ofMillis(20));
      detector.recordFailure(index);
    }
  }

  private void recordLatencies(int... millis) {
    recordLatenciesOnce(millis);
    clock.advance(Duration.ofMillis(50));
    recordLatenciesOnce(millis);
  }

  private void recordLatenciesOnce(int... millis) {
    for (int index = 0; index < millis.length; index++) {
      detector.recordLatency(index, MILLISECONDS.toNanos(millis[index]));
    }
  }

  private List<Integer> listEjected() {
    return IntStream.range(0, 4).filter(detector::isEjected).boxed().toList();
  }
}
