package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.ManualClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.testing.SlowSimulation;
import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A default gate leaves a service alone unless its latency rises with its concurrency. */
@SlowSimulation
class HealthyServiceTest {
  /** The pinned seeds were found at this peak concurrency, which defines their services. */
  private static final int PINNED_CONCURRENCY = 500;

  @Property(tries = 200, seed = "1")
  void shedsAtMostOneRequestInAThousand(@ForAll long seed) {
    HealthyService service = new HealthyService(seed);

    assertThat(service.measureShedShare(5000)).as("%s", service).isLessThanOrEqualTo(0.001);
  }

  @ParameterizedTest
  @ValueSource(
      longs = {1_000_584, 1_001_337, 1_001_505, 1_002_079, 1_004_801, 1_008_157, 7_003_894})
  void shedsNothingAfterAFalsePositiveOfADetector(long seed) {
    assertThat(new HealthyService(seed, PINNED_CONCURRENCY).measureShedShare(5000)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_001_240, 1_004_044})
  void doesNotTakeSeparateBurstsForOneQueue(long seed) {
    assertThat(new HealthyService(seed, PINNED_CONCURRENCY).measureShedShare(5000)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {9_000_342, 9_001_532, 9_001_719, 9_004_898})
  void doesNotConfirmALimitFromAHeavyTail(long seed) {
    assertThat(new HealthyService(seed).measureShedShare(5000)).isLessThanOrEqualTo(0.001);
  }

  @ParameterizedTest
  @ValueSource(longs = {9_001_949, 9_002_679, 9_003_770, 9_004_672, 9_005_413})
  void doesNotTakeASlowdownInASurgeForContention(long seed) {
    assertThat(new HealthyService(seed, PINNED_CONCURRENCY).measureShedShare(5000)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "150, 10000, 100, 0",
    "1, 111, 2000, 0",
    "1, 200, 10000, 0",
    "1, 250, 25000, 0",
    "40, 60000, 5000, 0",
    "1, 100, 650, 1000",
    "2000, 60000, 30000, 31000"
  })
  void startsEveryRequestAtOnce(
      int burstSize, int intervalMillis, int serviceMillis, int timeoutMillis) {
    ManualClock clock = new ManualClock();
    WorkerGate gate = WorkerGate.builder().scheduler(clock).build();
    for (int index = 1; index <= 4000; index++) {
      Deadline deadline =
          timeoutMillis == 0
              ? Deadline.NONE
              : clock.createDeadline(Duration.ofMillis(timeoutMillis));
      var decision = gate.acquireAsync(RequestContext.DEFAULT.withDeadline(deadline));

      assertThat(decision).isCompletedWithValueMatching(Permit::isGranted);
      clock.schedule(Duration.ofMillis(serviceMillis).toNanos(), decision.join()::close);
      clock.advance(Duration.ofMillis(index % burstSize == 0 ? intervalMillis : 0));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A service that becomes faster during a trial looks as if the limit had helped",
      withExceptions = AssertionError.class)
  void doesNotTakeASpeedUpOfABimodalServiceForContention() {
    assertThat(new HealthyService(528).measureShedShare(5000)).isLessThanOrEqualTo(0.001);
  }
}
