package dev.marisol.testbed.chain;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.simulation.SimulationHooks;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Latency on every link of a tier, which failover cannot avoid, in a chain that is 85% busy. */
@SlowSimulation
class SharedLatencyTest {
  @TempDir Path outputDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a tier that goes silent together is not hedged, booking, 100, booking, 1s, 30",
    "a slow cache tier does not fill the store's queue, cache, 40, booking, 1s, 10",
    "shed hedges do not move first attempts, gateway, 280, booking, 1s, 100",
    "hedges leave room for first attempts, gateway, 200, gateway, 1s, 300",
    "hedges do not outrank first attempts, gateway, 400, gateway, 2s, 500"
  })
  void losesFewRequests(
      String description,
      String delayedTier,
      int latencyMillis,
      String busyTier,
      String riderTimeout,
      long maxLostRequests)
      throws Exception {
    String scenario =
        """
        inventory: {trains: 175}
        workload: {rate: 5600}
        rider: {timeout: %s}
        store: {capacity: 700}
        %s: {capacity: 6588}
        duration: 1s
        recovery_window: 3s
        faults: [{at: 2s, type: delay, target: %s, latency: %dms, duration: 6s}]
        """
            .formatted(riderTimeout, busyTier, delayedTier, latencyMillis);

    RunResult result =
        CheckedSimulation.runAndCheck(scenario, "on", SimulationHooks.NONE, outputDirectory);

    assertThat(result.loss().lostRequests()).as(description).isLessThanOrEqualTo(maxLostRequests);
    assertThat(result.loss().lostBookings()).as(description).isZero();
  }
}
