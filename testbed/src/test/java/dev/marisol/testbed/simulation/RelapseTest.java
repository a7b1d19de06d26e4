package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RelapseTest {
  @Test
  void runLastsUntilEntriesThatWereRefilledAtALowerLoadExpire(@TempDir Path directory)
      throws Exception {
    String yaml =
        """
        topology: {gateways: 1, booking_nodes: 1, cache_nodes: 1, store_shards: 1, replicas: 1}
        inventory: {trains: 3, days: 100}
        workload: {train_skew: 0, day_skew: 0, rate_profile: [{at: 6s, rate: 400}, {at: 7s, rate: 4000}]}
        cache: {ttl: 18s}
        store: {capacity: 300}
        duration: 1s
        recovery_window: 2s
        faults: [{at: 3s, type: flush, target: cache}]
        """;

    RunResult result =
        SmallScenarios.simulateAndCheck(
            ScenarioDocument.parse(yaml, "test").resolve(), "off", directory, SimulationHooks.NONE);

    assertThat(result.verdict()).isIn(Verdict.COLLAPSED, Verdict.DEGRADED);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void runLastsUntilEntriesWithALongTtlExpire() {
    Scenario scenario =
        ScenarioDocument.parse(
                "{cache: {ttl: 6m}, actions: [{at: 9s, type: throttle, admit: 0.1, duration: 9s}]}",
                "test")
            .resolve();

    assertThat(scenario.getMeasuredDuration(scenario.getTriggerEnd()))
        .isGreaterThan(scenario.cache().ttl());
  }
}
