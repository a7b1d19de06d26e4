package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.services.settings.ControlSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceExpectationTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {max_lost_requests: 2}                                                     | on-with-waiting-room | 2
          {controls_on: {max_lost_requests: 2}}                                      | on-without-fairness  | 2
          {controls_on: {max_lost_requests: 2}}                                      | off                  |
          {controls_off: {max_lost_requests: 1}, controls_on: {max_lost_requests: 2}} | off                 | 1
          {controls_off: {max_lost_requests: 1}, controls_on: {max_lost_requests: 2}} |                     | 1
          {controls_off: null, controls_on: {max_lost_requests: 2}}                  |                      | 2
          {controls_off: null, max_lost_requests: 2}                                 |                      | 2
          """)
  void appliesTheLimitsOfTheRunsControls(String expect, String controls, Long expectedLimit) {
    Scenario scenario =
        ScenarioDocument.parse(
                """
                service: {url: 'http://127.0.0.1:1', requests: [{path: /}]}
                workload: {rate: 10}
                expect: %s
                """
                    .formatted(expect),
                "test")
            .resolve();

    Expectation expectation =
        scenario.findExpectation(
            controls == null
                ? ServiceSpec.CONTROLS
                : ServiceSpec.adaptControls(ControlSet.parse(controls)));

    assertThat(expectation.limits().maxLostRequests()).isEqualTo(expectedLimit);
  }
}
