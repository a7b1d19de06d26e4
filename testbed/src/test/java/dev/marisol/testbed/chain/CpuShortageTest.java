package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Controls on, while nodes have less CPU than they would use. */
@SlowSimulation
class CpuShortageTest {
  @TempDir Path outputDirectory;

  /** The requests need 0.016 cores, and polling every millisecond 0.16. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void gatewayWithTooLittleCpuForItsWakeUpsStopsStalling(int seed) throws Exception {
    RunResult result =
        simulateChain(
            seed,
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
            workload: {rate: 1000}
            faults: [{at: 5s, type: cpu_limit, target: gateway, cpu: 0.07, duration: 10s}]
            """);

    assertThat(result.loss().lostRequests()).isZero();
    assertThat(result.periods().duringTrigger().get(Figure.P50_LATENCY_MS)).isLessThan(20);
  }

  /**
   * The chain of the stored incident 8100225. With the costs of its recorded result, the wake-ups
   * and pings of its booking nodes fill their quota, and without pacing the first two seeds stay
   * degraded.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesAtTheirQuotaRecoverFromRetriesBehindASlowLink(int seed) throws Exception {
    assertNodesAtTheirQuotaRecover(
        seed, JsonFiles.readResource(CpuCosts.class, "/cpu-costs-of-stored-incidents.json"));
  }

  /** Pacing alone is not enough here, since a throttled node's pings would fill its quota. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesAtTheirQuotaRecoverWithTheShippedCosts(int seed) throws Exception {
    assertNodesAtTheirQuotaRecover(seed, CpuCosts.SHIPPED);
  }

  private void assertNodesAtTheirQuotaRecover(int seed, CpuCosts costs) throws Exception {
    String yaml =
        """
        seed: %d
        duration: 1s
        recovery_window: 4s
        topology: {gateways: 5, booking_nodes: 10, cache_nodes: 20, store_shards: 8}
        inventory: {trains: 50, days: 20}
        workload: {rate: 330}
        rider: {timeout: 150ms, protocol: http1, cooperative: false}
        gateway: {cpu: 0.071}
        booking: {cpu: 0.047}
        faults: [{at: 5s, type: delay, target: booking, latency: 40ms, duration: 4300ms}]
        """
            .formatted(seed);

    RunResult result =
        CheckedSimulation.runAndCheck(
            yaml, "on", SimulationHooks.chargeCosts(costs), outputDirectory);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  /** A hedge needs a connection, and each further connection delays every answer. */
  @Test
  void http1GatewaysAcceptNoConnectionUntilTheirHedgesHaveEnded() throws Exception {
    RunResult result =
        simulateChain(
            11,
            """
            topology: {gateways: 3, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
            workload: {rate: 11100}
            rider: {timeout: 250ms, protocol: http1}
            gateway: {cpu: 0.329}
            faults: [{at: 5s, type: surge, factor: 2, duration: 2s}]
            """);

    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  /** Each gateway needs 0.1 cores, so it could serve 30%. The limit is half of that. */
  @Test
  @ExpectedToFail(
      value = "Compiling the code of a first overload takes half of the quota",
      withExceptions = AssertionError.class)
  void http1GatewaysWithAThirdOfTheirCpuKeepServingRiders() throws Exception {
    RunResult result =
        simulateChain(
            1,
            """
            topology: {gateways: 2, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
            workload: {rate: 2100}
            rider: {protocol: http1}
            faults: [{at: 5s, type: cpu_limit, target: gateway, cpu: 0.03, duration: 5s}]
            """);

    assertThat(result.timeline().subList(6, 9))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isGreaterThan(0.15));
  }

