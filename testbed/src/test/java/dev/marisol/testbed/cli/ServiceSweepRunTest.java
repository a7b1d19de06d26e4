package dev.marisol.testbed.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceSweepRunTest {
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          "{service: {url: 'http://127.0.0.1:1', requests: [{path: /}]}, workload: {rate: 100}}",
          "test");

  @Test
  void refusesAScaleWhoseLoadWouldNotBeTheReportedOne() {
    ScenarioDocument scaled =
        DOCUMENT.withAssignment("service.reset=[reset]").withAssignment("scale=0.2");

    assertThatThrownBy(
            () ->
                new ServiceSweepRun(
                    scaled, ServiceSpec.CONTROLS, null, new PrintWriter(Writer.nullWriter())))
        .hasMessageContainingAll("needs scale 1", "got 0.2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          collapsed                                                     | recovered
          {verdict: degraded, max_lost_requests: 5}                     | {verdict: recovered, max_lost_requests: 5}
          {controls_off: collapsed, controls_on: {max_lost_requests: 5}} | {controls_off: recovered, controls_on: {max_lost_requests: 5}}
          {controls_off: {verdict: collapsed, max_lost_requests: 5}}    | {controls_off: {verdict: recovered, max_lost_requests: 5}}
          """)
  void expectsRecoveryAndKeepsEveryLimit(String stated, String expected) {
    ScenarioDocument swept =
        ServiceSweepRun.expectRecovery(DOCUMENT.withAssignment("expect=" + stated));

    assertThat(swept.resolve().expectations())
        .isEqualTo(DOCUMENT.withAssignment("expect=" + expected).resolve().expectations());
  }
}
