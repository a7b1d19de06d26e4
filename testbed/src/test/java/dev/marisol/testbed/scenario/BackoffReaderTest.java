package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.retry.Backoff;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackoffReaderTest {
  @Test
  void readsEitherFormAtEveryLayerAndWritesItBack() {
    Scenario scenario =
        ScenarioDocument.parse(
                """
        rider: {backoff: 20ms}
        gateway: {backoff: {initial: 5ms}}
        booking: {backoff: {initial: 1us, multiplier: 3, max: 1ms, jitter: equal}}
        """,
                "test")
            .resolve();

    for (Scenario actual :
        List.of(scenario, ScenarioDocument.parse(scenario.yaml(), "test").resolve())) {
      assertThat(actual.rider().calls().backoff()).isEqualTo(Backoff.fixed(Duration.ofMillis(20)));
      assertThat(actual.gateway().calls().backoff())
          .isEqualTo(Backoff.exponential(Duration.ofMillis(5), Duration.ofSeconds(10)));
      assertThat(actual.booking().calls().backoff())
          .isEqualTo(new Backoff(1_000, 3, 1_000_000, Backoff.Jitter.EQUAL));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{max: 1s} | initial must be",
        "{initial: 2s, max: 1s} | max must be a duration from 2s",
        "{initial: 1s, multiplier: 0.5} | multiplier must be",
        "{initial: 1s, jitter: half} | jitter must be one of none, equal, full",
        "{initial: 1s, cap: 2s} | cap"
      })
  void namesTheBadKey(String yaml, String expectedMessage) {
    assertThatThrownBy(
            () -> ScenarioDocument.parse("booking: {backoff: " + yaml + "}", "test").resolve())
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining("booking.backoff." + expectedMessage);
  }
}
