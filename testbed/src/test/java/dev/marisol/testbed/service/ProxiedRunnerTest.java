package dev.marisol.testbed.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.result.Verdict;
import dev.marisol.proxy.ProxySettings;
import dev.marisol.proxy.RoutePattern;
import dev.marisol.testbed.scenario.Expectation;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxiedRunnerTest {
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          service:
            url: [http://127.0.0.1:3000/api/, https://shop.test/api]
            requests:
              - {path: "/events/{key}"}
              - {method: POST, path: "/holds/h-{id}/seats?event={key}", critical: true}
          workload: {rate: 100}
          rider: {timeout: 1500ms}
          """,
          "shop");

  @Test
  void givesTheProxyTheRidersTimeoutAndTheCriticalRoutes() {
    ProxySettings settings =
        ProxiedRunner.createSettings(DOCUMENT.resolve(), ServiceSpec.CONTROLS_ON);

    assertThat(settings.timeout()).hasMillis(1500);
    assertThat(settings.routes().critical())
        .containsExactly(RoutePattern.parse("POST /api/holds/*/seats"));
    assertThat(settings.upstreams().addresses())
        .hasToString("[http://127.0.0.1:3000, https://shop.test]");
  }

  @Test
  void refusesUrlsWithDifferentPathsOnlyWithControlsOn() {
    Scenario scenario =
        DOCUMENT.withAssignment("service.url=[http://a.test/x, http://b.test/y]").resolve();

    ProxiedRunner.checkRun(scenario, ServiceSpec.CONTROLS_OFF);
    assertThatThrownBy(() -> ProxiedRunner.checkRun(scenario, ServiceSpec.CONTROLS_ON))
        .hasMessageContaining("the same path, got [/x, /y]");
  }

  @ParameterizedTest
  @CsvSource({
    "recovered, , RECOVERED, RECOVERED",
    "'{controls_on: recovered}', , RECOVERED, RECOVERED",
    "'{controls_off: collapsed, controls_on: recovered}', COLLAPSED, RECOVERED, COLLAPSED"
  })
  void selectsTheExpectationOfEachRun(String expect, Verdict off, Verdict on, Verdict direct) {
    Scenario scenario = DOCUMENT.withAssignment("expect=" + expect).resolve();

    assertThat(List.of(ServiceSpec.CONTROLS_OFF, ServiceSpec.CONTROLS_ON, ServiceSpec.CONTROLS))
        .map(controls -> Expectation.findExpectation(scenario.expectations(), controls).verdict())
        .containsExactly(off, on, direct);
  }
}
