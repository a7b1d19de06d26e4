package dev.marisol.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.load.RequestTemplate;
import dev.marisol.testbed.load.ServiceRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
    assertThat(scenario.findExpectation(ServiceSpec.CONTROLS).verdict())
        .isEqualTo(Verdict.COLLAPSED);
    assertThat(ScenarioDocument.parse(scenario.yaml(), "copy").resolve()).isEqualTo(scenario);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          service.url=ftp://127.0.0.1                     | must be an http or https URL
          service.url=127.0.0.1:80                        | must be an http or https URL
          service.url=https://shop_api                    | host name has an underscore
          service.url=http://me@shop_api                  | with no user
          service.url=http://shop_api:70000               | must be an http or https URL
          service.requests.0.expect.json={path: price}    | must be a JSON path
          service.requests.0.expect.json={path: '$.a[*]'} | must be a JSON path
          service.requests.0.expect.json={path: $.a, equals: null} | exists: false tests for null
          service.requests.0.expect.body_excludes=''      | must not be empty
          service.requests=[{path: /, method: HEAD, expect: {json: {path: $}}}] | for HEAD
          service.requests=[{path: /, headers: {Accept-Encoding: 'gzip, br'}, expect: {body_excludes: a}}] | only gzip and deflate
          service.requests=[]                             | must not be empty
          service.requests.0.path=/a b                    | must start with /, be URL-encoded
          service.requests.0.path=/{user}                 | no placeholder but {key} and {id}
          service.requests.0.share=0.1                    | shares that add up to 1
          service.requests.0.headers.X-Token="a\\r\\nb: c"  | must be one line of ASCII
          service.requests.0.headers.Content-Length=3     | must be a valid header name
          service.requests.0.path=/${key}                 | {key} and {id} without a $
          service.requests.0.body=a${B:-c}                | environment variable as ${NAME}
          service.requests.0.expect.status=[200, 99]      | must be an integer from 200 to 599
          service.requests.0.expect.body=a                | unknown key
          service.keys={file: missing.txt}                | must be a file
          service.keys={file: pom.xml, first: 1}          | must not be combined
          service.requests.0.extract={token: $.token}     | needs populations
          service.login=order                             | needs populations
          service.redirect_origins=https://127.0.0.1      | needs populations
          service.reset=./reset.sh                        | must be a list
          store.capacity=10                               | store describes the chain
          workload={}                                     | service needs workload.rate
          rider.protocol=h3                               | must be one of http1, h2, h2c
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
  @CsvSource({
    "http://shop_api:8080/a_b, shop_api, 8080",
    "http://_a.b_c, _a.b_c, 80",
    "https://[::1], [::1], 443"
  })
  void findsHostAndPortOfAUrl(String url, String expectedHost, int expectedPort) {
    ServiceSpec service = DOCUMENT.withAssignment("service.url='" + url + "'").resolve().service();

    assertThat(ServiceSpec.getUnresolvedAddress(service.urls().get(0)))
        .isEqualTo(InetSocketAddress.createUnresolved(expectedHost, expectedPort));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          path: /, expect: {body_excludes: [oops, 'no {key}']}            | no 7                      | body_excludes
          path: /, expect: {body_excludes: [oops, 'no {key}']}            | no 8                      |
          path: /, expect: {json: {path: '$.a[1].id', equals: '{key}'}}   | {"a": [0, {"id": 7.0}]}   |
          path: /, expect: {json: {path: '$.a[1].id', equals: '{key}'}}   | {"a": [0, {"id": "7"}]}   |
          path: /, expect: {json: {path: '$.a[1].id', equals: '{key}'}}   | {"a": [{"id": 7}]}        | json.0
          path: /, expect: {json: {path: $.id, equals: 9007199254740993}} | {"id": 9007199254740992}  | json.0
          path: /, expect: {json: {path: $.ok, equals: true}}             | {"ok": false}             | json.0
          path: /, expect: {json: {path: '$["a/b.c"]', equals: ok}}       | {"a/b.c": "ok"}           |
          path: /, expect: {json: [{path: $.a}, {path: $.b}]}             | {"a": 0, "b": null}       | json.1
          path: /, expect: {json: {path: $.error, exists: false}}         | {"error": null}           |
          path: /, expect: {json: {path: $.error, exists: false}}         | <html>                    | not JSON
          path: /, expect: {json: {path: $.error, exists: false}}         | ``                        | not JSON
          path: /v1/graphql, method: POST                                 | {"errors": [{}]}          | GraphQL errors
          path: '/graphql?query=x'                                        | [{}, {"errors": [{}]}]    | GraphQL errors
          path: /, method: POST, body: '{"query":"{ fare { price } }"}'   | {"errors": [{}]}          | GraphQL errors
          path: /, method: POST, body: 'mutation M($a: ID) { buy }'       | {"errors": [{}]}          | GraphQL errors
          path: /, method: POST, body: '{"query":"# Fares\\n{ fare }"}'    | {"errors": [{}]}          | GraphQL errors
          path: /, method: POST, body: "# \\"a\\"\\nquery { # b\\n fare }"    | {"errors": [{}]}          | GraphQL errors
          path: /, method: POST, body: '{"query":"query($a: ID = \\"1\\") { fare }"}' | {"errors": [{}]} | GraphQL errors
          path: /, method: POST, body: '{"query":"#sale {a}"}'            | {"errors": [{}]}          |
          path: /, expect: {graphql: true}                                | {"errors": [{}]}          | GraphQL errors
          path: /graphql, method: POST                                    | {"errors": []}            |
          path: /graphql, method: POST                                    | {"errors": null}          |
          path: /graphql, method: POST                                    | {"errors": "throttled"}   | GraphQL errors
          path: /graphql, method: POST                                    | {"data": {"errors": [1]}} |
          path: /graphql, method: POST, expect: {graphql: false}          | {"errors": [{}]}          |
          path: /search, method: POST, body: '{"query":"{key}"}'          | {"errors": [{}]}          |
          path: /search, method: POST, body: '{"query":{"match":1}}'      | {"errors": [{}]}          |
          """)
  void checksTheBodyOfAnAnswer(String keys, String body, String expectedProblem) {
    Scenario scenario =
        DOCUMENT
            .withAssignment("service.keys={first: 7}")
            .withAssignment("service.requests=[{" + keys + "}]")
            .resolve();
    ServiceRequest request =
        createTemplate(ScenarioDocument.parse(scenario.yaml(), "copy"), "t").createRequest(0, 0);

    Optional<String> problem =
        request
            .expectedBody()
            .findProblem(
                new ResponseBody(body.getBytes(StandardCharsets.UTF_8), name -> List.of()));

    if (expectedProblem == null) {
      assertThat(problem).isEmpty();
    } else {
      assertThat(problem.orElse("")).contains(expectedProblem);
    }
  }

  private static RequestTemplate createTemplate(ScenarioDocument document, String token) {
    ServiceSpec service = document.resolve().service();
    return new RequestTemplate(service.requests().get(0), service.keys(), Map.of("TOKEN", token));
  }

  @ParameterizedTest
  @ValueSource(strings = {"h2", "h2c"})
  void acceptsBothNamesOfHttp2(String name) {
    assertThat(DOCUMENT.withAssignment("rider.protocol=" + name).resolve().rider().protocol())
        .isEqualTo(Scenario.Rider.Protocol.H2C);
  }

  @Test
  void refusesALimitOnBookingsWithoutACriticalRequest() {
    ScenarioDocument limited = DOCUMENT.withAssignment("expect={max_lost_bookings: 0}");

    assertThatThrownBy(() -> limited.withAssignment("service.requests.1.critical=false").resolve())
        .hasMessageContaining("max_lost_bookings needs a request with critical: true");
  }

  @Test
  void fillsVariablesInPathAndBodyWithTheirEncoding() {
    RequestTemplate template =
        createTemplate(
            DOCUMENT
                .withAssignment("service.keys={first: 7}")
                .withAssignment("service.requests.0.path=/{key}?t=${TOKEN}")
                .withAssignment("service.requests.0.body='[{id}, \"${TOKEN}\"]'"),
            "s3cr3t \"&{id}");

    ServiceRequest request = template.createRequest(2, 5);

    assertThat(request.path()).isEqualTo("/9?t=s3cr3t%20%22%26%7Bid%7D");
    assertThat(request.body()).isEqualTo("[5, \"s3cr3t \\\"&{id}\"]");
    assertThat(request.toString()).doesNotContain("s3cr3t");
    assertThat(template.listSecrets()).contains("s3cr3t%20%22%26%7Bid%7D");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsKeysFromAFileBesideTheScenario(String encoding, @TempDir Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve("ids.txt"), "\uFEFFa/b \r\n\r\n\u00e9 ?\r\n", Charset.forName(encoding));
    Path file = directory.resolve("test.yaml");
    Files.writeString(
        file,
        DOCUMENT.resolve().yaml().replace("service:\n", "service:\n  keys: {file: ids.txt}\n"));
    Scenario scenario = ScenarioDocument.load(file.toString()).resolve();

    RequestTemplate template = createTemplate(ScenarioDocument.parse(scenario.yaml(), "copy"), "t");

    assertThat(scenario.inventory().countKeys()).isEqualTo(2);
    assertThat(template.createRequest(0, 0).path()).isEqualTo("/fares/a/b");
    assertThat(template.createRequest(1, 0).path()).isEqualTo("/fares/%C3%A9%20%3F");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret\nsecond: line"})
  void namesABadVariableAndNotItsValue(String value) {
    assertThatThrownBy(() -> createTemplate(DOCUMENT, value))
        .hasMessageContaining("environment variable TOKEN")
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "application/xml | a&amp;&lt;&quot;b",
        "application/SOAP+XML; action=json | a&amp;&lt;&quot;b",
        "application/JSON | a&<\\\"b",
        "text/plain | a&<\"b"
      })
  void escapesAKeyForTheMediaTypeOfTheBody(
      String contentType, String expectedBody, @TempDir Path directory) throws IOException {
    Path keys = Files.writeString(directory.resolve("keys.txt"), "a&<\"b");
    ScenarioDocument document =
        DOCUMENT
            .withAssignment("service.keys.file=" + keys)
            .withAssignment(
                "service.requests=[{path: /a, method: POST, body: '{key}', headers: {Content-Type: '%s'}}]"
                    .formatted(contentType));

    assertThat(createTemplate(document, "t").createRequest(0, 0).body()).isEqualTo(expectedBody);
  }
}
