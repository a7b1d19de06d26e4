package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPartitionTest {
  @ParameterizedTest
  @CsvSource({
    "100, on, true, 1, 1",
    "45000, on, true, 1, 2",
    "45000, off, true, 1, 2",
    "135000, on, true, 1, 4",
    "450000, on, true, 1, 5",
    "450000, on, true, 17, 9",
    "450000, on, false, 1, 9",
    "450000, netflix, true, 1, 9",
    "450000, off, true, 1, 9"
  })
  void startsMoreGeneratorsWhereRidersMayResendEverything(
      int rate, String controls, boolean cooperative, int hostCount, int expectedCount) {
    String yaml = "{workload: {rate: %s}, rider: {cooperative: %s}}".formatted(rate, cooperative);
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();
    assertThat(KeyPartition.countGenerators(scenario, ControlSet.parse(controls), hostCount, 0))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"45000, 12, 12", "90000, 2, 4", "1650000, 6, 36", "1650000, 12, 36"})
  void startsTheSameGeneratorCountOnEachLoadHost(int rate, int loadHostCount, int expectedCount) {
    Scenario scenario = ScenarioDocument.parse("workload: {rate: " + rate + "}", "test").resolve();
    assertThat(
            KeyPartition.countGenerators(
                scenario, ControlSet.ON, 12 + loadHostCount, loadHostCount))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"'', 1", "', train: 3, share: 0.5', 3"})
  void addsLoopsOnlyToTheGeneratorOfAHotKey(String hotTrain, int expectedCount) {
    String yaml =
        "{workload: {rate: 12000}, faults: [{at: 5s, type: surge, duration: 5s, factor: 14%s}]}";
    Scenario scenario = ScenarioDocument.parse(yaml.formatted(hotTrain), "test").resolve();
    KeyGroup hotGroup = new KeyGroup(new KeyGroup.Range(3, 4), new KeyGroup.Range(0, 1));
    int generatorCount = KeyPartition.countGenerators(scenario, ControlSet.OFF);
    for (int index = 0; index < generatorCount; index++) {
      KeyPartition partition = new KeyPartition(index, generatorCount);
      OwnedKeys keys = new OwnedKeys(scenario, new KeyTables(scenario), partition);
      assertThat(partition.countLoops(scenario, ControlSet.OFF))
          .isEqualTo(keys.hasKeysOf(hotGroup) ? expectedCount : 1);
    }
  }
}
