package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.admission.SimulatedService.Model;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An overload reaches a gate that has never seen the bottleneck. */
class StartInOverloadTest {
  @ParameterizedTest
  @CsvSource({"5, 1, 0, true", "5, 1, 0, false", "5, 5, 0, true", "5, 1, 5, true", "2, 5, 0, true"})
  void retrogradeServiceRecoversWhileTheOverloadLasts(
      double loadFactor, int routeCount, int warmUpSeconds, boolean sendsDeadline) {
    for (int seed = 0; seed < 3; seed++) {
      SimulatedService service = new SimulatedService(Model.RETROGRADE, seed);
      service.routeCount = routeCount;
      service.sendsDeadline = sendsDeadline;
      service.offerLoad(0.1, warmUpSeconds);

      service.offerLoad(loadFactor, 12);

      assertThat(service.offerLoad(loadFactor, 5).answeredCount / 5.0)
          .as("seed %d", seed)
          .isGreaterThan(0.9 * Model.RETROGRADE.capacity);
    }
  }

  /** Each route has only one or two requests at the high concurrency. */
  @ParameterizedTest
  @CsvSource({"2, 302", "2, 303", "2, 305", "5, 301", "5, 311", "5, 1000", "5, 1001"})
  void retrogradeServiceOfManyRoutesRecovers(double loadFactor, long seed) {
    SimulatedService service = new SimulatedService(Model.RETROGRADE, seed);
    service.routeCount = 30;

    service.offerLoad(loadFactor, 20);

    assertThat(service.offerLoad(loadFactor, 5).answeredCount / 5.0)
        .isGreaterThan(0.9 * Model.RETROGRADE.capacity);
  }

  @Test
  @ExpectedToFail(
      value = "The service fills with delayed requests before their latency is seen to rise",
      withExceptions = AssertionError.class)
  void retrogradeServiceOfManyRoutesRecoversIfItsRiseIsSeenLate() {
    retrogradeServiceOfManyRoutesRecovers(2, 17);
  }
}
