package dev.marisol.testbed.cli;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ControlSocket;
import dev.marisol.proxy.ProxyServer;
import dev.marisol.proxy.ProxySettings;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.scenario.Durations;
import dev.marisol.testbed.scenario.ProxyConfiguration;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code marisol proxy}: the controls in front of a service in any language. */
@Command(
    name = "proxy",
    description =
        "Runs an HTTP reverse proxy that protects a service from overload, until SIGTERM.",
    subcommands = ProxyCommand.SwitchCommand.class,
    footerHeading = "%nExamples:%n",
    footer = {
      "  marisol proxy --listen 127.0.0.1:8080 --upstream 127.0.0.1:3000,127.0.0.1:3001 \\",
      "    --timeout 2s --critical 'POST /holds/**'",
      "  marisol proxy proxy.yaml --mode observe-only",
      "  marisol proxy switch 8080 enforce"
    })
final class ProxyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A YAML file whose keys are these options, with _ for -. Options override it.")
  private @Nullable Path file;

  @SuppressWarnings("UnusedVariable") // Its values are read from the parse result.
  @Mixin
  private Options options = new Options();

  /** {@link ProxyConfiguration} reads the values as text, so that the file has the same checks. */
  @SuppressWarnings({"UnusedVariable", "NullAway.Init"})
  private static final class Options {
    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Required.")
    String listen;

    @Option(
        names = "--upstream",
        paramLabel = "LIST",
        split = ",",
        hideParamSyntax = true,
        description = "Required. Comma-separated HOST:PORT, or http or https URLs.")
    List<String> upstream;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "Your callers' timeout. Without it, queues are sized for 1 s.")
    String timeout;

    @Option(
        names = "--healthy-share",
        paramLabel = "SHARE",
        description =
            "A healthy service answers within this share of the timeout: 0.5 to 1, by default 0.67.")
    String healthyShare;

    @Option(
        names = "--critical",
        paramLabel = "ROUTES",
        split = ",",
        hideParamSyntax = true,
        description = "Routes that are shed last, such as 'POST /orders/**,/checkout'.")
    List<String> critical;

    @Option(
        names = "--background",
        paramLabel = "ROUTES",
        split = ",",
        hideParamSyntax = true,
        description = "Routes that are shed first.")
    List<String> background;

    @Option(
        names = "--exempt",
        paramLabel = "ROUTES",
        split = ",",
        hideParamSyntax = true,
        description = "Routes that are never shed. Default: /healthz,/livez,/readyz.")
    List<String> exempt;

    @Option(
        names = "--long-poll",
        paramLabel = "ROUTES",
        split = ",",
        hideParamSyntax = true,
        description = "Routes that wait for an event. They are no load, and have no deadline.")
    List<String> longPoll;

    @Option(
        names = "--coalesce",
        paramLabel = "ROUTES",
        split = ",",
        hideParamSyntax = true,
        description = "Routes whose identical concurrent reads share one response.")
    List<String> coalesce;

    @Option(
        names = "--client-header",
        paramLabel = "NAME",
        description = "The header that identifies a client. Default: its address.")
    String clientHeader;

    @Option(
        names = "--client-cookie",
        paramLabel = "NAME",
        description = "The cookie that identifies a client without that header.")
    String clientCookie;

    @Option(
        names = "--client-burst",
        paramLabel = "N",
        description =
            "A client with more recent requests is heavy, and is shed first. Default: 32.")
    String clientBurst;

    @Option(names = "--no-fairness", description = "Sheds heavy clients no sooner than others.")
    boolean noFairness;

    @Option(
        names = "--waiting-room-key",
        paramLabel = "FILE",
        description =
            "Queues new clients in an overload, and signs their tickets with this secret: 16 or more bytes, as from 'openssl rand -hex 32'.")
    String waitingRoomKey;

    @Option(
        names = "--mode",
        paramLabel = "MODE",
        description = "Of admission: enforce (default), observe-only or off.")
    String mode;

    @Option(
        names = "--metrics",
        paramLabel = "HOST:PORT",
        description = "Serves Prometheus metrics at /metrics there.")
    String metrics;

    @Option(
        names = "--tls-certificate",
        paramLabel = "FILE",
        description = "Serves https with this PEM certificate chain.")
    String tlsCertificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PKCS #8 PEM key.")
    String tlsKey;

    @Option(
        names = "--upstream-protocol",
        paramLabel = "NAME",
        description = "http1 (default) or http2.")
    String upstreamProtocol;

    @Option(
        names = "--upstream-ca",
        paramLabel = "FILE",
        description = "The PEM certificates that sign https upstreams. Default: the JDK's.")
    String upstreamCa;

    @Option(names = "--upstream-insecure", description = "Accepts any certificate of an upstream.")
    boolean upstreamInsecure;

    @Option(names = "--rewrite-host", description = "Sends the upstream's name as Host.")
    boolean rewriteHost;

    @Option(
        names = "--trust-forwarded",
        description = "Keeps the clients' forwarding headers. Only behind your own load balancer.")
    boolean trustForwarded;

    @Option(
        names = "--idle-timeout",
        paramLabel = "DURATION",
        description = "Ends a request on which no byte moves for this long. Default: 5m.")
    String idleTimeout;

    @Option(
        names = "--drain-timeout",
        paramLabel = "DURATION",
        description = "How long requests may take to end after SIGTERM. Default: 25s.")
    String drainTimeout;

    @Option(
        names = "--event-loops",
        paramLabel = "N",
        description = "Default: half of the processors, and at most 8.")
    String eventLoops;
  }

  /** {@code marisol proxy switch}. */
  @Command(
      name = "switch",
      description = "Changes the mode of a proxy that you started on this machine.")
  static final class SwitchCommand implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(
        index = "0",
        paramLabel = "[HOST:]PORT",
        description = "Its --listen. HOST is needed if several proxies use the port.")
    private String address = "";

    @Parameters(index = "1", paramLabel = "MODE", description = "enforce, observe-only or off.")
    private String modeName = "";

    @Override
    public Integer call() throws IOException {
      Mode mode = ProxyConfiguration.parseMode("MODE", modeName);
      boolean hasHost = !StringUtils.isNumeric(address);
      InetSocketAddress parsed =
          ProxyConfiguration.parseSocketAddress(
              "[HOST:]PORT", hasHost ? address : "0.0.0.0:" + address);
      String description = hasHost ? address : "port " + address;
      try {
        if (ControlSocket.switchMode(hasHost ? parsed.getAddress() : null, parsed.getPort(), mode)
            == 0) {
          throw new ParameterException(
              spec.commandLine(), "no proxy that you started listens on " + description);
        }
      } catch (IllegalArgumentException ambiguous) {
        throw new ParameterException(spec.commandLine(), ambiguous.getMessage(), ambiguous);
      }
      spec.commandLine().getOut().printf("The proxy on %s is in mode %s.%n", description, modeName);
      return ExitStatus.EXPECTED;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, List<String>> values = new HashMap<>();
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptionsSet()) {
      values.put(
          option.longestName(),
          option.type() == boolean.class
              ? List.of(String.valueOf(option.<Boolean>getValue()))
              : option.stringValues());
    }
    ProxyConfiguration configuration = ProxyConfiguration.read(file, values);
    PrintWriter out = spec.commandLine().getOut();
    ProxyServer server;
    try {
      server = ProxyServer.start(configuration.settings());
    } catch (IOException failure) {
      throw new ParameterException(spec.commandLine(), failure.getMessage(), failure);
    }
    ControlSocket control =
        ControlSocket.open(
            server.getAddress(),
            mode -> {
              server.setMode(mode);
              out.printf("Switched to mode %s.%n", ProxyConfiguration.formatMode(mode));
            });
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> drainAndExit(server, control, configuration.drainTimeout(), out)));
    printAddresses(server, configuration.settings(), out);
    new CountDownLatch(1).await();
    return ExitStatus.EXPECTED;
  }

  private static void printAddresses(ProxyServer server, ProxySettings settings, PrintWriter out) {
    InetSocketAddress metrics = settings.metricsAddress();
    if (metrics != null) {
      out.printf(
          "Metrics: http://%s/metrics%n",
          NetUtil.toSocketAddressString(
              metrics.getHostString(), server.getMetricsPort().orElseThrow()));
    }
    out.printf(
        "Listening on %s://%s for %s, in mode %s.%n",
        settings.tls() == null ? "http" : "https",
        NetUtil.toSocketAddressString(
            settings.listenAddress().getHostString(), server.getAddress().getPort()),
        StringUtils.join(settings.upstreams().addresses(), ", "),
        ProxyConfiguration.formatMode(settings.mode()));
  }

  /** A signal is the normal end, so the exit status is 0 and not that of the signal. */
  private static void drainAndExit(
      ProxyServer server, ControlSocket control, Duration timeout, PrintWriter out) {
    out.printf("Draining for up to %s.%n", Durations.format(timeout));
    try (control) {
      out.printf("Stopped with %d connections open.%n", server.drain(timeout));
    } catch (IOException | InterruptedException failure) {
      out.println("marisol: " + failure);
    }
    Runtime.getRuntime().halt(ExitStatus.EXPECTED);
  }
}
