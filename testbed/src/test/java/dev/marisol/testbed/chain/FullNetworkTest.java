package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The chain under packet faults. */
@SlowSimulation
class FullNetworkTest {
  @TempDir Path outputDirectory;

  @ParameterizedTest
  @CsvSource({"on, 25ms, 1", "on, 2s, 2", "off, 2s, 3"})
  void chainKeepsItsGoodputUnderAPacketLimit(String controls, String maxQueueDelay, int seed)
      throws Exception {
    RunResult result =
        simulateChain(
            controls,
            seed,
            "type: packet_limit, packet_rate: 800, max_queue_delay: " + maxQueueDelay);

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.85);
    assertThat(result.periods().duringTrigger().get(Figure.P50_LATENCY_MS)).isGreaterThan(5);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  @Test
  void lossOfATwentiethOfAllPacketsCostsLatencyButFewRequests() throws Exception {
    RunResult result = simulateChain("on", 4, "type: packet_loss, share: 0.05");

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isGreaterThan(0.99);
    assertThat(result.periods().duringTrigger().get(Figure.P99_LATENCY_MS)).isGreaterThan(50);
  }

  @Test
  void chainRecoversFromTheLossOfEveryPacket() throws Exception {
    RunResult result = simulateChain("on", 5, "type: packet_loss, share: 1");

    assertThat(result.periods().duringTrigger().get(Figure.GOODPUT)).isLessThan(0.3);
    assertThat(result.verdict()).isEqualTo(Verdict.RECOVERED);
  }

  private RunResult simulateChain(String controls, int seed, String faultKeys) throws Exception {
    String yaml =
        """
        scale: 1
        seed: %d
        duration: 1s
        recovery_window: 4s
        topology: {gateways: 3, booking_nodes: 4, cache_nodes: 4, store_shards: 2}
        inventory: {trains: 200, days: 20}
        workload: {rate: 5000}
        faults: [{at: 2s, duration: 4s, target: [gateway, booking, cache, store], %s}]
        """
            .formatted(seed, faultKeys);
    return CheckedSimulation.runAndCheck(yaml, controls, SimulationHooks.NONE, outputDirectory);
  }
}
