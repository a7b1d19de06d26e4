package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScalingReaderTest {
  @Test
  void reservesASpareForEachNodeThatCanBeAdded() {
    Scenario scenario =
        resolve(
            """
            autoscaler:
              booking: {target_utilization: 0.6, min_count: 4, max_count: 16, start_delay: 30s}
            actions:
              - {at: 40s, type: scale, target: cache, count: 20}
              - {at: 50s, type: scale, target: cache, count: 3}
            faults:
              - {at: 45s, type: drain, target: cache-19, duration: 10s}
            """);

    assertThat(scenario.topology().spares()).isEqualTo(new Topology.Spares(0, 8, 4));
    assertThat(scenario.autoscalers())
        .containsExactly(
            new AutoscalerSettings(
                Tier.BOOKING,
                0.6,
                4,
                16,
                Duration.ofSeconds(30),
                Duration.ofSeconds(5),
                Duration.ofSeconds(60)));
    assertThat(ScenarioDocument.parse(scenario.yaml(), "test").resolve().topology())
        .isEqualTo(scenario.topology());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          actions: [{at: 9s, type: scale, target: cache, count: 0}] | actions.0.count must be an integer from 1 to 2000, got "0"
          actions: [{at: 9s, type: scale, target: cache}] | actions.0.count must be an integer from 1 to 2000, got no value
          actions: [{at: 9s, type: scale, target: cache, count: 1990}] | actions.0.count must keep the total at or below 2000 nodes (it is 2017)
          actions: [{at: 9s, type: scale, target: store, count: 6}] | actions.0.target must be one of gateway, booking, cache
          actions: [{at: 9s, type: scale, tier: cache, count: 6}] | unknown key actions.0.tier
          faults: [{at: 9s, type: drain, target: store-0-0, duration: 1s}] | faults.0.target must name gateway, booking or cache nodes
          faults: [{at: 9s, type: drain, target: cache, duration: 1s}] | faults.0.target must leave a node of the cache tier
          faults: [{at: 9s, type: drain, target: cache-16, duration: 1s}] | must have a cache index from 0 to 15
          autoscaler: {store: {max_count: 6}} | unknown key autoscaler.store
          autoscaler: {cache: {min_count: 6}} | autoscaler.cache.max_count must be an integer
          autoscaler: {cache: {min_count: 6, max_count: 5}} | autoscaler.cache.min_count must be an integer from 1 to 5
          autoscaler: {cache: {max_count: 20, target_utilization: 60}} | autoscaler.cache.target_utilization must be a number from 0.01 to 1
          {autoscaler: {cache: {max_count: 20}}, actions: [{at: 9s, type: scale, target: cache, count: 6}]} | actions.0.target must not be a tier that has an autoscaler
          """)
  void refusesAChangeThatCannotBeMade(String yaml, String expectedMessage) {
    assertThatThrownBy(() -> resolve(yaml))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Scenario resolve(String yaml) {
    return ScenarioDocument.parse(yaml, "test").resolve();
  }
}
