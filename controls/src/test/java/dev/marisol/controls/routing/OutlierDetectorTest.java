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
  void ejectsFailingEndpointForLongerEachTime() {
    for (int seconds : new int[] {1, 2, 4, 8, 8}) {
      recordFailures(2);
      clock.advance(Duration.ofSeconds(seconds).minusMillis(1));
      assertThat(listEjected()).containsExactly(2);
      clock.advance(Duration.ofMillis(1));
      assertThat(listEjected()).isEmpty();
    }
  }

  @Test
  void ejectsNoneWhenAllFailAlike() {
    RandomGenerator random = new SplittableRandom(1);
    for (int count = 0; count < 100_000; count++) {
      if (random.nextDouble() < 0.3) {
        detector.recordFailure(count % 4);
      } else {
        detector.recordSuccess(count % 4);
      }
    }

    assertThat(detector.getEjectionCount()).isZero();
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

  private void recordFailures(int index) {
    for (int count = 0; count < 10; count++) {
      detector.recordFailure(index);
    }
  }

  private void recordLatencies(int... millis) {
    for (int index = 0; index < millis.length; index++) {
      detector.recordLatency(index, MILLISECONDS.toNanos(millis[index]));
    }
  }

  private List<Integer> listEjected() {
    return IntStream.range(0, 4).filter(detector::isEjected).boxed().toList();
  }
}
