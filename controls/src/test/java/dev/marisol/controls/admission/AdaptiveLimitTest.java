package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.admission.SimulatedService.Model;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdaptiveLimitTest {
  private static final int SEED_COUNT = 3;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNLIMITED")
  void servesNearCapacityUnderOverloadAndShedsLittleAfterIt(Model model) {
    double goodput = 0;
    double laterShedShare = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedService service = new SimulatedService(model, seed);
      service.offerLoad(0.7, 5);
      goodput += service.offerLoad(2, 20).answeredCount / 20.0 / SEED_COUNT;
      service.offerLoad(0.7, 3);
      laterShedShare += service.offerLoad(0.7, 5).getShedShare() / SEED_COUNT;
    }

    assertThat(goodput).isGreaterThan(0.9 * model.capacity);
    assertThat(laterShedShare).isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void raisesTheLimitWhenLatencyRisesWithoutOverload(long seed) {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, seed);
    service.offerLoad(1, 5);

    service.slowdownFactor = 5;
    service.offerLoad(1, 4);

    assertThat(service.offerLoad(1, 5).getShedShare()).isLessThan(0.005);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leavesARetrogradeCollapseBelowCapacityQuickly(long seed) {
    assertThat(new SimulatedService(Model.RETROGRADE, seed).offerLoad(0.7, 20).getShedShare())
        .isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void findsThePeakOfARetrogradeService(int routeCount) {
    SimulatedService service = new SimulatedService(Model.RETROGRADE, 1);
    service.routeCount = routeCount;

    service.offerLoad(2, 15);

    assertThat(service.gate.getLimit()).isBetween(5, 11);
  }
}
