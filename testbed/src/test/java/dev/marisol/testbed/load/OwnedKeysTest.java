package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.KeyGroup;
import dev.marisol.testbed.scenario.KeyTables;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnedKeysTest {
  private static final int GENERATOR_COUNT = 10;

  /**
   * The inventory has groups both above and below the size from which a cell's load is estimated.
   */
  @ParameterizedTest
  @ValueSource(ints = {24, 19})
  void eachKeyOfALargeInventoryHasOneOwnerAndTheLoadIsEven(int bookingNodeCount) {
    Scenario scenario =
        ScenarioDocument.load("national-release")
            .withAssignment("scale=8")
            .withAssignment("topology.booking_nodes=" + bookingNodeCount)
            .resolve();
    KeyTables tables = new KeyTables(scenario);
    KeyDistribution distribution = scenario.createKeyDistribution();
    int[] ownerCounts = new int[scenario.inventory().countKeys()];

    for (int index = 0; index < GENERATOR_COUNT; index++) {
      OwnedKeys keys = new OwnedKeys(scenario, tables, new KeyPartition(index, GENERATOR_COUNT));
      double share = 0;
      for (KeyGroup group : KeyGroup.listGroups(scenario.inventory())) {
        IntPredicate isOwned = keys.createFilter(group);
        for (int key : keys.hasKeysOf(group) ? keys.listKeys(group) : new int[0]) {
          if (isOwned.test(key)) {
            ownerCounts[key]++;
            share += distribution.getProbability(key);
          }
        }
      }
      assertThat(share).isCloseTo(1.0 / GENERATOR_COUNT, withinPercentage(5));
    }

    assertThat(Arrays.stream(ownerCounts).distinct()).containsExactly(1);
  }
}
