package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.load.RequestTemplate;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceReaderTest {
  private static final ScenarioDocument DOCUMENT =
      ScenarioDocument.parse(
          """
          service:
            url: [http://127.0.0.1:1, https://127.0.0.1:2]
            requests:
              - {path: "/fares/{key}", share: 0.75, headers: {X-Token: "${TOKEN}"}}
              - {path: "/orders/{id}", method: PUT, share: 0.25, critical: true}
          workload: {rate: 10}
          faults: [{at: 5s, type: command, start: [sleep, 1], duration: 1s}]
          """,
          "test");

  @ParameterizedTest
  @ValueSource(strings = {"collapsed", "{verdict: collapsed}", "{controls_on: collapsed}"})
  void effectiveFileLoadsToAnEqualScenario(String expectation) {
    Scenario scenario = DOCUMENT.withAssignment("expect=" + expectation).resolve();

    assertThat(scenario.rider().protocol()).isEqualTo(Scenario.Rider.Protocol.HTTP1);
    assertThat(scenario.workload().bookingShare()).isEqualTo(0.25);
    assertThat(scenario.expectations().get("service").verdict()).isEqualTo(Verdict.COLLAPSED);
    assertThat(ScenarioDocument.parse(scenario.yaml(), "copy").resolve()).isEqualTo(scenario);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          service.url=ftp://127.0.0.1                     | must be an http or https URL
          service.url=127.0.0.1:80                        | must be an http or https URL
          service.requests=[]                             | must not be empty
          service.requests.0.path=/a b                    | must start with /, be URL-encoded
          service.requests.0.path=/{user}                 | no placeholder but {key} and {id}
          service.requests.0.share=0.1                    | shares that add up to 1
          service.requests.0.headers.X-Token="a\\r\\nb: c"  | must be one line of ASCII
          service.requests.0.headers.Content-Length=3     | must be a valid header name
          store.capacity=10                               | store describes the chain
          workload={}                                     | service needs workload.rate
          rider.protocol=h2c                              | must be http1 for an https URL
          faults.0.start=sleep 1                          | must be a list
          faults.0.start=[]                               | must list a program and its arguments
          faults.0={at: 5s, type: kill, target: gateway}  | must be command or surge
          service=null                                    | must not be command without a service
          """)
  void refusesBadInput(String assignment, String expectedMessage) {
    assertThatThrownBy(() -> DOCUMENT.withAssignment(assignment).resolve())
        .isInstanceOf(ScenarioException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret\nsecond: line"})
  void namesABadVariableAndNotItsValue(String value) {
    ServiceSpec.RequestSpec spec = DOCUMENT.resolve().service().requests().get(0);

    assertThatThrownBy(() -> new RequestTemplate(spec, Map.of("TOKEN", value)))
        .hasMessageContaining("environment variable TOKEN")
        .hasMessageNotContaining("secret");
  }
}
