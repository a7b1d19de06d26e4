package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TriggerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0:100                                   |                                  | 10 | 10
      0:100 70:100 71:400 76:400 77:100       |                                  | 70 | 77
      0:100 9:104 20:97 25:900 60:880 99:910  |                                  | 20 | 25
      0:0 30:100                              |                                  | 1  | 30
      0:100 40:100 41:105                     |                                  | 40 | 41
      0:100 40:100 41:105                     | faults: [{at: 20s, type: flush, target: cache}] | 20 | 20
      0:100 40:100 41:200                     | faults: [{at: 20s, type: flush, target: cache}] | 20 | 41
      0:100 40:100 41:200 500:100             | trigger: {at: 39s, duration: 7s} | 39 | 46
      """)
  void spansFaultsRampsAndSpikesUnlessStated(
      String points, String otherKeys, long expectedStart, long expectedEnd) {
    String profile = points.replaceAll("(\\d+):(\\d+)", "{at: $1s, rate: $2},");
    Scenario scenario =
        resolve("workload: {rate_profile: [" + profile + "]}\n" + Objects.toString(otherKeys, ""));
    assertThat(scenario.getTriggerStart()).hasSeconds(expectedStart);
    assertThat(scenario.getTriggerEnd()).hasSeconds(expectedEnd);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      trigger: {duration: 5s} | trigger.at must be a duration from 1s
      trigger: {at: 0s} | trigger.at must be a duration from 1s
      expect: {controls_on: {max_lost: 1}} | unknown key expect.controls_on.max_lost
      expect: {controls_on: {max_lost_requests: -1}} | max_lost_requests must be an integer from 0
      expect: {controls_on: {verdict: collapsed, max_recovery_seconds: 1}} | needs the verdict recovered
      expect: {controls_on: {broken_promises: [durability]}} | broken_promises.0 must be one of shed_latency
      """)
  void refusesBadTriggerOrExpectation(String yaml, String expected) {
    assertThatThrownBy(() -> resolve(yaml))
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expected);
  }

  private static Scenario resolve(String yaml) {
    return ScenarioDocument.parse(yaml, "test").resolve();
  }
}
