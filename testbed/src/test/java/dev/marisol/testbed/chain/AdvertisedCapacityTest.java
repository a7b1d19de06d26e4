package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@SlowSimulation
class AdvertisedCapacityTest {
  private static final String CHAIN =
      """
      scale: 0.1
      duration: 1s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
      """;
  private static final String FLUSH =
      "faults: [{at: 5s, type: flush, target: [gateway, booking, cache]}]";
  private static final String RESTART =
      "faults: [{at: 5s, type: restart, target: [gateway, booking, cache], duration: 1s}]";

  @TempDir Path outputDirectory;

  @Test
  void eightyPercentOfItRecoversFromEmptyCachesAndATenthMoreThanItDoesNot() throws Exception {
    double capacity = measureUnscaledCapacity(RESTART);

    assertThat(simulateSlowRefill(0.8 * capacity, FLUSH).verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(simulateSlowRefill(0.8 * capacity, RESTART).verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(simulateSlowRefill(1.1 * capacity, RESTART).verdict()).isEqualTo(Verdict.DEGRADED);
    // A flush keeps the popularity counts, for whose loss the capacity is 17% lower.
    assertThat(simulateSlowRefill(capacity / 0.83, FLUSH).verdict()).isEqualTo(Verdict.DEGRADED);
  }

  @Test
  @ExpectedToFail(
      value =
          "The margin that makes 80% of a small chain's capacity recover lets all of it recover too",
      withExceptions = AssertionError.class)
  void allOfItDoesNotRecoverFromARestart() throws Exception {
    assertThat(simulateSlowRefill(measureUnscaledCapacity(RESTART), RESTART).verdict())
        .isEqualTo(Verdict.DEGRADED);
  }

  /** This seed has the highest estimate of eight seeds. */
  @Test
  void eightyPercentOfItRecoversDespiteTheSamplingErrorOfASmallChain() throws Exception {
    String keys = "seed: 3\n" + RESTART;

    assertThat(simulateSlowRefill(0.8 * measureUnscaledCapacity(keys), keys).verdict())
        .isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void isNotLoweredByTheFixedCpuCostOfAQuietShard() throws Exception {
    Figures second =
        CheckedSimulation.runAndCheck(
                """
        scale: 1
        duration: 1s
        recovery_window: 60s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 3}
        inventory: {trains: 200, days: 1}
        workload: {rate: 500, booking_share: 0.02, train_skew: 2}
        cache: {ttl: 1h}
        store: {capacity: 3000, cpu: 1}
        """,
                "on",
                SimulationHooks.NONE,
                outputDirectory)
            .timeline()
            .subList(5, 60)
            .stream()
            .min(Comparator.comparingDouble(figures -> figures.get(Figure.ADVERTISED_CAPACITY)))
            .orElseThrow();

    assertThat(second.get(Figure.ADVERTISED_CAPACITY)).isGreaterThan(0.8 * 3000);
  }

  /** Before the surge, polls take most of the CPU that the booking node uses. */
  @Test
  void isNotKeptAtTheEstimateOfANearlyIdleChainWhileSaturated() throws Exception {
    Figures second =
        simulateChain(
                """
                recovery_window: 1s
                cpu_scale: 1
                inventory: {trains: 500, days: 20}
                workload: {rate: 200}
                booking: {cpu: 0.03}
                faults: [{at: 5s, type: surge, factor: 300, duration: 6s}]
                """)
            .timeline()
            .get(9);

    double answeredRate = second.get(Figure.REQUEST_RATE) * second.get(Figure.GOODPUT);
    assertThat(second.get(Figure.ADVERTISED_CAPACITY))
        .isBetween(0.3 * answeredRate, 1.1 * answeredRate);
  }

  /** The keys to refill are the same, however many nodes have them. */
  @Test
  void doesNotFallWithTheLossOfBookingNodesThatAreNotTheLimit() throws Exception {
    String yaml =
        """
        scale: 0.1
        duration: 1s
        recovery_window: 20s
        topology: {gateways: 2, booking_nodes: 6, cache_nodes: 2, store_shards: 1}
        store: {capacity: 20000}
        faults: [{at: 8s, type: kill, target: [booking-1, booking-3, booking-5]}]
        """;

    List<Figures> seconds =
        CheckedSimulation.runAndCheck(yaml, "on", SimulationHooks.NONE, outputDirectory).timeline();

    assertThat(seconds.get(25).get(Figure.ADVERTISED_CAPACITY))
        .isGreaterThan(0.85 * seconds.get(7).get(Figure.ADVERTISED_CAPACITY));
  }

  @Test
  void staysAtTheAnsweredRateInALongSlowdown() throws Exception {
    Figures during =
        simulateChain(
                "recovery_window: 5s\nfaults: [{at: 5s, type: slowdown, target: store, factor: 8, duration: 20s}]")
            .periods()
            .duringTrigger();

    assertThat(during.get(Figure.ADVERTISED_CAPACITY))
        .isCloseTo(
            during.get(Figure.REQUEST_RATE) * during.get(Figure.GOODPUT), withinPercentage(10));
  }

  /**
   * The goodput of one second swings with the waves of retries. So the highest reading of any
   * second is compared with a steady load that the same gateway answers in full.
   */
  @ParameterizedTest
  @CsvSource({"on-without-edge-cache, 4", "on, 6"})
  void isAtMostTheAnsweredRateOfAGatewayWithSpareWorkersAndNoSpareCpu(
      String controls, double surgeFactor) throws Exception {
    double highestCapacity = 0;
    for (int seed = 1; seed <= 8; seed++) {
      List<Figures> seconds = simulateThrottledGateway(controls, seed, surgeFactor);
      double answeredRate =
          computeMean(
              seconds, second -> second.get(Figure.REQUEST_RATE) * second.get(Figure.GOODPUT));
      // Some seconds have no reading.
      DoubleSummaryStatistics capacities =
          seconds.stream()
              .mapToDouble(second -> second.get(Figure.ADVERTISED_CAPACITY))
              .filter(Double::isFinite)
              .summaryStatistics();

      assertThat(computeMean(seconds, second -> second.get(Figure.GOODPUT))).isLessThan(0.9);
      assertThat(capacities.getAverage()).isBetween(0.1 * answeredRate, 1.1 * answeredRate);
      assertThat(capacities.getMax()).as("seed %d", seed).isGreaterThan(0.7 * answeredRate);
      highestCapacity = Math.max(highestCapacity, capacities.getMax());
    }

    assertThat(simulateThrottledGateway(controls, 1, highestCapacity / 1.1 / 2000))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isGreaterThan(0.99));
  }

  @Test
  @ExpectedToFail(
      value = "The answered rate of a throttled gateway swings from second to second",
      withExceptions = AssertionError.class)
  void isNearTheAnsweredRateOfOneSecondOfAThrottledGateway() throws Exception {
    for (int seed = 1; seed <= 8; seed++) {
      Figures second = simulateThrottledGateway("on-without-edge-cache", seed, 4).get(4);
      double answeredRate = second.get(Figure.REQUEST_RATE) * second.get(Figure.GOODPUT);

      assertThat(second.get(Figure.GOODPUT)).isLessThan(0.9);
      assertThat(second.get(Figure.ADVERTISED_CAPACITY))
          .as("seed %d", seed)
          .isBetween(0.7 * answeredRate, 1.1 * answeredRate);
    }
  }

  @Test
  void eightyPercentOfItIsServedByAGatewayWhoseQuotaWasUnused() throws Exception {
    String keys =
        """
        recovery_window: 1s
        inventory: {trains: 50, days: 20}
        workload: {rate: 20000}
        gateway: {capacity: 500000, cpu: 0.22}
        faults: [{at: 5s, type: surge, factor: %s, duration: 4s}]
        """;
    double capacity =
        simulateChain(keys.formatted(1.01)).periods().preTrigger().get(Figure.ADVERTISED_CAPACITY);

    Figures during = simulateChain(keys.formatted(0.8 * capacity / 2000)).periods().duringTrigger();

    assertThat(during.get(Figure.GOODPUT)).isGreaterThan(0.9);
  }

  @Test
  @ExpectedToFail(
      value = "Polls take most of the CPU of a quiet node, and count as the cost of its requests",
      withExceptions = AssertionError.class)
  void isAtALowLoadOverHalfOfARateThatTheSameQuotaServes() throws Exception {
    RunResult result =
        simulateChain(
            """
            recovery_window: 1s
            inventory: {trains: 500, days: 20}
            workload: {rate: 500, booking_share: 0.05}
            store: {capacity: 50000}
            gateway: {cpu: 0.3}
            faults: [{at: 5s, type: surge, factor: 40, duration: 3s}]
            """);
    Figures during = result.periods().duringTrigger();

    assertThat(result.periods().preTrigger().get(Figure.ADVERTISED_CAPACITY))
        .isGreaterThan(0.5 * during.get(Figure.REQUEST_RATE) * during.get(Figure.GOODPUT));
  }

  /** Returns seconds 5 to 9 of a surge from 2,000 requests/s. */
  private List<Figures> simulateThrottledGateway(String controls, int seed, double surgeFactor)
      throws Exception {
    return simulateChain(
            controls,
            """
        seed: %d
        recovery_window: 1s
        inventory: {trains: 50, days: 20}
        workload: {rate: 20000}
        gateway: {capacity: 500000}
        faults:
          - {at: 3s, type: cpu_limit, target: gateway, cpu: 0.12, duration: 8s}
          - {at: 3s, type: surge, factor: %s, duration: 8s}
        """
                .formatted(seed, surgeFactor))
        .timeline()
        .subList(5, 10);
  }

  private static double computeMean(List<Figures> seconds, ToDoubleFunction<Figures> measure) {
    return seconds.stream().mapToDouble(measure).average().orElseThrow();
  }

  private double measureUnscaledCapacity(String keys) throws Exception {
    return simulateSlowRefill(45_000, keys).periods().preTrigger().get(Figure.ADVERTISED_CAPACITY)
        / 0.1;
  }

  private RunResult simulateSlowRefill(double unscaledRate, String keys) throws Exception {
    return simulateChain(
        """
        workload: {rate: %d}
        cache: {ttl: 10m}
        store: {capacity: 1200}
        %s
        """
            .formatted(Math.round(unscaledRate), keys));
  }

  private RunResult simulateChain(String keys) throws Exception {
    return simulateChain("on", keys);
  }

  private RunResult simulateChain(String controls, String keys) throws Exception {
    return CheckedSimulation.runAndCheck(
        CHAIN + keys, controls, SimulationHooks.NONE, outputDirectory);
  }
}
