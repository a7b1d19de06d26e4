package dev.marisol.testbed.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.checker.result.Verdict;
import dev.marisol.proxy.ProxySettings;
import dev.marisol.proxy.RoutePattern;
import dev.marisol.proxy.UpstreamAddress;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunProxyTest {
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

  private List<String> addresses = List.of("10.0.0.1");

  private ProxySettings createSettings(ScenarioDocument document) {
    return RunProxy.createSettings(
        document.resolve(),
        ServiceSpec.CONTROLS_ON,
        name ->
            addresses.stream()
                .map(NetUtil::createInetAddressFromIpAddressString)
                .toArray(InetAddress[]::new));
  }

  @Test
  void givesTheProxyTheRidersTimeoutAndTheCriticalRoutes() {
    ProxySettings settings = createSettings(DOCUMENT);

    assertThat(settings.timeout()).hasMillis(1500);
    assertThat(settings.routes().critical())
        .containsExactly(RoutePattern.parse("POST /api/holds/*/seats"));
    assertThat(settings.upstreams().addresses())
        .hasToString("[http://127.0.0.1:3000, https://shop.test]");
  }

  @Test
  void makesAnUpstreamOfEachAddressOfANameAndFollowsItsChanges() {
    addresses = List.of("10.0.0.2", "::1", "10.0.0.1");
    List<UpstreamAddress> upstreams =
        createSettings(DOCUMENT.withAssignment("service.url=https://shop.test"))
            .upstreams()
            .addresses();

    assertThat(upstreams)
        .map(RunProxyTest::resolveUpstream)
        .containsExactly(List.of("10.0.0.1", "::1"), List.of("10.0.0.2", "::1"));
    addresses = List.of("10.0.0.3");
    assertThat(upstreams).map(RunProxyTest::resolveUpstream).containsExactly(addresses, addresses);
  }

  private static List<String> resolveUpstream(UpstreamAddress upstream)
      throws UnknownHostException {
    return Stream.of(upstream.resolver().resolveName(upstream.host()))
        .map(NetUtil::toAddressString)
        .toList();
  }

  @Test
  void declaresACriticalRouteForEachShapeOfKey(@TempDir Path directory) throws IOException {
    Path keys =
        Files.write(directory.resolve("keys.txt"), List.of("a", "b/c", "d/e", "f/g/h", "i/"));
    ScenarioDocument document =
        DOCUMENT
            .withAssignment("service.keys.file=" + keys)
            .withAssignment("service.requests.1.path='/repos/{key}/orders?copy={key}'");

    assertThat(createSettings(document).routes().critical())
        .map(RoutePattern::toString)
        .containsExactly(
            "POST /api/repos/*/orders",
            "POST /api/repos/*/*/orders",
            "POST /api/repos/*/*/*/orders",
            "POST /api/repos/*//orders");
  }

  @Test
  void givesTheProxyTheLongestTimeoutOfTheWelcomePopulations() {
    ScenarioDocument document =
        DOCUMENT.withAssignment(
            """
            populations=[{name: apps, share: 0.4}, {name: people, share: 0.4, rider: {timeout: 5s}},
              {name: bots, share: 0.2, unwelcome: true, rider: {timeout: 30s}}]""");

    assertThat(createSettings(document).timeout()).hasSeconds(5);
  }

  @Test
  void refusesUrlsWithDifferentPathsOnlyWithControlsOn() {
    Scenario scenario =
        DOCUMENT.withAssignment("service.url=[http://a.test/x, http://b.test/y]").resolve();

    RunProxy.checkRun(scenario, ServiceSpec.CONTROLS_OFF);
    assertThatThrownBy(() -> RunProxy.checkRun(scenario, ServiceSpec.CONTROLS_ON))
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
        .map(controls -> scenario.findExpectation(controls).verdict())
        .containsExactly(off, on, direct);
  }
}
