package dev.marisol.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.testing.Seeds;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.params.provider.Arguments;

/** Starts proxies and upstreams on loopback, and closes them after each test. */
final class ProxyFixture implements AfterEachCallback {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

  /** The protocol of the middle hop, when the test's own connections are HTTP/1.1. */
  enum Hop {
    HTTP1(1),
    /** Two proxies that speak HTTP/2 with each other, which exercises both of its ends. */
    HTTP2(2),
    /** Three proxies, of which the middle one has HTTP/2 on both sides. */
    HTTP2_RELAY(3);

    private final int proxyCount;

    Hop(int proxyCount) {
      this.proxyCount = proxyCount;
    }
  }

  /** The settings that tests vary. */
  static final class Options {
    ProxySettings.@Nullable Tls tls;
    boolean usesHttp2;
    @Nullable Path caFile;
    boolean verifiesCertificates = true;
    boolean rewritesHost;
    UpstreamAddress.Resolver resolver = InetAddress::getAllByName;
    SocketBudget sockets = SocketBudget.createForProcess();
    boolean trustsForwardedHeaders;
    List<RoutePattern> critical = List.of();
    List<RoutePattern> longPoll = List.of();
    List<RoutePattern> coalesced = List.of();
    Duration timeout = Duration.ofSeconds(30);
    Duration idleTimeout = ProxySettings.DEFAULT_IDLE_TIMEOUT;
    ProxySettings.Clients clients = ProxySettings.Clients.DEFAULT;
    @Nullable InetSocketAddress metricsAddress;
    int eventLoopCount = 1;
  }

  /** Answers one request, whose head has been read. */
  interface Responder {
    void respond(RawConnection.Head head, RawConnection connection) throws Exception;
  }

  /** Serves one connection, which is closed afterwards. */
  interface ConnectionHandler {
    void handleConnection(RawConnection connection) throws Exception;
  }

  /** A listening socket that a test accepts from, or that serves on threads of its own. */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // Its threads end with an exception when their sockets close.
  final class TestUpstream {
    final ServerSocket socket;
    final AtomicInteger requestCount = new AtomicInteger();

    private TestUpstream(InetAddress address, int port) throws IOException {
      socket = register(new ServerSocket(port, 1024, address));
      socket.setSoTimeout(RawConnection.TIMEOUT_MILLIS);
    }

    String getAddress() {
      return "127.0.0.1:" + socket.getLocalPort();
    }

    RawConnection accept() throws IOException {
      return register(new RawConnection(socket.accept()));
    }

    /** Upgrades {@code client}, whose proxy leads here, and returns the server's end. */
    RawConnection acceptWebSocket(RawConnection client) throws IOException {
      client.writeGet("/", "Connection: Upgrade", "Upgrade: websocket");
      RawConnection server = accept();
      server.readHead();
      server.writeLines("HTTP/1.1 101 Switching\nConnection: Upgrade\nUpgrade: websocket\n\n");
      client.readHead();
      return server;
    }

    TestUpstream serve(Responder responder) throws IOException {
      return serveConnections(
          connection -> {
            while (true) {
              RawConnection.Head head = connection.readHead();
              requestCount.incrementAndGet();
              responder.respond(head, connection);
            }
          });
    }

    TestUpstream serveConnections(ConnectionHandler handler) throws IOException {
      socket.setSoTimeout(0);
      runInBackground(
          () -> {
            while (true) {
              RawConnection connection = accept();
              runInBackground(
                  () -> {
                    try (connection) {
                      handler.handleConnection(connection);
                    }
                    return null;
                  });
            }
          });
      return this;
    }
  }

  TestUpstream createUpstream() throws IOException {
    return createUpstream(0);
  }

  TestUpstream createUpstream(int port) throws IOException {
    return createUpstream(LOOPBACK, port);
  }

  TestUpstream createUpstream(InetAddress address, int port) throws IOException {
    return new TestUpstream(address, port);
  }

  /** Returns a bound socket that does not listen, so that its port refuses connections. */
  Socket reservePort() throws IOException {
    Socket socket = register(new Socket());
    socket.bind(new InetSocketAddress(LOOPBACK, 0));
    return socket;
  }

  ProxyServer startProxy(Hop hop, TestUpstream upstream) throws IOException {
    return startProxies(hop, options -> {}, upstream.getAddress()).get(0);
  }

