package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServingSizeTest {
  private static final Machine SMALL_MACHINE = new Machine(2, 64L << 30);
  private static final Machine LARGE_MACHINE = new Machine(32, 128L << 30);

  @ParameterizedTest
  @ValueSource(strings = {"seed: 1", "inventory: {trains: 1}", "cache: {change_feed: false}"})
  void reducesAnyScenarioUntilItFits(String yaml) {
    ScenarioDocument document = ScenarioDocument.parse(yaml, "test");

    Scenario reduced = ServingSize.reduceToFit(document, SMALL_MACHINE).orElseThrow().resolve();

    assertThat(reduced.scale()).isEqualTo(0.06);
    assertThat(reduced.topology().countNodes()).isEqualTo(11);
    assertThat(ServingSize.reduceToFit(document, LARGE_MACHINE)).isEmpty();
  }

  @Test
  void keepsAGatewayAndABookingNodeForEachStatedCell() {
    ScenarioDocument document = ScenarioDocument.parse("topology: {cells: 4}", "test");

    Scenario reduced = ServingSize.reduceToFit(document, SMALL_MACHINE).orElseThrow().resolve();

    assertThat(reduced.topology().gateways()).isEqualTo(4);
    assertThat(reduced.topology().bookingNodes()).isEqualTo(4);
  }

  /** Releases chose these layouts for the default chain on 2 to 8 cores. */
  @ParameterizedTest
  @CsvSource({"84, 1", "140, 2", "350, 2", "420, 2", "840, 3", "980, 4", "1400, 5"})
  void reopensALayoutThatAReleaseChoseOnAnyMachine(int trainCount, int shardCount) {
    for (Machine machine : new Machine[] {SMALL_MACHINE, LARGE_MACHINE}) {
      Scenario reopened =
          ServingSize.reduceToLayout(
                  ScenarioDocument.load("steady"), machine, false, trainCount, shardCount)
              .orElseThrow()
              .resolve();

      assertThat(reopened.inventory().trains()).isEqualTo(trainCount);
      assertThat(reopened.topology().storeShards()).isEqualTo(shardCount);
    }
  }

  @Test
  void storedLayoutReplacesTheShardCountOfAFileOnlyAsSizingWould() {
    ScenarioDocument document = ScenarioDocument.parse("topology: {store_shards: 3}", "test");

    assertThat(reopenLayout(document, 280, 2)).isPresent();
    assertThat(reopenLayout(document, 280, 1)).isEmpty();
  }

  @Test
  void neverReplacesAShardCountOfTheCommandLine() {
    ScenarioDocument document =
        ScenarioDocument.load("steady").withAssignment("topology.store_shards=2");

    Scenario reduced = ServingSize.reduceToFit(document, SMALL_MACHINE).orElseThrow().resolve();

    assertThat(reduced.topology().storeShards()).isEqualTo(2);
    assertThat(reopenLayout(document, reduced.inventory().trains(), 2)).isPresent();
    assertThat(reopenLayout(document, 84, 1)).isEmpty();
  }

  private static Optional<ScenarioDocument> reopenLayout(
      ScenarioDocument document, int trainCount, int shardCount) {
    return ServingSize.reduceToLayout(document, SMALL_MACHINE, false, trainCount, shardCount);
  }
}
