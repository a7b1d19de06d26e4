package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gateways whose one loop is at or past its limit. A simulated request stands for 100, so a loop
 * can answer about 1,370 a second. See journal/standing-loop-queue.md.
 */
@SlowSimulation
class GatewayOverloadTest {
  private static final double LOOP_CAPACITY = 1370;

  @TempDir Path outputDirectory;

  /** The first cell keeps 3 gateways for 4,200 requests/s, and the second keeps 4. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overloadedCellUsesOnlyTheSpareCapacityOfAnother(int seed) throws Exception {
    List<Figures> seconds =
        simulateChain(
            """
            seed: %d
            topology: {gateways: 12, booking_nodes: 12, cache_nodes: 2, store_shards: 2}
            workload: {rate: 8400, booking_share: 0.002}
            faults:
              - {at: 3s, type: kill, target: [gateway-2, gateway-5, gateway-8, gateway-11, gateway-3]}
            """
                .formatted(seed));

    assertThat(seconds.subList(9, 13))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isGreaterThan(0.99));
  }

  /** Half of the first resends of each overloaded cell go to the other. */
  @Test
  void twoOverloadedCellsUseTheSpareCapacityOfAThird() throws Exception {
    List<Figures> seconds =
        simulateChain(
            """
            topology: {gateways: 18, booking_nodes: 18, cache_nodes: 3, store_shards: 3}
            workload: {rate: 13000, booking_share: 0.002}
            faults:
              - {at: 3s, type: kill, target: [gateway-0, gateway-1, gateway-2, gateway-6, gateway-7, gateway-8]}
            """);

    assertThat(seconds.subList(9, 13))
        .allSatisfy(second -> assertThat(second.get(Figure.GOODPUT)).isGreaterThan(0.99));
  }

  /** Refusing the excess and its resends needs under a twentieth of the CPU. */
  @Test
  void loopsPastTheirLimitKeepAnsweringNearTheirCapacity() throws Exception {
    List<Figures> seconds =
        simulateChain(
            """
            topology: {gateways: 2, booking_nodes: 4, cache_nodes: 2, store_shards: 1}
            workload: {rate: 1700, booking_share: 0.002}
            faults: [{at: 3s, type: surge, factor: 2, duration: 10s}]
            """);

    assertThat(
            seconds.subList(8, 13).stream()
                .mapToDouble(second -> second.get(Figure.GOODPUT) * second.get(Figure.REQUEST_RATE))
                .average()
                .orElseThrow())
        .isGreaterThan(0.85 * 2 * LOOP_CAPACITY);
  }

  private List<Figures> simulateChain(String keys) throws Exception {
    String yaml =
        """
        scale: 1
        cpu_scale: 100
        duration: 1s
        recovery_window: 1s
        inventory: {trains: 50, days: 20}
        gateway: {event_loops: 1}
        """;
    return CheckedSimulation.runAndCheck(
            yaml + keys, "on", SimulationHooks.chargeCosts(CpuCosts.SHIPPED), outputDirectory)
        .timeline();
  }
}
