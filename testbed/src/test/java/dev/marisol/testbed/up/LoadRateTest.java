package dev.marisol.testbed.up;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadRateTest {
  private final Scenario scenario =
      ScenarioDocument.parse("{scale: 0.5, workload: {rate: 4000}}", "test").resolve();

  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "1500, 1500",
    "0.5, 0.5",
    "12.5%, 250",
    "500%, 10000",
    "10000, 10000",
    "'5,625', 5625",
    "'1,000.5', 1000.5"
  })
  void readsARateOrAShareOfTheScaledRate(String text, double expectedRate) {
    assertThat(LoadRate.parseRate(text, scenario)).isEqualTo(expectedRate);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0.4, 0.4", "0.0004, 0.0004", "12.54, 12.5", "20, 20", "5625.4, '5,625'"})
  void confirmsARateWithoutRoundingItToZero(double rate, String expectedText) {
    assertThat(LoadRate.formatRate(rate)).isEqualTo(expectedText + " requests/s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "NaN", "1e3", "0,500", "1,00", "1,0000", "501%", "10001", "%"})
  void namesTheRangeOfARejectedRate(String text) {
    assertThatThrownBy(() -> LoadRate.parseRate(text, scenario))
        .hasMessageContainingAll("from 0 to 10000 requests/s", "500%", "got '" + text + "'");
  }
}
