package dev.marisol.testbed.service;

import dev.marisol.controls.Mode;
import dev.marisol.controls.fairness.ClientIdentity;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.controls.fairness.ClientRanker;
import dev.marisol.controls.fairness.WaitingRoom;
import dev.marisol.proxy.ProxyServer;
import dev.marisol.proxy.ProxySettings;
import dev.marisol.proxy.RoutePattern;
import dev.marisol.proxy.UpstreamAddress;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.load.RequestTemplate;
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
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.spec.SecretKeySpec;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * The proxy that a run with controls on puts in front of a service. It has its defaults, the
 * riders' timeout and the critical routes. A direct run starts none. With several hosts each has a
 * proxy of its own, so that none listens beyond loopback. Thread-safe.
 */
public final class RunProxy implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Scenario scenario;
  private final ControlSet controls;
  private final List<ProxyServer> probeServers = new ArrayList<>();
  private @Nullable ProxyServer server;
  private boolean isClosed;

  public RunProxy(Scenario scenario, ControlSet controls) {
    this.scenario = scenario;
    this.controls = controls;
  }

  /** Refuses a run whose service one proxy cannot serve. */
  public static void checkRun(Scenario scenario, ControlSet controls) {
    if (ServiceSpec.usesProxy(controls)) {
      var unused =
          createSettings(scenario, controls, /* upstreams= */ List.of(), /* eventLoopCount= */ 1);
    }
  }

  /**
   * Starts a proxy in front of each single URL, if the run has a proxy. The run's own would hide a
   * dead URL from the probe. They end when that starts. Blocks.
   */
  synchronized void startProbeProxies() throws IOException, InterruptedException {
    if (ServiceSpec.usesProxy(controls) && !isClosed) {
      for (URI url : Objects.requireNonNull(scenario.service()).urls()) {
        probeServers.add(
            ProxyServer.start(
                createSettings(
                    scenario,
                    controls,
                    ServiceUpstreams.listUpstreams(List.of(url), InetAddress::getAllByName),
                    /* eventLoopCount= */ 1)));
      }
    }
  }

  /** Returns the URLs of those proxies in the order of the service's; none in a direct run. */
  synchronized List<URI> listProbeUrls() {
    return probeServers.stream().map(this::formatUrl).map(URI::create).toList();
  }

  private String formatUrl(ProxyServer proxy) {
    return "http://"
        + NetUtil.toSocketAddressString(proxy.getAddress())
        + getPathPrefix(Objects.requireNonNull(scenario.service()));
  }

  private void closeProbeProxies() {
    probeServers.forEach(ProxyServer::close);
    probeServers.clear();
  }

  /** Starts the proxy if the run has one. Blocks for the lookups of the service's names. */
  public synchronized void start(ProgressListener listener)
      throws IOException, InterruptedException {
    if (ServiceSpec.usesProxy(controls) && !isClosed) {
      closeProbeProxies();
      ProxySettings settings = createSettings(scenario, controls, InetAddress::getAllByName);
      listener.onPhase("starting marisol proxy " + formatOptions(settings));
      server = ProxyServer.start(settings);
    }
  }

  /**
   * Returns the scenario for the load generators, whose URL is the proxy's once that has started.
   */
  public synchronized Scenario getLoadScenario() {
    return server == null ? scenario : replaceUrls(scenario, formatUrl(server));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeProbeProxies();
    if (server != null) {
      server.close();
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

  static ProxySettings createSettings(
      Scenario scenario, ControlSet controls, UpstreamAddress.Resolver resolver) {
    return createSettings(
        scenario,
        controls,
        ServiceUpstreams.listUpstreams(Objects.requireNonNull(scenario.service()).urls(), resolver),
        ProxySettings.getDefaultEventLoopCount());
  }

  private static ProxySettings createSettings(
      Scenario scenario, ControlSet controls, List<UpstreamAddress> upstreams, int eventLoopCount) {
    ServiceSpec service = Objects.requireNonNull(scenario.service());
    String prefix = getPathPrefix(service);
    long hostCount =
        service.listAllRequests().stream()
            .filter(
                request -> request.headers().keySet().stream().anyMatch("host"::equalsIgnoreCase))
            .count();
    if (hostCount > 0 && hostCount < service.listAllRequests().size()) {
      throw new ScenarioException(
          "with controls on, either every request or none must have a Host header, got %d of %d"
              .formatted(hostCount, service.listAllRequests().size()));
    }
    return new ProxySettings(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        /* tls= */ null,
        new ProxySettings.Upstreams(
            upstreams,
            scenario.rider().protocol() == Scenario.Rider.Protocol.H2C,
            /* caFile= */ null,
            /* verifiesCertificates= */ true,
            /* rewritesHost= */ hostCount == 0),
        ProxySettings.Routes.ofCritical(
            RequestTemplate.createAll(service).stream()
                .filter(template -> template.getSpec().critical())
                .flatMap(template -> streamRoutes(template, prefix))
                .distinct()
                .toList()),
        createClients(scenario, controls),
        getTimeout(scenario),
        ProxySettings.DEFAULT_HEALTHY_TIMEOUT_SHARE,
        ProxySettings.DEFAULT_IDLE_TIMEOUT,
        Mode.ENFORCE,
        ProxySettings.ForwardingHeaders.PASS_THROUGH,
        /* metricsAddress= */ null,
        eventLoopCount);
  }

  /** All riders have one address, so only their {@code Client-Id} tells them apart. */
  private static ProxySettings.Clients createClients(Scenario scenario, ControlSet controls) {
    // A rider keeps its host's proxy, which listens on loopback, so no other needs the key.
    byte[] key = new byte[WaitingRoom.MIN_KEY_BYTES];
    RANDOM.nextBytes(key);
    return new ProxySettings.Clients(
        scenario.workload().populations().isEmpty()
            ? ClientIdentity.ADDRESS
            : new ClientIdentity(ClientIds.HEADER, null),
        controls.has(Control.FAIRNESS),
        ClientRanker.DEFAULT_BURST_COUNT,
        controls.has(Control.WAITING_ROOM) ? new SecretKeySpec(key, "HmacSHA256") : null);
  }

  /** The proxy has one timeout, which must not cut off a request that a welcome rider awaits. */
  private static Duration getTimeout(Scenario scenario) {
    return scenario.workload().populations().stream()
        .filter(population -> !population.unwelcome())
        .map(population -> population.rider().calls().timeout())
        .max(Comparator.naturalOrder())
        .orElse(scenario.rider().calls().timeout());
  }

  /** A segment with a placeholder matches any segment. */
  private static Stream<RoutePattern> streamRoutes(RequestTemplate template, String prefix) {
    return template.listPathShapes().stream()
        .map(shape -> (prefix + shape).replaceAll("[^/]*[{*][^/]*", "*"))
        .map(
            path ->
                new RoutePattern(
                    HttpMethod.valueOf(template.getSpec().method()),
                    RoutePattern.parse(path).segments()));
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
    ProxySettings.Clients clients = settings.clients();
    String header = clients.identity().headerName();
    return "--upstream %s --timeout %s%s%s%s%s"
        .formatted(
            StringUtils.join(settings.upstreams().addresses(), ","),
            Durations.format(settings.timeout()),
            critical.isEmpty() ? "" : " --critical '" + StringUtils.join(critical, ",") + "'",
            header == null ? "" : " --client-header " + header,
            clients.hasFairness() ? "" : " --no-fairness",
            clients.ticketKey() == null ? "" : " --waiting-room-key FILE");
  }
}
