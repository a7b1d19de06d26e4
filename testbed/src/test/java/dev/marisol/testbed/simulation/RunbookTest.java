package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.scenario.Expectation;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testing.SlowSimulation;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Simulates each variant of the shipped {@code runbook}, which docs/rescue.md describes. */
@SlowSimulation
class RunbookTest {
  /** A run is extended to the shortest duration that gives a verdict after its last action. */
  static Stream<Named<PlannedRun>> listVariants() {
    ScenarioDocument document = ScenarioDocument.load("runbook").withAssignment("duration=1s");
    return PlannedRun.planRuns(document, List.of(ControlSet.OFF)).stream()
        .map(run -> Named.of(run.getTitle(), run));
  }

  @ParameterizedTest
  @MethodSource("listVariants")
  void variantHasItsExpectedVerdict(PlannedRun run, @TempDir Path directory) throws Exception {
    Expectation expectation = run.scenario().findExpectation(run.controls());

    RunResult result =
        SmallScenarios.simulateAndCheck(
            run.scenario(), run.controls().name(), directory, SimulationHooks.NONE);

    assertThat(result.verdict()).isEqualTo(expectation.verdict());
  }
}
