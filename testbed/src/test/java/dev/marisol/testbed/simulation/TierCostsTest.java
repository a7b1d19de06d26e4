package dev.marisol.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulated node pays for the compiler that {@code JvmCommand} gives the real one. */
class TierCostsTest {
  @ParameterizedTest
  @CsvSource({
    "16000, 1, true",
    "16000, 0.5, true",
    "16000, 0.4, false",
    "16000, 0.01, false",
    "80000, 0, true"
  })
  void replicaOfABusyShardUsesTheOptimizingCompiler(
      int rate, double bookingShare, boolean expected) {
    String yaml =
        "topology: {store_shards: 2}\nworkload: {rate: %s, booking_share: %s}"
            .formatted(rate, bookingShare);
    Scenario scenario = ScenarioDocument.parse(yaml, "test").resolve();

    assertThat(TierCosts.create(scenario, Tier.STORE, CpuCosts.SHIPPED).isOptimized())
        .isEqualTo(expected);
  }
}
