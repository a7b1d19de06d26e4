package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class ForwardingTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private TestUpstream upstream;

  @BeforeEach
  void createUpstream() throws IOException {
    upstream = fixture.createUpstream();
  }

  private RawConnection connect(Hop hop) throws IOException {
    return fixture.connect(fixture.startProxy(hop, upstream));
  }

  @ParameterizedTest
  @EnumSource
  void removesHopHeadersAndKeepsTheOthersByteForByte(Hop hop) throws IOException {
    RawConnection client =
        connect(hop)
            .writeGet(
                "/caf\u00c3\u00a9/%2e?q=a+b",
                "Connection: keep-alive, X-Hop, Host",
                "X-Hop: 1",
                "Keep-Alive: timeout=5",
                "Upgrade: h2c",
                "Proxy-Authorization: secret",
                "X-Name: Jos\u00c3\u00a9",
                "X-Name: second");
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    server.writeLines(
        "HTTP/1.1 200 OK\nConnection: X-Hop\nX-Hop: 1\nKeep-Alive: timeout=5\nSet-Cookie: a=1\nSet-Cookie: b=\u00e9\nContent-Length: 0\n\n");

    assertThat(request.line()).isEqualTo("GET /caf\u00c3\u00a9/%2e?q=a+b HTTP/1.1");
    assertThat(request.headers())
        .filteredOn(header -> !header.startsWith("request-timeout-ms"))
        .containsExactlyInAnyOrder(
            "host: shop",
            "x-name: Jos\u00c3\u00a9",
            "x-name: second",
            "x-forwarded-for: 127.0.0.1",
            "x-forwarded-proto: http",
            "x-forwarded-host: shop",
            "request-priority: 127");
    assertThat(client.readHead().headers())
        .containsExactly("set-cookie: a=1", "set-cookie: b=\u00e9", "content-length: 0");
  }

  @ParameterizedTest
  @CsvSource({"false, 127.0.0.1, http, 0", "true, '10.0.0.9, 127.0.0.1', https, 1"})
  void keepsForwardingHeadersOnlyOfTrustedClients(
      boolean isTrusted, String expectedFor, String expectedProto, int expectedCount)
      throws IOException {
    fixture
        .connect(
            fixture.startProxy(
                options -> options.trustsForwardedHeaders = isTrusted, upstream.getAddress()))
        .writeGet(
            "/",
            "X-Forwarded-For: 10.0.0.9",
            "X-Forwarded-Proto: https",
            "Forwarded: for=10.0.0.9");

    Head request = upstream.accept().readHead();
    assertThat(request.listValues("x-forwarded-for")).containsExactly(expectedFor);
    assertThat(request.listValues("x-forwarded-proto")).containsExactly(expectedProto);
    assertThat(request.listValues("forwarded")).hasSize(expectedCount);
  }

  @Test
  void forwardsTheTimeLeftAndItsOwnPriority() throws IOException {
    ProxyServer proxy =
        fixture.startProxy(
            options -> {
              options.critical = List.of(RoutePattern.parse("/holds/**"));
              options.longPoll = List.of(RoutePattern.parse("/updates"));
              options.rewritesHost = true;
            },
            upstream.getAddress());

    fixture.connect(proxy).writeGet("/holds/1", "Request-Timeout-Ms: 9000");
    Head critical = upstream.accept().readHead();
    fixture
        .connect(proxy)
        .writeGet("/events", "Request-Timeout-Ms: 999999", "Request-Priority: 254");
    Head ordinary = upstream.accept().readHead();
    fixture.connect(proxy).writeGet("/updates");
    Head poll = upstream.accept().readHead();

    assertThat(critical.listValues("request-priority")).containsExactly("254");
    assertThat(critical.listValues("host")).containsExactly(upstream.getAddress());
    assertThat(Integer.parseInt(critical.listValues("request-timeout-ms").get(0)))
        .isBetween(1, 9000);
    assertThat(ordinary.listValues("request-priority")).containsExactly("127");
    assertThat(Integer.parseInt(ordinary.listValues("request-timeout-ms").get(0)))
        .isBetween(9001, 30_000);
    assertThat(poll.listValues("request-timeout-ms")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void streamsBothBodiesAndTheirTrailers(Hop hop) throws IOException {
    RawConnection client =
        connect(hop)
            .writeLines("POST / HTTP/1.1\nHost: shop\nTransfer-Encoding: chunked\n\n2\nab\n");
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    assertThat(server.readText(7)).isEqualTo("2\r\nab\r\n");
    server.writeLines("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n1\nx\n");
    Head response = client.readHead();
    assertThat(client.readText(6)).isEqualTo("1\r\nx\r\n");

    client.writeLines("1\nc\n0\nDigest: 1\n\n");
    assertThat(server.readBody(request)).isEqualTo("cdigest: 1");
    server.writeLines("0\nStatus: 0\n\n");
    assertThat(client.readBody(response)).isEqualTo("status: 0");
  }

  @ParameterizedTest
  @EnumSource
  void answersPipelinedRequestsInOrderWhateverTheirFraming(Hop hop) throws IOException {
    upstream.serve(
        (head, server) ->
            server.writeLines(
                switch (head.line().split(" ", -1)[1]) {
                  case "/head" -> "HTTP/1.1 200 OK\nContent-Length: 5\n\n";
                  case "/unchanged" -> "HTTP/1.1 304 Not Modified\nContent-Length: 5\n\n";
                  case "/empty" -> "HTTP/1.1 204 No Content\n\n";
                  default ->
                      "HTTP/1.1 103 Early Hints\nLink: </a>\n\nHTTP/1.1 200 OK\nContent-Length: 2\n\nok";
                }));
    RawConnection client =
        connect(hop)
            .writeLines("HEAD /head HTTP/1.1\nHost: shop\n\n")
            .writeGet("/unchanged")
            .writeGet("/empty")
            .writeGet("/hints");

    assertThat(client.readHead().headers()).containsExactly("content-length: 5");
    assertThat(client.readHead().getStatus()).isEqualTo(304);
    assertThat(client.readHead().getStatus()).isEqualTo(204);
    assertThat(client.readHead().getStatus()).isEqualTo(103);
    assertThat(client.readMessageBody()).isEqualTo("ok");
  }

  /** The 10 MB of responses fill the client's socket, which then takes some of them in part. */
  @ParameterizedTest
  @EnumSource
  void deliversPipelinedResponsesOfAnySizeIntactToAClientThatReadsLate(Hop hop) throws Exception {
    IntFunction<String> createBody = index -> (index + ",").repeat(index * 7919 % 5000);
    upstream.serve(
        (head, server) ->
            server.writeOk(createBody.apply(Integer.parseInt(head.line().split("[ /]", -1)[2]))));
    RawConnection client = connect(hop);
    int requestCount = 1000;
    for (int index = 0; index < requestCount; index++) {
      client.writeGet("/" + index);
    }
    for (int previousCount = -1; previousCount != upstream.requestCount.get(); Thread.sleep(300)) {
      previousCount = upstream.requestCount.get();
    }

    for (int index = 0; index < requestCount; index++) {
      assertThat(client.readMessageBody()).isEqualTo(createBody.apply(index));
    }
  }

  @ParameterizedTest
  @EnumSource
  void relaysContinue(Hop hop) throws IOException {
    RawConnection client =
        connect(hop)
            .writeLines("PUT / HTTP/1.1\nHost: shop\nExpect: 100-continue\nContent-Length: 2\n\n");
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    server.writeLines("HTTP/1.1 100 Continue\n\n");
    assertThat(client.readStatus()).isEqualTo(100);

    client.writeText("ab");
    server.writeOk(server.readBody(request));
    assertThat(client.readMessageBody()).isEqualTo("ab");
  }

  @ParameterizedTest
  @EnumSource
  void deliversARefusalOfAnUploadInProgressAndKeepsTheConnection(Hop hop) throws IOException {
    upstream.serve(
        (head, server) -> {
          server.writeLines("HTTP/1.1 413 Too Large\nConnection: close\nContent-Length: 0\n\n");
          server.readUntilClosed();
        });
    int length = 8 << 20;
    RawConnection client =
        connect(hop)
            .writeLines("PUT / HTTP/1.1\nHost: shop\nContent-Length: " + length + "\n\n")
            .writeText("x".repeat(length));

    assertThat(client.readStatus()).isEqualTo(413);
    assertThat(client.writeGet("/").readStatus()).isEqualTo(413);
  }

  @ParameterizedTest
  @EnumSource
  void endsABodyWithoutALengthForAnHttp10ClientByClosing(Hop hop) throws IOException {
    RawConnection client = connect(hop).writeLines("GET / HTTP/1.0\n\n");
    RawConnection server = upstream.accept();
    assertThat(server.readHead().listValues("host")).hasSize(1);
    server.writeLines("HTTP/1.0 200 OK\n\nall of it").close();

    assertThat(client.readHead().headers()).containsExactly("connection: close");
    assertThat(client.readUntilClosed()).isEqualTo("all of it");
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP1, 'Transfer-Encoding: chunked\n\n2\nab\n', false",
    "HTTP2, 'Transfer-Encoding: chunked\n\n2\nab\n', false",
    "HTTP1, 'Content-Length: 5\n\nab', false",
    "HTTP2, 'Content-Length: 5\n\nab', false",
    "HTTP1, 'Server: no length\n\nab', true"
  })
  void neverCompletesATruncatedResponse(Hop hop, String rest, boolean isReset) throws IOException {
    RawConnection client = connect(hop).writeGet("/");
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines("HTTP/1.1 200 OK\n" + rest);
    Head response = client.readHead();
    server.socket.setSoLinger(isReset, 0);
    server.close();

    assertThatThrownBy(() -> client.readBody(response)).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @EnumSource
  void neverCompletesATruncatedRequest(Hop hop) throws IOException {
    RawConnection client =
        connect(hop)
            .writeLines("POST / HTTP/1.1\nHost: shop\nTransfer-Encoding: chunked\n\n2\nab\n");
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    client.close();

    assertThatThrownBy(() -> server.readBody(request)).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @CsvSource({"HTTP1, true", "HTTP1, false", "HTTP2, true", "HTTP2, false"})
  void stopsReadingABodyThatItsReceiverDoesNotRead(Hop hop, boolean isUpload) throws Exception {
    int mebibyteCount = 96;
    String length = "Content-Length: " + (mebibyteCount << 20) + "\n\n";
    RawConnection client =
        connect(hop).writeLines("POST / HTTP/1.1\nHost: shop\n" + (isUpload ? length : "\n"));
    RawConnection server = upstream.accept();
    server.readHead();
    if (!isUpload) {
      server.writeLines("HTTP/1.1 200 OK\n" + length);
      client.readHead();
    }

    assertBackpressure(isUpload ? client : server, isUpload ? server : client, mebibyteCount);
  }

  /** The sender must stall with most of its data unsent, which then arrives intact. */
  private static void assertBackpressure(
      RawConnection sender, RawConnection receiver, int mebibyteCount) throws Exception {
    AtomicInteger sentCount = new AtomicInteger();
    FutureTask<?> sending =
        runInBackground(
            () -> {
              for (; sentCount.get() < mebibyteCount; sentCount.incrementAndGet()) {
                sender.writeText(createMebibyte(sentCount.get()));
              }
              return null;
            });
    for (int previousCount = -1; previousCount != sentCount.get(); Thread.sleep(300)) {
      previousCount = sentCount.get();
    }

    // The kernel's socket buffers hold most of what was sent.
    assertThat(sentCount.get()).isLessThan(mebibyteCount * 2 / 3);
    for (int index = 0; index < mebibyteCount; index++) {
      assertThat(receiver.readText(1 << 20).equals(createMebibyte(index))).isTrue();
    }
    sending.get();
  }

  private static String createMebibyte(int index) {
    return "%08d".formatted(index).repeat(1 << 17);
  }

  @Test
  void relaysAWebSocketWithBackpressureAndHoldsNoPermitForIt() throws Exception {
    ProxyServer proxy = fixture.startProxy(Hop.HTTP1, upstream);
    RawConnection client =
        fixture
            .connect(proxy)
            .writeGet("/chat", "Connection: keep-alive, Upgrade", "Upgrade: WebSocket");
    RawConnection server = upstream.accept();
    assertThat(server.readHead().headers()).contains("connection: upgrade", "upgrade: websocket");
    server.writeLines(
        "HTTP/1.1 101 Switching Protocols\nConnection: Upgrade\nUpgrade: websocket\n\nfirst");

    assertThat(client.readHead().headers()).contains("connection: upgrade", "upgrade: websocket");
    assertThat(client.readText(5)).isEqualTo("first");
    assertThat(readMetric(proxy, "running")).isZero();
    assertBackpressure(client, server, 64);
    server.writeText("last").close();
    assertThat(client.readUntilClosed()).isEqualTo("last");
  }

  @Test
  void givesEachOfABurstOfSlowRequestsAConnection() throws Exception {
    int requestCount = 300;
    CountDownLatch arrivals = new CountDownLatch(requestCount);
    upstream.serve(
        (head, server) -> {
          arrivals.countDown();
          arrivals.await();
          server.writeOk("");
        });
    ProxyServer proxy = fixture.startProxy(Hop.HTTP1, upstream);
    proxy.setMode(Mode.OFF);
    // One write carries all the requests of a connection, so that they start in one iteration.
    String requests =
        IntStream.range(0, requestCount / 3)
            .mapToObj(
                index -> Http2Frames.createRequest(2 * index + 1, ":method=GET,:path=/", null))
            .collect(
                Collectors.joining(
                    "", Http2Frames.createFrame(Http2FrameTypes.SETTINGS, 0, 0, ""), ""));
    for (RawConnection client :
        List.of(fixture.connect(proxy), fixture.connect(proxy), fixture.connect(proxy))) {
      client.writeText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + requests);
    }

    waitUntil(() -> readMetric(proxy, "responses_total{code=\"200\"") == requestCount);
  }

  @Test
  void answersGatewayTimeoutAfterTheIdleTimeoutButNotAtTheDeadline() throws Exception {
    RawConnection client =
        fixture.connect(
            fixture.startProxy(
                options -> {
                  options.timeout = Duration.ofMillis(300);
                  options.idleTimeout = Duration.ofSeconds(1);
                },
                upstream.getAddress()));
    long startNanos = System.nanoTime();

    assertThat(client.writeGet("/").readStatus()).isEqualTo(504);
    assertThat(System.nanoTime() - startNanos).isGreaterThan(SECONDS.toNanos(1));
  }
}
