package dev.marisol.controls.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SimulatedService.Model;
import dev.marisol.testing.SlowSimulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@SlowSimulation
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
  @CsvSource({"1.2, 1", "2, 1", "2, 10", "5, 1"})
  void servesNearCapacityIfSharedCoresStartInAnOverload(double loadFactor, int routeCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedService service = new SimulatedService(Model.SHARED_CORES, seed);
      service.routeCount = routeCount;

      assertThat(service.offerLoad(loadFactor, 10).answeredCount / 10.0)
          .as("seed %d", seed)
          .isGreaterThan(0.9 * Model.SHARED_CORES.capacity);
    }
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
  @EnumSource(names = {"MIXED_ROUTES", "RETROGRADE", "HEAVY_TAILED"})
  void shedsLittleBelowCapacityInEveryRun(Model model) {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedService service = new SimulatedService(model, seed);
      service.offerLoad(0.7, 5);

      assertThat(service.offerLoad(0.7, 10).getShedShare()).as("seed %d", seed).isLessThan(0.005);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void leavesARetrogradeCollapseBelowCapacityQuickly(long seed) {
    assertThat(new SimulatedService(Model.RETROGRADE, seed).offerLoad(0.7, 20).getShedShare())
        .isLessThan(0.01);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void doesNotMoveTheQueueOfASlightOverloadIntoTheService(long seed) {
    SimulatedService service = new SimulatedService(Model.POOL, seed);

    service.offerLoad(1.05, 60);

    assertThat(service.gate.getLimit()).isLessThan(6 * Model.POOL.poolSize);
  }

  @Test
  void raisesTheLimitWhenLatencyLeavesNoTimeToQueue() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);
    service.offerLoad(0.7, 5);

    service.slowdownFactor = 24;
    service.offerLoad(1, 20);

    assertThat(service.offerLoad(1, 5).getShedShare()).isLessThan(0.005);
  }

  @Test
  void lowersAnExcessiveLimitDespiteNoise() {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedService service =
          new SimulatedService(Model.MIXED_ROUTES, seed, new ConcurrencyLimit(1, 120, 10_000));
      service.sendsDeadline = false;

      service.offerLoad(2, 15);

      assertThat(service.offerLoad(2, 5).answeredCount / 5.0)
          .as("seed %d", seed)
          .isGreaterThan(0.9 * Model.MIXED_ROUTES.capacity);
    }
  }

  @Test
  void servesASlightOverloadOfMixedRoutesWithoutDeadlines() {
    for (int seed = 0; seed < 5; seed++) {
      SimulatedService service = new SimulatedService(Model.MIXED_ROUTES, seed);
      service.sendsDeadline = false;

      service.offerLoad(1.05, 20);

      assertThat(service.offerLoad(1.05, 20).answeredCount / 20.0)
          .as("seed %d", seed)
          .isGreaterThan(0.8 * Model.MIXED_ROUTES.capacity);
    }
  }

  @Test
  void doesNotHalveTheLimitBelowTheUsualConcurrency() {
    int seedCount = 6;
    double shedShare = 0;
    for (int seed = 1; seed <= seedCount; seed++) {
      SimulatedService service =
          new SimulatedService(Model.HEAVY_TAILED, seed, new ConcurrencyLimit(1, 12, 12));
      shedShare += service.offerLoad(0.7, 200).getShedShare() / seedCount;
    }

    assertThat(shedShare).isLessThan(0.01);
  }

  @Test
  void doesNotCompareASecondSlowdownWithAnOldBaseline() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);
    service.offerLoad(1, 5);
    service.slowdownFactor = 3;
    service.offerLoad(1, 40);

    service.slowdownFactor = 12;

    assertThat(service.offerLoad(1, 15).getShedShare()).isLessThan(0.1);
  }

  @Test
  void shortensTheQueueInALastingOverload() {
    SimulatedService service = new SimulatedService(Model.POOL, 1);
    service.offerLoad(0.7, 5);

    service.offerLoad(2, 10);

    assertThat(service.gate.getQueueDelayNanos()).isLessThan(Duration.ofMillis(150).toNanos());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsMostOfTheCapacityInASuddenTenfoldSlowdown(long seed) {
    SimulatedService service = new SimulatedService(Model.POOL, seed);
    service.offerLoad(0.7, 5);

    service.slowdownFactor = 10;

    assertThat(service.offerLoad(0.7, 20).answeredCount / 20.0)
        .isGreaterThan(0.83 * Model.POOL.capacity / 10);
  }

  @ParameterizedTest
  @CsvSource({"5, 0.94", "24, 0.65"})
  void usesTheKneeOfNormalTrafficInASuddenSlowdown(int factor, double minCapacityShare) {
    int seedCount = 4;
    double goodput = 0;
    for (int seed = 1; seed <= seedCount; seed++) {
      SimulatedService service = new SimulatedService(Model.POOL, seed);
      service.offerLoad(0.7, 10);
      service.slowdownFactor = factor;
      goodput += service.offerLoad(0.7, 20).answeredCount / 20.0 / seedCount;
    }

    assertThat(goodput).isGreaterThan(minCapacityShare * Model.POOL.capacity / factor);
  }

  @Test
  void shedsInTheFirstSecondOfAStallOfAKnownBottleneck() {
    SimulatedService service = new SimulatedService(Model.POOL, 1);
    service.offerLoad(0.7, 10);
    service.offerLoad(0.25, 5);

    service.slowdownFactor = 1000;

    assertThat(service.offerLoad(0.25, 1).getShedShare()).isGreaterThan(0.4);
  }

  @Test
  void admitsOnlyProbesInALongStallWithoutDeadlines() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);
    service.sendsDeadline = false;
    service.offerLoad(0.05, 5);
    service.slowdownFactor = 100_000;
    service.offerLoad(0.05, 33);
    int runningCount = service.gate.getRunningCount();

    service.offerLoad(0.05, 10);

    assertThat(service.gate.getRunningCount()).isBetween(runningCount + 1, runningCount + 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void doesNotTakeTwoSlowdownsForContention(long seed) {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, seed);
    service.offerLoad(0.7, 5);

    service.slowdownFactor = 4;
    service.offerLoad(0.7, 1);
    service.slowdownFactor = 16;

    assertThat(service.offerLoad(0.7, 5).shedCount).isZero();
  }

  @Test
  void doesNotTakeASlowRampForContention() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);

    for (int second = 1; second <= 30; second++) {
      service.slowdownFactor = second / 2.0;
      assertThat(service.offerLoad(0.7, 1).shedCount).isZero();
    }
  }

  @Test
  void admitsOnlyProbesOnceAStallOutlastsTheTimeout() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);
    service.offerLoad(0.25, 5);

    service.slowdownFactor = 100_000;
    service.offerLoad(0.25, 10);
    assertThat(service.gate.getRunningCount()).isLessThan(150);

    service.slowdownFactor = 1;
    service.offerLoad(0.25, 2);
    assertThat(service.offerLoad(0.25, 5).shedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesAndLimitsARouteBesideItsHungRequests(boolean sendsDeadline) {
    SimulatedService service = new SimulatedService(Model.POOL, 1);
    service.sendsDeadline = sendsDeadline;
    service.offerLoad(0.7, 5);
    service.offerLoad(2, 10);
    service.offerLoad(0.5, 3);
    List<CompletableFuture<Permit>> hungRequests =
        Stream.generate(
                () ->
                    service.gate.acquireAsync(
                        new AdmissionRequest(RequestContext.DEFAULT, "route-0", 0)))
            .limit(40)
            .toList();
    service.offerLoad(0.25, 8);

    assertThat(service.offerLoad(0.25, 5).shedCount).isZero();
    assertThat(service.gate.getRunningCount()).isGreaterThanOrEqualTo(40);
    assertThat(service.offerLoad(2, 20).answeredCount / 20.0)
        .isGreaterThan(0.9 * Model.POOL.capacity);
    hungRequests.forEach(decision -> decision.join().close());
    service.offerLoad(0.25, 3);
    assertThat(service.gate.getRunningCount()).isBetween(0, 10);
  }

  @Test
  void doesNotTakeASlowdownWithinTheTimeoutForAStall() {
    SimulatedService service = new SimulatedService(Model.UNLIMITED, 1);
    service.offerLoad(1, 5);

    service.slowdownFactor = 36;

    assertThat(service.offerLoad(1, 5).shedCount).isZero();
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
