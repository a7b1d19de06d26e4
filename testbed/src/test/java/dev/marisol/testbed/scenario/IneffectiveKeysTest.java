package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.sweep.Axis;
import dev.marisol.testbed.sweep.SweepPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IneffectiveKeysTest {
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          populations:
            - {name: people, share: 0.5, rider: {retries: 1, backoff: 1s, cooperative: true}}
            - {name: bots, share: 0.5, rider: {retries: 9, backoff: 0s}}
          """,
          "test");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rider.retries                               | 0              | rider.retries has no effect
          rider                                       | {retries: 0}   | rider.retries has no effect
          rider.backoff                               | {initial: 1s}  | rider.backoff has no effect
          control_parameters.near_cache.gateway_share | 0.25           | edge-cache has replaced it
          control_parameters                          | {failover.gateway_cache: true} | edge-cache has replaced it
          """)
  void refusesTheKeyAsAnOverrideAndInAVariant(String path, String value, String expectedMessage) {
    assertThatThrownBy(DOCUMENT.withAssignment(path + "=" + value)::rejectIneffectiveOverrides)
        .hasMessageContaining(expectedMessage);
    ScenarioDocument withVariant =
        DOCUMENT.withAssignment("variants=[{name: a, set: {%s: %s}}]".formatted(path, value));
    assertThatThrownBy(() -> Variant.readVariants(withVariant))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rider.cooperative=false", "rider={timeout: 2s}"})
  void acceptsAKeyThatAPopulationInherits(String assignment) {
    assertThatCode(DOCUMENT.withAssignment(assignment)::rejectIneffectiveOverrides)
        .doesNotThrowAnyException();
  }

  @Test
  void refusesTheKeyAsAnAxis() {
    Axis x = Axis.parse("rider.retries=0..3");
    Axis y = Axis.parse("booking.retries=0..3");

    assertThatThrownBy(() -> new SweepPlan(DOCUMENT, x, y, 0, List.of(ControlSet.ON), List.of(1L)))
        .hasMessageContaining("rider.retries has no effect");
  }
}
