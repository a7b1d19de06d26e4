package dev.marisol.testbed.chain;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SlowSimulation
class StalledLeaderTest {
  @TempDir Path outputDirectory;

  /** A commit takes a third of the timeout and the leader lags, but its CPU is nearly idle. */
  @Test
  void slowCommitsOfALaggingLeaderShedNoBooking() throws Exception {
    String stalls =
        IntStream.range(0, 20)
            .mapToObj(index -> 2000 + 170 * index)
            .map("  - {at: %dms, type: pause, target: store-0-0, duration: 40ms}\n"::formatted)
            .collect(joining());
    String yaml =
        """
        scale: 0.04
        duration: 1s
        recovery_window: 1s
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1}
        store: {capacity: 40000}
        workload: {booking_share: 0.1}
        faults:
          - {at: 2s, type: delay, target: store, from: store, latency: 160ms, duration: 4s}
        """;

    RunResult result =
        CheckedSimulation.runAndCheck(yaml + stalls, "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().lostBookings()).isZero();
  }
}
