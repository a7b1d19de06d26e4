package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentReadsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 500, 1500})
  void drawsTheSameReadsWhateverTheSegmentsAndTheOtherKeys(int minSegmentKeyCount) {
    Scenario scenario =
        ScenarioDocument.load("national-release")
            .withAssignment("scale=0.03")
            .withAssignment("seed=" + minSegmentKeyCount)
            .resolve();
    KeyDistribution keys = scenario.createKeyDistribution();
    IntPredicate isNeeded = key -> key % 3 != 1;

    RecentReads whole = new RecentReads(scenario, keys, key -> true, Integer.MAX_VALUE);
    RecentReads divided = new RecentReads(scenario, keys, isNeeded, minSegmentKeyCount);

    int readCount = 0;
    for (int key = 0; key < scenario.inventory().countKeys(); key++) {
      float[] expected = isNeeded.test(key) ? whole.getTimes(key).toFloatArray() : new float[0];
      assertThat(divided.getTimes(key).toFloatArray()).isSorted().isEqualTo(expected);
      readCount += expected.length;
    }
    assertThat(readCount).isGreaterThan(scenario.inventory().countKeys());
  }
}
