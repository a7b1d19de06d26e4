package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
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
  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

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

  /** The client never acknowledges a PING, and sends neither optional header. */
  @ParameterizedTest
  @ValueSource(longs = {200, 1100})
  @EnabledOnOs(OS.LINUX)
  void passesABookingOfALargeBacklogToTheHandlerWithItsAge(long pauseMillis) throws Exception {
    BlockingQueue<Long> startTimes = new LinkedBlockingQueue<>();
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> startTimes.add(startNanos),
            HttpLimits.REQUEST_TIMEOUT_NANOS);
    Socket socket = connect(address, BLOCKED_HTTP2_REQUEST);
    socket.setSendBufferSize(1 << 20);
    startTimes.take();
    pauseLoop();
    String unknownFrame = decodeHex("004000ff0000000000") + "a".repeat(16_384);
    write(socket, unknownFrame.repeat(5) + decodeHex("000003010500000003838684") + unknownFrame);
    long sentNanos = System.nanoTime();
    Thread.sleep(pauseMillis);
    resumed.complete(true);

    assertThat(startTimes.poll(3, SECONDS)).isLessThan(sentNanos + MILLISECONDS.toNanos(100));
  }

  /** The sleep stands for a pause of the process between composing and writing the response. */
  @Test
  void closesAnHttp1ConnectionWhoseAvailabilityBecomesStaleBeforeTheWrite() throws Exception {
    Socket socket = connect(gateway.address, READ);
    socket.setSoTimeout(5000);
    TestGateway.Call call = gateway.calls.take();
    gateway.loop.runAndWait(
        () -> {
          call.responder().reply(TestGateway.NEARLY_STALE_AVAILABILITY);
          TestGateway.sleepUntilStale();
        });

    assertThat(readUntilClosed(socket)).isZero();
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
