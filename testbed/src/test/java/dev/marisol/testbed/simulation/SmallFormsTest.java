package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.SmallForms;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The expected verdicts are those of the full scenarios in docs/benchmarks.md. {@code
 * SmallFormsMain} compares every form.
 */
@SlowSimulation
class SmallFormsTest {
  /** With controls off, both it and its former forms collapse for some seeds, but not the same. */
  @Test
  void scenarioAtItsTippingPointHasNoForm() {
    assertThat(
            SmallForms.listForms(
                ScenarioDocument.load("../scenarios/incidents/brief-partition.yaml")))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "cache-restart, off, COLLAPSED",
    "cache-restart, on, RECOVERED",
    "leader-failover, off, RECOVERED",
    "leader-failover, on, RECOVERED",
    "machine-loss, off, COLLAPSED",
    "machine-loss, on, RECOVERED",
    "cache-flush, off, COLLAPSED",
    "cache-flush, on, RECOVERED",
    "on-sale, off, COLLAPSED",
    "on-sale, on, RECOVERED"
  })
  void hasTheVerdictOfTheFullScenarioOnTwoCores(
      String name, String controls, Verdict expected, @TempDir Path directory) throws Exception {
    Scenario scenario =
        MachineSizing.selectSmallForm(ScenarioDocument.load(name), new Machine(2, 24L << 30))
            .orElseThrow()
            .resolve();

    RunResult result =
        SmallScenarios.simulateAndCheck(scenario, controls, directory, SimulationHooks.NONE);

    assertThat(result.verdict()).isEqualTo(expected);
    if (controls.equals("on")) {
      assertThat(result.promises().values())
          .extracting(PromiseResult::status)
          .containsOnly(PromiseStatus.PASS);
    }
  }
}
