package dev.marisol.testbed.service;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyServer;
import dev.marisol.proxy.ProxySettings;
import dev.marisol.proxy.RoutePattern;
import dev.marisol.proxy.UpstreamAddress;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ScenarioException;
import dev.marisol.testbed.scenario.ServiceSpec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Runs a service with controls on by putting a proxy in front of it for the duration of the run.
 * The proxy has its defaults, the riders' timeout and the critical routes. Other runs pass through.
 * With several hosts each has a proxy of its own, so that none listens beyond loopback.
 */
public record ProxiedRunner(ChainRunner runner) implements ChainRunner {

  /** Refuses a run whose service one proxy cannot serve. */
  public static void checkRun(Scenario scenario, ControlSet controls) {
    if (controls.equals(ServiceSpec.CONTROLS_ON)) {
      var unused = createSettings(scenario);
    }
  }

  @Override
  public void run(
      Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
      throws IOException, InterruptedException {
    if (!controls.equals(ServiceSpec.CONTROLS_ON)) {
      runner.run(scenario, controls, runDirectory, listener);
      return;
    }
    ProxySettings settings = createSettings(scenario);
    listener.onPhase("starting marisol proxy " + formatOptions(settings));
    try (ProxyServer proxy = ProxyServer.start(settings)) {
      String url =
          "http://"
              + NetUtil.toSocketAddressString(proxy.getAddress())
              + getPathPrefix(Objects.requireNonNull(scenario.service()));
      runner.run(replaceUrls(scenario, url), controls, runDirectory, listener);
    }
  }

  /** The service may still redirect to its own URLs, and those requests must pass the proxy. */
  private static Scenario replaceUrls(Scenario scenario, String proxyUrl) {
    ServiceSpec service = Objects.requireNonNull(scenario.service());
    ScenarioDocument document =
        ScenarioDocument.parse(scenario.yaml(), scenario.name())
            .withValue("service.url", '"' + proxyUrl + '"', "the proxy");
    if (!scenario.workload().populations().isEmpty()) {
      String origins =
          Stream.concat(service.urls().stream(), service.redirectOrigins().stream())
              .map(origin -> "\"" + origin + '"')
              .collect(Collectors.joining(", ", "[", "]"));
      document = document.withValue("service.redirect_origins", origins, "the proxy");
    }
    return document.resolve();
  }

  static ProxySettings createSettings(Scenario scenario) {
    ServiceSpec service = Objects.requireNonNull(scenario.service());
    String prefix = getPathPrefix(service);
    long hostCount =
        service.requests().stream()
            .filter(
                request -> request.headers().keySet().stream().anyMatch("host"::equalsIgnoreCase))
            .count();
    if (hostCount > 0 && hostCount < service.requests().size()) {
      throw new ScenarioException(
          "with controls on, either every request or none must have a Host header, got %d of %d"
              .formatted(hostCount, service.requests().size()));
    }
    return new ProxySettings(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        /* tls= */ null,
        new ProxySettings.Upstreams(
            service.urls().stream()
                .map(url -> UpstreamAddress.parse(url.getScheme() + "://" + url.getRawAuthority()))
                .distinct()
                .toList(),
            scenario.rider().protocol() == Scenario.Rider.Protocol.H2C,
            /* caFile= */ null,
            /* verifiesCertificates= */ true,
            /* rewritesHost= */ hostCount == 0),
        ProxySettings.Routes.ofCritical(
            service.requests().stream()
                .filter(ServiceSpec.RequestSpec::critical)
                .map(request -> createRoute(request, prefix))
                .distinct()
                .toList()),
        scenario.rider().calls().timeout(),
        ProxySettings.DEFAULT_HEALTHY_TIMEOUT_SHARE,
        ProxySettings.DEFAULT_IDLE_TIMEOUT,
        Mode.ENFORCE,
        // Forwarding headers that the scenario sets must reach the service as in a direct run.
        /* trustsForwardedHeaders= */ true,
        /* metricsAddress= */ null,
        ProxySettings.getDefaultEventLoopCount());
  }

  /** A segment with a placeholder matches any segment. */
  private static RoutePattern createRoute(ServiceSpec.RequestSpec request, String prefix) {
    String path = prefix + StringUtils.substringBefore(request.path(), "?");
    return new RoutePattern(
        HttpMethod.valueOf(request.method()),
        RoutePattern.parse(path.replaceAll("[^/]*[{*][^/]*", "*")).segments());
  }

  private static String getPathPrefix(ServiceSpec service) {
    List<String> prefixes =
        service.urls().stream()
            .map(url -> url.getRawPath().replaceFirst("/$", ""))
            .distinct()
            .toList();
    if (prefixes.size() > 1) {
      throw new ScenarioException(
          "with controls on, every service.url must have the same path, got " + prefixes);
    }
    return prefixes.get(0);
  }

  private static String formatOptions(ProxySettings settings) {
    List<RoutePattern> critical = settings.routes().critical();
    return "--upstream %s --timeout %s%s"
        .formatted(
            StringUtils.join(settings.upstreams().addresses(), ","),
            Durations.format(settings.timeout()),
            critical.isEmpty() ? "" : " --critical '" + StringUtils.join(critical, ",") + "'");
  }
}
