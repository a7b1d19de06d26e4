package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdvertisedCapacityTest {
  private static final String CHAIN =
      """
      scale: 0.1
      duration: 1s
      topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
      """;
  private static final String FLUSH = "faults: [{at: 5s, type: flush, target: [booking, cache]}]";
  private static final String RESTART =
      "faults: [{at: 5s, type: restart, target: [booking, cache], duration: 1s}]";

  @TempDir Path outputDirectory;

  @Test
  void eightyPercentOfItRecoversFromEmptyCachesAndAllOfItDoesNot() throws Exception {
    double capacity = measureUnscaledCapacity(RESTART);

    assertThat(simulateSlowRefill(0.8 * capacity, FLUSH).verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(simulateSlowRefill(0.8 * capacity, RESTART).verdict()).isEqualTo(Verdict.RECOVERED);
    assertThat(simulateSlowRefill(capacity, RESTART).verdict()).isEqualTo(Verdict.DEGRADED);
    // A flush keeps the popularity counts, for whose loss the capacity is 17% lower.
    assertThat(simulateSlowRefill(capacity / 0.83, FLUSH).verdict()).isEqualTo(Verdict.DEGRADED);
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

  @Test
  @ExpectedToFail(
      value = "The answered rate of a throttled gateway swings from second to second",
      withExceptions = AssertionError.class)
  void isAtMostTheAnsweredRateOfAGatewayWithSpareWorkersAndNoSpareCpu() throws Exception {
    for (int seed = 1; seed <= 8; seed++) {
      assertCapacityIsNearAnsweredRate(seed, 9, 10, 0.7);
    }
  }

  /** Some seconds have no reading, so the mean may be far below the answered rate. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void meanIsAtMostTheAnsweredRateOfAGatewayWithSpareWorkersAndNoSpareCpu(int seed)
      throws Exception {
    assertCapacityIsNearAnsweredRate(seed, 5, 10, 0.1);
  }

  private void assertCapacityIsNearAnsweredRate(
      int seed, int fromSecond, int toSecond, double minShare) throws Exception {
    List<Figures> seconds =
        simulateChain(
                "seed: %d\n".formatted(seed)
                    + """
        recovery_window: 1s
        inventory: {trains: 50, days: 20}
        workload: {rate: 20000}
        gateway: {capacity: 500000}
        faults:
          - {at: 3s, type: cpu_limit, target: gateway, cpu: 0.12, duration: 8s}
          - {at: 3s, type: surge, factor: 4, duration: 8s}
        """)
            .timeline()
            .subList(fromSecond, toSecond);

    assertThat(
            seconds.stream()
                .mapToDouble(second -> second.get(Figure.GOODPUT))
                .average()
                .orElseThrow())
        .isLessThan(0.9);
    double answeredRate =
        seconds.stream()
            .mapToDouble(second -> second.get(Figure.REQUEST_RATE) * second.get(Figure.GOODPUT))
            .average()
            .orElseThrow();
    assertThat(
            seconds.stream()
                .mapToDouble(second -> second.get(Figure.ADVERTISED_CAPACITY))
                .filter(Double::isFinite)
                .average()
                .orElse(Double.NaN))
        .isBetween(minShare * answeredRate, 1.1 * answeredRate);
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
    return CheckedSimulation.runAndCheck(CHAIN + keys, "on", SimulationHooks.NONE, outputDirectory);
  }
}