  /** The slowed gateway serves 667 requests/s, and its riders are half of all. */
  @Test
  void advertisedCapacityIsThatOfTheBusiestNodeOfATier() throws Exception {
    RunResult result =
        simulateChain(
            1,
            """
            topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}
            workload: {rate: 1000}
            rider: {cooperative: false}
            gateway: {capacity: 4000}
            faults: [{at: 3s, type: slowdown, target: gateway-0, factor: 3, duration: 8s}]
            """);

    assertThat(result.timeline().get(9).get(Figure.ADVERTISED_CAPACITY)).isBetween(1200.0, 1450.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"slowdown, factor: 10", "error"})
  void faultyLeaderIsReplacedWhileItPollsLessOften(String fault) throws Exception {
    RunResult result =
        simulateChain(
            1,
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
            workload: {rate: 500, booking_share: 1}
            store: {capacity: 1000, cpu: 2}
            faults:
              - {at: 12s, type: pause, target: store-0-leader, duration: 40ms}
              - {at: 12200ms, type: pause, target: store-0-leader, duration: 40ms}
              - {at: 12400ms, type: pause, target: store-0-leader, duration: 40ms}
              - {at: 12700ms, type: %s, target: store-0-leader, duration: 10s}
            """
                .formatted(fault));

    assertThat(result.loss().lostBookings()).isLessThan(500);
  }

  @Test
  void twoStallsOfEveryReplicaLoseNoBooking() throws Exception {
    RunResult result =
        simulateChain(
            1,
            """
            topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
            workload: {rate: 500, booking_share: 1}
            store: {capacity: 1000}
            faults:
              - {at: 5s, type: pause, target: store, duration: 80ms}
              - {at: 5085ms, type: pause, target: store, duration: 80ms}
            """);

    assertThat(result.loss().lostBookings()).isZero();
  }

  /** The pauses leave 62% of a core, whatever the load. See journal/steal-time.md. */
  @ParameterizedTest
  @ValueSource(ints = {45_000, 70_000})
  void gatewayStopsRefusingAfterAnOverloadAlthoughItsStallsContinue(int rate) throws Exception {
    StringBuilder keys =
        new StringBuilder(
            """
            topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
            workload: {rate: %d, booking_share: 0.002}
            cache: {ttl: 2s}
            trigger: {at: 2s, duration: 1s}
            faults:
              - {at: 2s, type: surge, factor: 4, duration: 1s}
            """
                .formatted(rate));
    for (int millis = 1500; millis < 9000; millis += 65) {
      keys.append(
          "  - {at: %dms, type: pause, target: gateway, duration: 25ms}\n".formatted(millis));
    }

    List<Figures> seconds = simulateChain(1, keys.toString()).timeline();

    assertThat(seconds.get(2).get(Figure.GOODPUT)).isLessThan(0.9);
    assertThat(seconds.subList(5, 9))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isOne())
        .allSatisfy(second -> assertThat(second.get(Figure.SHED_RATE)).isZero());
  }

  /** See journal/learned-share-outlived-shortage.md. */
  @Test
  void gatewayStopsRefusingOnceItsShortageHasEnded() throws Exception {
    RunResult result =
        simulateChain(
            1,
            """
            topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
            workload: {rate: 20000, booking_share: 0.002}
            faults: [{at: 3s, type: cpu_limit, target: gateway, cpu: 0.05, duration: 1s}]
            """);

    assertThat(result.timeline().get(3).get(Figure.SHED_RATE)).isPositive();
    assertThat(result.timeline().subList(5, 10))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isOne());
  }

  /** The gateway needs a fifth of a core. See journal/learned-share-outlived-shortage.md. */
  @Test
  @ExpectedToFail(
      value = "A second of stalls cannot be told from the start of a lasting CPU limit",
      withExceptions = AssertionError.class)
  void gatewayRefusesNothingDuringStallsWhoseBacklogItCanDrainInTime() throws Exception {
    StringBuilder yaml =
        new StringBuilder(
            """
            duration: 1s
            recovery_window: 1s
            topology: {gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
            inventory: {trains: 50, days: 20}
            workload: {rate: 25000, booking_share: 0.002}
            faults:
            """);
    for (int millis = 2000; millis < 3000; millis += 100) {
      yaml.append(
          "  - {at: %dms, type: pause, target: gateway, duration: 85ms}\n".formatted(millis));
    }

    RunResult result =
        CheckedSimulation.runAndCheck(yaml.toString(), "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().lostRequests()).isZero();
  }

  private RunResult simulateChain(int seed, String keys) throws Exception {
    String yaml =
        """
        scale: 1
        seed: %d
        duration: 1s
        recovery_window: 10s
        inventory: {trains: 50, days: 20}
        """
            .formatted(seed);
    return CheckedSimulation.runAndCheck(yaml + keys, "on", SimulationHooks.NONE, outputDirectory);
  }
}