  /** Returns the proxies of {@code hop}, from the client's to the upstreams'. */
  List<ProxyServer> startProxies(Hop hop, Consumer<Options> customizer, String... upstreams)
      throws IOException {
    List<ProxyServer> proxies = new ArrayList<>(List.of(startProxy(customizer, upstreams)));
    while (proxies.size() < hop.proxyCount) {
      proxies.add(
          0,
          startProxy(
              customizer.andThen(options -> options.usesHttp2 = true), getAddress(proxies.get(0))));
    }
    return proxies;
  }

  ProxyServer startProxy(Consumer<Options> customizer, String... upstreams) throws IOException {
    Options options = new Options();
    customizer.accept(options);
    return register(ProxyServer.start(createSettings(options, upstreams), options.sockets));
  }

  static ProxySettings createSettings(Options options, String... upstreams) {
    return new ProxySettings(
        new InetSocketAddress(LOOPBACK, 0),
        options.tls,
        new ProxySettings.Upstreams(
            Arrays.stream(upstreams)
                .map(UpstreamAddress::parse)
                .map(
                    parsed ->
                        new UpstreamAddress(
                            parsed.host(), parsed.port(), parsed.usesTls(), options.resolver))
                .toList(),
            options.usesHttp2,
            options.caFile,
            options.verifiesCertificates,
            options.rewritesHost),
        new ProxySettings.Routes(
            ProxySettings.Routes.DEFAULT_EXEMPT,
            options.critical,
            List.of(),
            options.longPoll,
            options.coalesced),
        options.clients,
        options.timeout,
        ProxySettings.DEFAULT_HEALTHY_TIMEOUT_SHARE,
        options.idleTimeout,
        Mode.ENFORCE,
        options.trustsForwardedHeaders
            ? ProxySettings.ForwardingHeaders.EXTEND
            : ProxySettings.ForwardingHeaders.REPLACE,
        options.metricsAddress,
        options.eventLoopCount);
  }

  /** Returns the arguments of a random test: each hop with each seed. */
  static Stream<Arguments> listHopsAndSeeds() {
    return Seeds.streamSeeds(1)
        .boxed()
        .flatMap(seed -> Arrays.stream(Hop.values()).map(hop -> Arguments.of(hop, seed)));
  }

  static String getAddress(ProxyServer proxy) {
    return "127.0.0.1:" + proxy.getAddress().getPort();
  }

  RawConnection connect(ProxyServer proxy) throws IOException {
    return register(new RawConnection(new Socket(LOOPBACK, proxy.getAddress().getPort())));
  }

  /** Returns the sum of the series whose name and labels begin with {@code prefix}. */
  static double readMetric(ProxyServer proxy, String prefix) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, proxy.getRegistry().scrape());
    return text.toString(ISO_8859_1)
        .lines()
        .filter(line -> line.startsWith("marisol_proxy_" + prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(RawConnection.TIMEOUT_MILLIS);
    while (!condition.call()) {
      assertThat(System.nanoTime() - endNanos).as("the time past the timeout").isNegative();
      Thread.sleep(5);
    }
  }

  static <T> FutureTask<T> runInBackground(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    Thread thread = new Thread(future);
    thread.setDaemon(true);
    thread.start();
    return future;
  }

  /** Runs a program, and returns its output. */
  static String runProgram(String... arguments) throws Exception {
    Process process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    process.getOutputStream().close();
    try {
      String output =
          runInBackground(() -> new String(process.getInputStream().readAllBytes(), ISO_8859_1))
              .get(60, SECONDS);
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }

  /** Creates a self-signed certificate for {@code subjectName}, such as {@code IP:127.0.0.1}. */
  static ProxySettings.Tls createCertificate(Path directory, String subjectName) throws Exception {
    Path certificate = Files.createTempFile(directory, "certificate", ".pem");
    Path key = Files.createTempFile(directory, "key", ".pem");
    runProgram(
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        "/CN=test",
        "-addext",
        "subjectAltName=" + subjectName,
        "-out",
        certificate.toString(),
        "-keyout",
        key.toString());
    return new ProxySettings.Tls(certificate, key);
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public void afterEach(ExtensionContext context) throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }
}
