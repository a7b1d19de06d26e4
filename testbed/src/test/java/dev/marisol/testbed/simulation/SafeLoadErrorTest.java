package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares the shipped CPU costs with the real runs in journal/cpu-margin.md. */
class SafeLoadErrorTest {
  @Test
  @ExpectedToFail(
      value =
          "The shipped cost of a wake-up fills a small quota that real gateways use two thirds of",
      withExceptions = AssertionError.class)
  void recoversAtALoadAtWhichRealProcessesRecovered(@TempDir Path directory) throws Exception {
    String yaml =
        """
        duration: 1s
        recovery_window: 10s
        topology: {gateways: 2, booking_nodes: 2, cache_nodes: 2, store_shards: 1}
        inventory: {trains: 180}
        workload: {rate: 4000}
        gateway: {cpu: 0.2}
        store: {capacity: 100000}
        faults: [{at: 8s, type: pause, target: booking, duration: 4s}]
        """;
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();

    assertThat(
            SmallScenarios.simulateAndCheck(scenario, "off", directory, SimulationHooks.NONE)
                .verdict())
        .isEqualTo(Verdict.RECOVERED);
  }
}
