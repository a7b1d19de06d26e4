package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.services.protocol.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many, idle, abandoned and stalled connections. */
@Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class ConnectionLimitsTest {
  private static final String HEALTH = "GET /healthz HTTP/1.1\r\n\r\n";
  private static final String READ = "GET /v1/trains/1/days/1/availability HTTP/1.1\r\n\r\n";
  private static final String PING_PAYLOAD = "pingpong";

  /** The preface, SETTINGS with a stream window of 0, "GET /" and a PING. */
  private static final String BLOCKED_HTTP2_REQUEST =
      "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
          + decodeHex("000006040000000000000400000000" + "000003010500000001828684")
          + decodeHex("000008060000000000")
          + PING_PAYLOAD;

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final AtomicLong shedCount = new AtomicLong();
  private final long originNanos = System.nanoTime();
  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private int pauseStartMillis;

  @AfterEach
  void closeSockets() throws IOException {
    resumed.complete(true);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void acceptsManyConnectionsInEachIteration() throws IOException {
    AtomicLong iteration = new AtomicLong();
    Set<Long> iterationsWithRequests = ConcurrentHashMap.newKeySet();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> {
              iterationsWithRequests.add(iteration.get());
              gateway.loop.schedule(0, iteration::incrementAndGet);
              gateway.api.handle(request, startNanos, responder);
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    pauseLoop();
    for (int index = 0; index < 100; index++) {
      connect(address, HEALTH);
    }
    resumed.complete(true);
    for (Socket socket : sockets) {
      readUntil(socket, "ok");
    }
    assertThat(iterationsWithRequests).hasSizeLessThan(5);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void datesRequestsFromTheirArrivalAndDropsAbandonedOnesAfterAPause() throws Exception {
    Map<String, Long> startNanosByTarget = new ConcurrentHashMap<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> {
              startNanosByTarget.put(request.target(), startNanos);
              gateway.api.handle(request, startNanos, responder);
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket keptAlive = connect(address, HEALTH);
    readUntil(keptAlive, "ok");
    pauseLoop();
    connect(address, HEALTH.replace("z", "z?abandoned")).close();
    Socket queued = connect(address, HEALTH.replace("z", "z?old"));
    long oldNanos = System.nanoTime();
    Thread.sleep(400);
    long freshNanos = System.nanoTime();
    write(keptAlive, HEALTH.replace("z", "z?fresh"));
    resumed.complete(true);
    readUntil(queued, "ok");
    readUntil(keptAlive, "ok");

    long toleranceNanos = MILLISECONDS.toNanos(100);
    assertThat(startNanosByTarget).doesNotContainKey("/healthz?abandoned");
    assertThat(startNanosByTarget.get("/healthz?old")).isLessThan(oldNanos + toleranceNanos);
    assertThat(startNanosByTarget.get("/healthz?fresh")).isGreaterThan(freshNanos - toleranceNanos);
  }

  @Test
  void dropsStreamsThatWereResetDuringAPause() throws Exception {
    AtomicLong requestCount = new AtomicLong();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> requestCount.incrementAndGet(),
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    readUntil(socket, PING_PAYLOAD);
    pauseLoop();
    String resetRequest = "000003010500000003828684" + "00000403000000000300000008";
    write(
        socket,
        decodeHex(resetRequest + "000003010500000005828684" + "000008060000000000") + PING_PAYLOAD);
    Thread.sleep(100);
    resumed.complete(true);
    readUntil(socket, PING_PAYLOAD);
    assertThat(requestCount).hasValue(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "5, 300", "0, 700", "5, 700"})
  void dropsBookingThatWasResetLaterInALargeBacklog(int leadingFrameCount, long pauseMillis)
      throws Exception {
    assertThat(sendResetInLargeBacklog(leadingFrameCount, pauseMillis).take()).isEqualTo("POST");
  }

  @Test
  @ExpectedToFail(
      value = "After a pause of over 1 s, a booking without a send time is refused",
      withExceptions = AssertionError.class)
  void executesBookingThatWasNotResetInTheLargeBacklogOfALongPause() throws Exception {
    assertThat(sendResetInLargeBacklog(0, 1100).poll(1, SECONDS)).isEqualTo("POST");
  }

  /** One read takes 64 KiB, so each booking and its reset are in different reads. */
  private BlockingQueue<String> sendResetInLargeBacklog(int leadingFrameCount, long pauseMillis)
      throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> methods.add(request.method()),
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    socket.setSendBufferSize(1 << 20);
    methods.take();
    pauseLoop();
    String unknownFrame = decodeHex("004000ff0000000000") + "a".repeat(16_384);
    String put = decodeHex("000007010500000003" + "0203505554" + "8684");
    String post = decodeHex("000003010500000005" + "838684");
    String resetOfPut = decodeHex("00000403000000000300000008");
    write(
        socket,
        unknownFrame.repeat(leadingFrameCount) + put + post + unknownFrame.repeat(4) + resetOfPut);
    Thread.sleep(pauseMillis);
    resumed.complete(true);
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    return methods;
  }

  /** The late write stands for the part of a backlog that did not fit the server's socket. */
  @Test
  void dropsBookingWhoseResetWasStillInTheClientsBuffer() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendBookingsInLargeBacklog(methods, 200);
    Thread.sleep(300);
    write(socket, decodeHex("00000403000000000300000008") + createPing(1, /* isAck= */ true));

    assertThat(methods.take()).isEqualTo("POST");
  }

  @Test
  void refusesBookingsOfABacklogUntilItsPingIsAcknowledged() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendBookingsInLargeBacklog(methods, 200);
    write(socket, createPing(1000, /* isAck= */ true));
    readUntil(socket, "has not acknowledged the PING");
    write(socket, createPing(1, /* isAck= */ true));
    write(socket, decodeHex("00000a010500000007" + "020644454c455445" + "8684"));

    assertThat(methods.take()).isEqualTo("DELETE");
  }

  /** RFC 9113 lets a client send the acknowledgement ahead of the frames that it has queued. */
  @Test
  void refusesBookingsOfALongPauseThatTheAcknowledgementMayHaveOvertaken() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendBookingsInLargeBacklog(methods, 1100);
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    Thread.sleep(100);
    write(socket, decodeHex("000007010500000007" + "0203505554" + "8684"));
    Thread.sleep(1500);
    write(socket, decodeHex("00000a010500000009" + "020644454c455445" + "8684"));

    assertThat(methods.take()).isEqualTo("DELETE");
    readUntil(socket, "may have been reset");
    assertThat(shedCount).hasValue(3);
  }

  /** Each full read takes 100 ms, so the lag grows past 1 s as on a gateway that is out of CPU. */
  @Test
  void executesBookingAfterALongLagThatHadNoLongPause() throws Exception {
    BlockingQueue<String> bookingMethods = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> {
              if (request.isRead()) {
                LockSupport.parkNanos(MILLISECONDS.toNanos(100));
              } else {
                bookingMethods.add(request.method());
              }
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    socket.setSendBufferSize(1 << 20);
    readUntil(socket, PING_PAYLOAD);
    StringBuilder backlog = new StringBuilder();
    for (int streamId = 3; streamId < 43; streamId += 2) {
      backlog.append(decodeHex("0000030105%08x828684".formatted(streamId)));
      backlog.append((decodeHex("004000ff0000000000") + "a".repeat(16_384)).repeat(4));
    }
    String post = decodeHex("00000301050000002b838684");
    write(socket, backlog + post + decodeHex("000008060000000000") + PING_PAYLOAD);
    readUntil(socket, PING_PAYLOAD);
    for (int pingNumber = 1; pingNumber < 100; pingNumber++) {
      write(socket, createPing(pingNumber, /* isAck= */ true));
    }

    assertThat(bookingMethods.poll(3, SECONDS)).isEqualTo("POST");
  }

  @Test
  @ExpectedToFail(
      value = "After a pause of up to 1 s, the acknowledgement is taken as the end of the backlog",
      withExceptions = AssertionError.class)
  void dropsBookingOfAShortPauseWhoseResetFollowsTheAcknowledgement() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendBookingsInLargeBacklog(methods, 200);
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    String methodBeforeReset = methods.poll(1, SECONDS);
    write(socket, decodeHex("00000403000000000300000008"));

    assertThat(methodBeforeReset).isNotEqualTo("PUT");
  }

  @Test
  void refusesBookingOfALongPauseThatArrivesLateWithItsSendTime() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> methods.add(request.method()),
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    socket.setTcpNoDelay(true);
    methods.take();
    pauseLoop();
    String unknownFrame = decodeHex("004000ff0000000000") + "a".repeat(16_384);
    write(socket, createTimedRequest(3, "PUT", 10_000) + unknownFrame.repeat(2));
    Thread.sleep(1100);
    resumed.complete(true);
    readUntil(socket, createPing(1, /* isAck= */ false));
    for (int count = 0; count < 12; count++) {
      write(socket, decodeHex("000000ff0000000000"));
      Thread.sleep(100);
    }
    write(
        socket,
        createTimedRequest(5, "PUT", 10_500) + createTimedRequest(7, "POST", getLaterSentMillis()));
    write(socket, createPing(1, /* isAck= */ true));

    assertThat(methods.take()).isEqualTo("POST");
  }

  /** Refusing them would make all their riders retry at once. */
  @Test
  void holdsUnexpiredBookingsOfALongPauseUntilALaterRequestShowsItsEnd() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendLargeBacklog(methods, 1100, createBookingsWithTimeouts());
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true) + createTimedRequest(9, "GET", 10_500));
    assertThat(methods.take()).isEqualTo("GET");
    assertThat(methods.poll(100, MILLISECONDS)).isNull();
    write(
        socket,
        decodeHex("00000403000000000300000008")
            + createTimedRequest(11, "GET", getLaterSentMillis()));

    assertThat(List.of(methods.take(), methods.take())).containsOnly("GET", "POST");
    assertThat(methods.poll(100, MILLISECONDS)).isNull();
    assertThat(shedCount).hasValue(1);
  }

  @Test
  void refusesUnexpiredBookingsOfALongPauseThatNoLaterRequestFollows() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendLargeBacklog(methods, 1100, createBookingsWithTimeouts());
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));

    assertThat(methods.poll(1200, MILLISECONDS)).isNull();
    readUntil(socket, "may have been reset");
    gateway.loop.runAndWait(() -> {});
    assertThat(shedCount).hasValue(3);
  }

  @Test
  @ExpectedToFail(
      value = "A booking with over 2 s left waits 1 s for a later request",
      withExceptions = AssertionError.class)
  void repliesPromptlyToBookingsOfALongPauseThatNoLaterRequestFollows() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendLargeBacklog(methods, 1100, createBookingsWithTimeouts());
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    Thread.sleep(50);

    assertThat(shedCount.get() + methods.size()).isEqualTo(3);
  }

  @Test
  void delayFaultAppliesToTheRefusalsOfALongPause() throws Exception {
    gateway.loop.runAndWait(
        () -> gateway.faults.setConditions(LinkConditions.ofDelay(Long.MAX_VALUE)));
    Socket socket = sendBookingsInLargeBacklog(new LinkedBlockingQueue<>(), 1100);
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    Thread.sleep(100);
    byte[] received = socket.getInputStream().readNBytes(socket.getInputStream().available());

    assertThat(new String(received, ISO_8859_1)).doesNotContain("may have been reset");
    gateway.loop.runAndWait(() -> gateway.faults.setConditions(LinkConditions.HEALTHY));
    readUntil(socket, "may have been reset");
  }

  /** A client that waits for its replies sends no later request. */
  @Test
  void refusesAtOnceABookingOfALongPauseWhoseTimeoutTheHoldWouldUse() throws Exception {
    Socket socket =
        sendLargeBacklog(
            new LinkedBlockingQueue<>(),
            1100,
            createTimedRequest(3, "PUT", 10_000, encodeHeader("request-timeout-ms", 2000)));
    readUntil(socket, createPing(1, /* isAck= */ false));
    gateway.loop.runAndWait(() -> {});

    assertThat(shedCount).hasValue(1);
  }

  @Test
  void dropsHeldBookingThatWasResetInTheBacklogOfASecondPause() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendLargeBacklog(methods, 1100, createBookingsWithTimeouts());
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    gateway.loop.runAndWait(
        () -> {
          try {
            Thread.sleep(50);
            writeLargeBacklog(socket, createTimedRequest(9, "GET", getLaterSentMillis()));
            Thread.sleep(100);
          } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception);
          }
        });
    assertThat(methods.take()).isEqualTo("GET");
    // The reset stands for the part of the second backlog that a later read returns.
    assertThat(methods.poll(100, MILLISECONDS)).isNull();
    write(socket, decodeHex("00000403000000000300000008"));
    for (int pingNumber = 2; pingNumber < 10; pingNumber++) {
      write(socket, createPing(pingNumber, /* isAck= */ true));
    }

    // On a busy host the hold of POST may expire first.
    assertThat(methods.poll(1, SECONDS)).isIn("POST", null);
  }

  @Test
  void executesBookingThatFollowsALongPauseWhoseBacklogCameLate() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = connectRider(methods);
    write(socket, createTimedRequest(3, "GET", readClientMillis()));
    methods.take();
    pauseLoop();
    Thread.sleep(1100);
    writeLargeBacklog(socket, createTimedRequest(5, "PUT", readClientMillis()));
    resumed.complete(true);
    readUntil(socket, createPing(1, /* isAck= */ false));
    Thread.sleep(300);
    write(
        socket,
        createTimedRequest(7, "POST", readClientMillis()) + createPing(1, /* isAck= */ true));

    assertThat(methods.poll(3, SECONDS)).isEqualTo("POST");
  }

  /** A proxy can put the requests of several clients on one connection. */
  @Test
  void dropsResetBookingOfALongPauseDespiteASendTimeOfAnotherClock() throws Exception {
    assertResetBookingIsDropped(100_000);
  }

  @Test
  @ExpectedToFail(
      value = "A send time of a clock that leads by the pause's length looks like a later one",
      withExceptions = AssertionError.class)
  void dropsResetBookingOfALongPauseDespiteASendTimeOfANearbyClock() throws Exception {
    assertResetBookingIsDropped(0);
  }

  /** A late read of the pause has a send time that is {@code leadMillis} in the future. */
  private void assertResetBookingIsDropped(int leadMillis) throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = sendLargeBacklog(methods, 1100, createBookingsWithTimeouts());
    readUntil(socket, createPing(1, /* isAck= */ false));
    write(socket, createPing(1, /* isAck= */ true));
    Thread.sleep(200);
    write(socket, createTimedRequest(9, "GET", getLaterSentMillis() + leadMillis));
    String firstMethod = methods.take();
    String secondMethod = methods.poll(300, MILLISECONDS);
    write(socket, decodeHex("00000403000000000300000008"));

    assertThat(firstMethod).isEqualTo("GET");
    assertThat(secondMethod).isNull();
  }

  /** Returns a time after the pause, on a clock that read 10,000 at its start. */
  private int getLaterSentMillis() {
    return 10_300 + readClientMillis() - pauseStartMillis;
  }

  private int readClientMillis() {
    return (int) NANOSECONDS.toMillis(System.nanoTime() - originNanos);
  }

  /** The pause lasted longer than the send times of its backlog span. */
  @Test
  void refusesAtOnceABookingThatMayHaveFollowedALongPause() throws Exception {
    BlockingQueue<String> methods = new LinkedBlockingQueue<>();
    Socket socket = connectRider(methods);
    pauseLoop();
    Thread.sleep(1100);
    writeLargeBacklog(socket, createTimedRequest(3, "GET", 10_000));
    resumed.complete(true);
    readUntil(socket, createPing(1, /* isAck= */ false));
    Thread.sleep(500);
    write(
        socket,
        createTimedRequest(5, "PUT", 10_500, encodeHeader("request-timeout-ms", 60_000))
            + decodeHex("000008060000000000")
            + PING_PAYLOAD);
    readUntil(socket, PING_PAYLOAD);

    assertThat(shedCount).hasValue(1);
  }

  /** Returns PUT on stream 3 and POST on stream 5 with time left, and an expired DELETE. */
  private static String createBookingsWithTimeouts() {
    String longTimeout = encodeHeader("request-timeout-ms", 60_000);
    return createTimedRequest(3, "PUT", 10_000, longTimeout)
        + createTimedRequest(5, "POST", 10_000, longTimeout)
        + createTimedRequest(7, "DELETE", 10_000, encodeHeader("request-timeout-ms", 100));
  }

  private static String createTimedRequest(
      int streamId, String method, int sentMillis, String... otherHeaders) {
    String block =
        decodeHex("02%02x".formatted(method.length()))
            + method
            + decodeHex("8684")
            + encodeHeader("request-sent-ms", sentMillis)
            + String.join("", otherHeaders);
    return decodeHex("%06x0105%08x".formatted(block.length(), streamId)) + block;
  }

  private static String encodeHeader(String name, int value) {
    return decodeHex("00%02x".formatted(name.length()))
        + name
        + decodeHex("%02x".formatted(String.valueOf(value).length()))
        + value;
  }

  /** Sends PUT on stream 3 and POST on stream 5 during a pause of {@code pauseMillis}. */
  private Socket sendBookingsInLargeBacklog(BlockingQueue<String> methods, long pauseMillis)
      throws Exception {
    return sendLargeBacklog(
        methods,
        pauseMillis,
        decodeHex("000007010500000003" + "0203505554" + "8684")
            + decodeHex("000003010500000005" + "838684"));
  }

  private Socket sendLargeBacklog(BlockingQueue<String> methods, long pauseMillis, String requests)
      throws Exception {
    Socket socket = connectRider(methods);
    pauseLoop();
    writeLargeBacklog(socket, requests);
    Thread.sleep(pauseMillis);
    resumed.complete(true);
    return socket;
  }

  private Socket connectRider(BlockingQueue<String> methods) throws Exception {
    InetSocketAddress address =
        gateway.listen(
            new HttpHandler() {
              @Override
              public void handle(Request request, long startNanos, Consumer<Response> responder) {
                methods.add(request.method());
              }

              @Override
              public void countShed() {
                shedCount.incrementAndGet();
              }
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    socket.setTcpNoDelay(true);
    methods.take();
    return socket;
  }

  private static void writeLargeBacklog(Socket socket, String requests) throws IOException {
    write(
        socket,
        decodeHex("000006040000000000" + "00040000ffff")
            + requests
            + (decodeHex("004000ff0000000000") + "a".repeat(16_384)).repeat(2));
  }

  private static String createPing(long payload, boolean isAck) {
    return decodeHex("00000806%02x00000000%016x".formatted(isAck ? 1 : 0, payload));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void datesAnHttp2BacklogFromTheStartOfAPause() throws Exception {
    BlockingQueue<Long> startTimes = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> startTimes.add(startNanos),
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    socket.setTcpNoDelay(true);
    startTimes.take();
    pauseLoop();
    write(socket, decodeHex("000003010500000003828684"));
    long oldNanos = System.nanoTime();
    Thread.sleep(400);
    long freshNanos = System.nanoTime();
    write(socket, decodeHex("000003010500000005828684"));
    resumed.complete(true);

    long toleranceNanos = MILLISECONDS.toNanos(100);
    assertThat(startTimes.take()).isLessThan(oldNanos + toleranceNanos);
    assertThat(startTimes.take()).isGreaterThan(freshNanos - toleranceNanos);
  }

  @Test
  void closesOnlyTheSilentOfTwoConnectionsThatFilledTheirSocketsDuringAPause() throws Exception {
    Socket responsive = connect(gateway.address, BLOCKED_HTTP2_REQUEST);
    Socket silent = connect(gateway.address, BLOCKED_HTTP2_REQUEST);
    readUntil(responsive, PING_PAYLOAD);
    readUntil(silent, PING_PAYLOAD);
    pauseLoop();
    String unknownFrames = (decodeHex("004000ff0000000000") + "a".repeat(16_384)).repeat(2);
    write(responsive, unknownFrames);
    write(silent, unknownFrames);
    Thread.sleep(1100);
    resumed.complete(true);

    readUntil(responsive, decodeHex("000008060000000000"));
    write(responsive, decodeHex("000008060100000000" + "00".repeat(8)));
    readUntilClosed(silent);
    write(responsive, decodeHex("000008060000000000") + PING_PAYLOAD);
    readUntil(responsive, PING_PAYLOAD);
  }

  static Stream<Named<String>> listIncompleteRequests() {
    String headersFrame = decodeHex("004000010100000003") + "a".repeat(16_384);
    return Stream.of(
        Named.of("a header line", "GET / HTTP/1.1\r\nName: " + "a".repeat(8000)),
        Named.of("many headers", "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(100)),
        Named.of("a header block", BLOCKED_HTTP2_REQUEST + headersFrame),
        Named.of("a frame", BLOCKED_HTTP2_REQUEST + headersFrame.substring(0, 8000)));
  }

  @ParameterizedTest
  @MethodSource("listIncompleteRequests")
  void countsAnIncompleteRequestAsBuffered(String input) throws IOException {
    InetSocketAddress address = listen(gateway.api, HttpLimits.MAX_CONNECTIONS, 4000);
    Socket small = connect(address, HEALTH + HEALTH.substring(0, 10));
    readUntil(small, "ok");

    readUntilClosed(connect(address, input));

    write(small, HEALTH.substring(10));
    readUntil(small, "ok");
  }

  @Test
  void readsManyBusyHttp2ConnectionsInTurns() throws Exception {
    int connectionCount = 400;
    BlockingQueue<Integer> readCounts = new LinkedBlockingQueue<>();
    AtomicLong requestCount = new AtomicLong();
    CompletableFuture<Boolean> refilled = new CompletableFuture<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> {
              readCounts.add(gateway.loop.getSocketReadCount());
              if (requestCount.incrementAndGet() == 2L * connectionCount) {
                refilled.join();
              }
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    for (int index = 0; index < connectionCount; index++) {
      connect(address, BLOCKED_HTTP2_REQUEST).setTcpNoDelay(true);
      readCounts.take();
    }
    pauseLoop();

    int maxReadCount = 0;
    for (int streamId : List.of(3, 5)) {
      for (Socket socket : sockets) {
        write(socket, decodeHex("0000030105%08x828684".formatted(streamId)));
      }
      (streamId == 3 ? resumed : refilled).complete(true);
      maxReadCount = 0;
      for (int index = 0; index < connectionCount; index++) {
        maxReadCount = Math.max(maxReadCount, readCounts.take());
      }
    }

    assertThat(maxReadCount).isLessThan(300);
  }

  /** Each read's 4 ms stand for the system calls of several sockets under a CPU limit. */
  @Test
  @EnabledOnOs(OS.LINUX)
  @ExpectedToFail(
      value = "A booking is known only once its socket is read, after those that were ready first",
      withExceptions = AssertionError.class)
  void readsABookingWithinItsTimeoutAmongManyBusyConnections() throws Exception {
    CompletableFuture<Long> bookingReadNanos = new CompletableFuture<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> {
              if (!request.isRead()) {
                bookingReadNanos.complete(System.nanoTime());
              } else if (resumed.isDone()) {
                LockSupport.parkNanos(MILLISECONDS.toNanos(4));
              }
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    for (int index = 0; index < 400; index++) {
      readUntil(connect(address, BLOCKED_HTTP2_REQUEST), PING_PAYLOAD);
    }
    pauseLoop();
    for (Socket socket : sockets) {
      boolean isLast = socket.equals(sockets.get(sockets.size() - 1));
      write(socket, decodeHex("000003010500000003" + (isLast ? "83" : "82") + "8684"));
    }
    long sentNanos = System.nanoTime();
    resumed.complete(true);

    assertThat(bookingReadNanos.get() - sentNanos).isLessThan(MILLISECONDS.toNanos(1000));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void drainsAnInnerLinkInThePollAfterOneThatReadManyConnections() throws Exception {
    int connectionCount = 100;
    byte[] replies = new byte[80_000];
    AtomicLong requestCount = new AtomicLong();
    AtomicLong replyByteCount = new AtomicLong();
    CompletableFuture<Long> countAfterPoll = new CompletableFuture<>();
    CompletableFuture<Channel> remote = new CompletableFuture<>();
    SocketAddress link = Sockets.getUnixAddress(UUID.randomUUID().toString());
    Sockets.listen(gateway.loop, link, remote::complete).join();
    var counter =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            replyByteCount.addAndGet(input.readableBytes());
          }
        };
    gateway.loop.runAndWait(
        () ->
            Sockets.connect(
                gateway.loop, link, channel -> channel.pipeline().addLast(counter), cause -> {}));
    Channel sender = remote.join();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> {
              if (requestCount.incrementAndGet() == 2L * connectionCount) {
                var unused = sender.writeAndFlush(Unpooled.wrappedBuffer(replies));
                gateway.loop.executeAfterPoll(() -> countAfterPoll.complete(replyByteCount.get()));
              }
              gateway.api.handle(request, startNanos, responder);
            },
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    sendRequestsDuringPause(address, connectionCount);
    resumed.complete(true);

    assertThat(countAfterPoll.join()).isEqualTo(replies.length);
  }

  @Test
  void closesTheLongestIdleConnectionForANewOne() throws Exception {
    InetSocketAddress address = listen(gateway.api, 3, HttpLimits.MAX_BUFFERED_BYTES);
    Socket executing = connect(address, READ);
    TestGateway.Call call = gateway.calls.take();
    Socket stalled = connect(address, BLOCKED_HTTP2_REQUEST);
    readUntil(stalled, PING_PAYLOAD);
    Socket idle = connect(address, HEALTH);
    readUntil(idle, "ok");

    readUntil(connect(address, HEALTH), "ok");

    readUntilClosed(stalled);
    write(idle, HEALTH);
    readUntil(idle, "ok");
    gateway.loop.runAndWait(() -> call.responder().reply(Refusal.SHED));
    readUntil(executing, "shed");
  }

  @Test
  void closesAnExecutingConnectionWhoseClientHasLeftForANewOne() throws Exception {
    InetSocketAddress address = listen(gateway.api, 2, HttpLimits.MAX_BUFFERED_BYTES);
    Socket abandoned = connect(address, READ);
    gateway.calls.take();
    abandoned.close();
    Socket idle = connect(address, HEALTH);
    readUntil(idle, "ok");

    readUntil(connect(address, HEALTH), "ok");

    write(idle, HEALTH);
    readUntil(idle, "ok");
  }

  @Test
  void closesANewConnectionIfAllOthersAreExecuting() throws Exception {
    InetSocketAddress address = listen(gateway.api, 1, HttpLimits.MAX_BUFFERED_BYTES);
    connect(address, READ);
    gateway.calls.take();
    assertThat(readUntilClosed(connect(address, ""))).isZero();
  }

  @Test
  void closesTheConnectionWithTheMostUnsentBytesWhenAllTogetherExceedTheLimit() throws Exception {
    var bodyLengths = List.of(200_000, 700_000, 200_000).iterator();
    InetSocketAddress address =
        listen(
            (request, startNanos, responder) ->
                responder.accept(createResponse(bodyLengths.next())),
            HttpLimits.MAX_CONNECTIONS,
            1_000_000);
    for (int index = 0; index < 3; index++) {
      readUntil(connect(address, BLOCKED_HTTP2_REQUEST), PING_PAYLOAD);
    }

    assertThat(readUntilClosed(sockets.get(1))).isLessThan(100);
    for (Socket socket : List.of(sockets.get(0), sockets.get(2))) {
      write(socket, decodeHex("00000408000000000000100000" + "00000408000000000100100000"));
      readUntil(socket, "end");
    }
  }

  @Test
  void countsResponsesThatTheSocketHasNotTaken() throws Exception {
    int bodyLength = 32 << 20;
    InetSocketAddress address =
        listen(
            (request, startNanos, responder) -> responder.accept(createResponse(bodyLength)),
            HttpLimits.MAX_CONNECTIONS,
            48 << 20);
    Socket unread = connect(address, HEALTH);
    readUntil(unread, "200 OK");
    Socket evicted = connect(address, HEALTH);
    readUntil(evicted, "200 OK");
    gateway.loop.runAndWait(() -> {});
    assertThat(readUntilClosed(evicted)).isLessThan(bodyLength / 2);
  }

  private static Response createResponse(int bodyLength) {
    return Response.createJson(
        HttpResponseStatus.OK, (" ".repeat(bodyLength) + "end").getBytes(ISO_8859_1));
  }

  private InetSocketAddress listen(HttpHandler handler, int maxConnections, long maxBufferedBytes) {
    return gateway.listen(
        handler,
        HttpLimits.REQUEST_TIMEOUT_NANOS,
        new ConnectionTable(maxConnections, maxBufferedBytes));
  }

  /** Leaves the loop paused, with the second request of each connection unread. */
  private void sendRequestsDuringPause(InetSocketAddress address, int connectionCount)
      throws IOException {
    for (int index = 0; index < connectionCount; index++) {
      readUntil(connect(address, HEALTH), "ok");
    }
    pauseLoop();
    for (Socket socket : sockets) {
      write(socket, HEALTH);
    }
  }

  private void pauseLoop() {
    pauseStartMillis = readClientMillis();
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    gateway.loop.execute(
        () -> {
          paused.complete(true);
          resumed.join();
        });
    paused.join();
  }

  private Socket connect(InetSocketAddress address, String input) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    write(socket, input);
    return socket;
  }

  private static void write(Socket socket, String input) throws IOException {
    socket.getOutputStream().write(input.getBytes(ISO_8859_1));
  }

  private static void readUntil(Socket socket, String expected) throws IOException {
    StringBuilder received = new StringBuilder();
    byte[] buffer = new byte[65_536];
    while (received.indexOf(expected) < 0) {
      int length = socket.getInputStream().read(buffer);
      assertThat(length).as("bytes read while waiting for %s", expected).isPositive();
      received.append(new String(buffer, 0, length, ISO_8859_1));
    }
  }

  private static long readUntilClosed(Socket socket) throws IOException {
    return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
  }

  private static String decodeHex(String hex) {
    return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }
}
