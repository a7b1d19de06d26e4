package dev.marisol.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.WarmUpLoad;
import dev.marisol.testbed.phase.WarmUpStep;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpPlanTest {
  @ParameterizedTest
  @CsvSource({"450000, off, 1", "450000, on, 0", "450000, netflix, 0", "45000, off, 0"})
  void collapsesOnlyALargeChainWithoutControls(int rate, String controls, int expectedCount) {
    Scenario scenario =
        ScenarioDocument.parse("{workload: {rate: %d}}".formatted(rate), "test").resolve();

    List<WarmUpStep> steps =
        new WarmUpPlan(scenario, () -> 0, () -> 0).listSteps(ControlSet.parse(controls));

    assertThat(steps)
        .filteredOn(step -> step.load().riders() == WarmUpLoad.Riders.COLLAPSING)
        .hasSize(expectedCount);
    assertThat(steps.get(steps.size() - 1).slowdownFactor()).isOne();
  }
}
