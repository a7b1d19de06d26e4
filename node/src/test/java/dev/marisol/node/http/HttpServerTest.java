package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.marisol.services.protocol.Refusal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pipelined, malformed, oversized and slow input, written byte for byte. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class HttpServerTest {
  private static final String READ = "GET /v1/trains/1/days/1/availability HTTP/1.1\r\n\r\n";
  private static final String LAST_REQUEST = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";
  private static final String PARTIAL_BOOKING =
      "PUT /v1/trains/1/days/1/bookings/a HTTP/1.1\r\nContent-Length: 11\r\n\r\n{";

  /** The preface, empty SETTINGS, and the HEADERS of "POST /" without END_STREAM. */
  private static final String PARTIAL_HTTP2_REQUEST =
      "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
          + new String(
              HexFormat.of().parseHex("000000040000000000" + "000006010400000001838684010161"),
              ISO_8859_1);

  @AutoClose private final TestGateway gateway = new TestGateway();

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    try (Socket socket = send(gateway.address, READ + READ + LAST_REQUEST)) {
      gateway.answerCall(Refusal.STALE);
      gateway.answerCall(Refusal.SHED);
      assertThat(readUntilClosed(socket)).containsSubsequence("\"stale\"", "\"shed\"", "\"ok\"");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, (1L << 42) - 1, 63_900_000_000_000L, Long.MAX_VALUE})
  void datesNoRequestBeforeItsConnectionWhateverTheEarlierSendTime(long firstMillis)
      throws Exception {
    String format = READ.strip() + "\r\nRequest-Sent-Ms: %d\r\n\r\n";
    long connectNanos = System.nanoTime();
    try (Socket socket =
        send(gateway.address, format.formatted(firstMillis) + format.formatted(0) + LAST_REQUEST)) {
      gateway.answerCall(Refusal.SHED);
      long startNanos = gateway.answerCall(Refusal.SHED).context().deadline().getStartNanos();

      assertThat(startNanos).isGreaterThan(connectNanos - MILLISECONDS.toNanos(1000));
      assertThat(readUntilClosed(socket)).contains("\"ok\"");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void answersAClientThatHasClosedItsOutput(int requestCount) throws Exception {
    HttpHandler handler =
        (request, startNanos, responder) ->
            gateway.loop.schedule(
                MILLISECONDS.toNanos(100),
                () -> gateway.api.handle(request, startNanos, responder));
    InetSocketAddress address = gateway.listen(handler, HttpLimits.REQUEST_TIMEOUT_NANOS);
    try (Socket socket = send(address, "GET /healthz HTTP/1.1\r\n\r\n".repeat(1 + requestCount))) {
      assertThat(socket.getInputStream().read()).isEqualTo('H');
      socket.shutdownOutput();

      assertThat(readUntilClosed(socket).split("200 OK", -1)).hasSize(2 + requestCount);
    }
  }

  /** Without the header, both requests of the backlog would be as old as the pause. */
  @Test
  void datesTheRequestsOfABacklogByTheirSendTimes() throws Exception {
    String format = READ.strip() + "\r\nRequest-Timeout-Ms: 60000\r\nRequest-Sent-Ms: %d\r\n\r\n";
    try (Socket socket = send(gateway.address, format.formatted(0))) {
      long originNanos = gateway.answerCall(Refusal.SHED).context().deadline().getStartNanos();
      CompletableFuture<Long> pauseStartNanos = new CompletableFuture<>();
      CompletableFuture<Boolean> pauseEnd = new CompletableFuture<>();
      gateway.loop.execute(
          () -> {
            pauseStartNanos.complete(gateway.loop.nanoTime());
            pauseEnd.join();
          });
      try {
        long pauseStartMillis = NANOSECONDS.toMillis(pauseStartNanos.get() - originNanos);
        Thread.sleep(2000);
        String backlog =
            format.formatted(pauseStartMillis + 900)
                + format.formatted(pauseStartMillis + 1100)
                + LAST_REQUEST;
        socket.getOutputStream().write(backlog.getBytes(ISO_8859_1));
      } finally {
        pauseEnd.complete(true);
      }
      long earlierNanos = gateway.answerCall(Refusal.SHED).context().deadline().getStartNanos();
      long laterNanos = gateway.answerCall(Refusal.SHED).context().deadline().getStartNanos();

      assertThat(earlierNanos - pauseStartNanos.get()).isGreaterThan(MILLISECONDS.toNanos(800));
      assertThat(laterNanos - earlierNanos).isEqualTo(MILLISECONDS.toNanos(200));
    }
  }

  @Test
  void rejectsANegativeSendTime() throws IOException {
    assertThat(exchangeText(READ.strip() + "\r\nRequest-Sent-Ms: -1\r\n\r\n" + LAST_REQUEST))
        .containsSubsequence("400 Bad Request", "Request-Sent-Ms", "200 OK");
  }

  @Test
  void failsOnlyTheRequestWhoseHandlerThrows() throws IOException {
    HttpHandler handler =
        (request, startNanos, responder) -> {
          if (!request.target().equals("/unanswered")) {
            gateway.api.handle(request, startNanos, responder);
          }
          throw new IllegalStateException("injected failure");
        };
    String requests = "GET /unanswered HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\n" + LAST_REQUEST;
    try (Socket socket =
        send(gateway.listen(handler, HttpLimits.REQUEST_TIMEOUT_NANOS), requests)) {
      assertThat(readUntilClosed(socket))
          .containsSubsequence("internal_error", "404 Not Found", "200 OK")
          .containsOnlyOnce("HTTP/1.1 500");
    }
  }

  @Test
  void chargesThePipelineWaitOnlyToARequestWithItsOwnTimeout() throws Exception {
    String timedRead = READ.strip() + "\r\nRequest-Timeout-Ms: 100\r\n\r\n";
    try (Socket socket = send(gateway.address, READ + READ + timedRead + LAST_REQUEST)) {
      TestGateway.Call first = gateway.calls.take();
      long firstStartNanos = first.context().deadline().getStartNanos();
      Thread.sleep(200);
      gateway.loop.runAndWait(() -> first.responder().reply(Refusal.STALE));

      assertThat(gateway.answerCall(Refusal.STALE).context().deadline().getStartNanos())
          .isGreaterThanOrEqualTo(firstStartNanos + MILLISECONDS.toNanos(200));
      assertThat(gateway.answerCall(Refusal.STALE).context().deadline().getStartNanos())
          .isEqualTo(firstStartNanos);
      assertThat(readUntilClosed(socket)).contains("\"ok\"");
    }
  }

  @Test
  void sendsContinueForAPipelinedRequest() throws IOException {
    String head = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n";
    try (Socket socket = send(listenWithTimeout(1000), "GET /healthz HTTP/1.1\r\n\r\n" + head)) {
      assertThat(readUntilClosed(socket)).containsSubsequence("200 OK", "100 Continue", "408");
    }
  }

  @Test
  void rejectsALargeUploadWithoutAReset() throws IOException {
    int length = 16 << 20;
    String head = "PUT / HTTP/1.1\r\nContent-Length: " + length + "\r\n\r\n";

    assertThat(exchangeText(head + "a".repeat(length))).startsWith("HTTP/1.1 413");
  }

  @Test
  void countsLineEndsTowardTheHeaderLimit() throws IOException {
    assertThat(exchangeText(LAST_REQUEST.strip() + "\r\n" + "a:\r\n".repeat(4000) + "\r\n"))
        .startsWith("HTTP/1.1 431");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0000", "00000301010000000382", "000003010100000003828684"})
  void closesAnHttp2ConnectionWithAnIncompleteFrameOrHeaderBlock(String hex) throws IOException {
    String input = PARTIAL_HTTP2_REQUEST + new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    try (Socket socket = send(listenWithTimeout(200), input)) {
      socket.setSoTimeout(10_000);

      assertThatCode(() -> readUntilClosed(socket)).doesNotThrowAnyException();
    }
  }

  @Test
  void forbidsCachingOfAnswersAndProblems() throws IOException {
    assertThat(exchangeText("GET / HTTP/1.1\r\n\r\n" + LAST_REQUEST))
        .containsSubsequence("404", "cache-control: no-store", "200 OK", "cache-control: no-store");
  }

  @Test
  void acceptsATargetInAbsoluteForm() throws Exception {
    assertThat(exchangeText(LAST_REQUEST.replace("/healthz", "http://gateway:80/healthz?a=b")))
        .startsWith("HTTP/1.1 200 OK");
  }

  @Test
  void answersEachRequestOfADeepPipeline() throws Exception {
    String responses = exchangeText("GET /healthz HTTP/1.1\r\n\r\n".repeat(1000) + LAST_REQUEST);
    assertThat(responses.split("200 OK", -1)).hasSize(1002);
  }

  @Test
  void runsTimersBetweenThePipelinedRequestsOfOneRead() throws IOException {
    AtomicInteger handledCount = new AtomicInteger();
    CompletableFuture<Integer> countAtTimer = new CompletableFuture<>();
    HttpHandler handler =
        (request, startNanos, responder) -> {
          if (handledCount.incrementAndGet() == 1) {
            gateway.loop.schedule(0, () -> countAtTimer.complete(handledCount.get()));
          }
          gateway.api.handle(request, startNanos, responder);
        };
    InetSocketAddress address = gateway.listen(handler, HttpLimits.REQUEST_TIMEOUT_NANOS);
    String requests = "GET /healthz HTTP/1.1\r\n\r\n".repeat(100) + LAST_REQUEST;
    try (Socket socket = send(address, requests)) {
      assertThat(readUntilClosed(socket).split("200 OK", -1)).hasSize(102);
    }
    assertThat(countAtTimer.join()).isEqualTo(1);
  }

  @Test
  void readsAChunkedBodyAfterSendingContinue() throws Exception {
    String request =
        String.join(
            "\r\n",
            "PUT /v1/trains/1/days/1/bookings/a HTTP/1.1",
            "Expect: 100-continue",
            "Transfer-Encoding: chunked",
            "",
            "5",
            "{\"rid",
            "6",
            "er\":9}",
            "0",
            "",
            "");
    try (Socket socket = send(gateway.address, request + LAST_REQUEST)) {
      assertThat(gateway.answerCall(Refusal.OUTCOME_UNKNOWN).request().toString())
          .contains("rider=9");
      assertThat(readUntilClosed(socket))
          .containsSubsequence("100 Continue", "504 Gateway Timeout", "200 OK");
    }
  }

  @Test
  void rejectsAndClosesOnInvalidOrOversizedHead() throws IOException {
    assertThat(exchangeText("not http\r\n\r\n")).isEmpty();
    assertThat(exchangeText("GET /a b HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(exchangeText("GET /" + "a".repeat(3000) + " HTTP/1.1\r\n\r\n"))
        .startsWith("HTTP/1.1 414");
    assertThat(exchangeText("GET / HTTP/1.1\r\nName: " + "a".repeat(9000) + "\r\n\r\n"))
        .startsWith("HTTP/1.1 431");
  }

  @Test
  void rejectsAnOversizedBodyBeforeItIsSent() throws IOException {
    String head = "PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1025\r\n\r\n";
    assertThat(exchangeText(head)).startsWith("HTTP/1.1 413");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PRI * HT", "GET /healthz HTTP/1.1\r\nName: v"})
  void closesAConnectionWithoutACompleteHead(String input) throws IOException {
    try (Socket socket = send(listenWithTimeout(50), input)) {
      assertThat(readUntilClosed(socket)).isEmpty();
    }
  }

  @Test
  void rejectsABodyThatDoesNotArrive() throws IOException {
    InetSocketAddress address = listenWithTimeout(2000);
    try (Socket http1 = send(address, PARTIAL_BOOKING);
        Socket http2 = send(address, PARTIAL_HTTP2_REQUEST)) {
      assertThat(readUntilClosed(http1)).startsWith("HTTP/1.1 408");
      StringBuilder frames = new StringBuilder();
      while (frames.indexOf("request_timeout") < 0) {
        int value = http2.getInputStream().read();
        assertThat(value).isNotNegative();
        frames.append((char) value);
      }
    }
  }

  @Test
  void closesAConnectionWithTooManyStalledStreams() throws IOException {
    ByteBuffer frames = ByteBuffer.allocate(12 * HttpLimits.MAX_STALLED_STREAMS);
    for (int streamId = 3; frames.hasRemaining(); streamId += 2) {
      frames.put(HexFormat.of().parseHex("0000030104")).putInt(streamId);
      frames.put(HexFormat.of().parseHex("838684"));
    }
    String settingsAck = new String(HexFormat.of().parseHex("000000040100000000"), ISO_8859_1);
    String input = PARTIAL_HTTP2_REQUEST + settingsAck + new String(frames.array(), ISO_8859_1);
    try (Socket socket = send(gateway.address, input)) {
      assertThat(readUntilClosed(socket)).doesNotContain("request_timeout");
    }
    assertThat(exchangeText(LAST_REQUEST)).startsWith("HTTP/1.1 200");
  }

  @Test
  void keepsServingAfterCorruptInput() throws IOException {
    Random random = new Random(1);
    String[] samples = {LAST_REQUEST, PARTIAL_BOOKING + "\"rider\":1}", PARTIAL_HTTP2_REQUEST};
    for (int index = 0; index < 600; index++) {
      char[] input = samples[index % samples.length].toCharArray();
      input[random.nextInt(input.length)] = (char) random.nextInt(256);
      try (Socket socket = send(gateway.address, new String(input))) {
        socket.shutdownOutput();
        readUntilClosed(socket);
      } catch (SocketException reset) {
        // The server may close with unread input.
      }
    }
    assertThat(exchangeText(LAST_REQUEST)).startsWith("HTTP/1.1 200");
  }

  private InetSocketAddress listenWithTimeout(long timeoutMillis) {
    return gateway.listen(gateway.api, MILLISECONDS.toNanos(timeoutMillis));
  }

  private String exchangeText(String input) throws IOException {
    try (Socket socket = send(gateway.address, input)) {
      return readUntilClosed(socket);
    }
  }

  private static Socket send(InetSocketAddress address, String input) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    socket.getOutputStream().write(input.getBytes(ISO_8859_1));
    return socket;
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }
}
