package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.marisol.checker.history.Outcome;
import dev.marisol.controls.RequestContext;
import dev.marisol.node.http.HttpServer;
import dev.marisol.node.http.Request;
import dev.marisol.node.http.Response;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.netty.Sockets;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.testbed.scenario.ExpectedBody;
import dev.marisol.testbed.scenario.ExpectedResponse;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ServiceSpec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2Settings;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceClientsTest {
  /** Netty keeps stream 1 for an upgrade. */
  private static final int FIRST_STREAM_ID = 3;

  private final AtomicInteger receivedCount = new AtomicInteger();
  private final NettyEventLoop loop = NettyEventLoop.start("test", PollSchedule.IMMEDIATE);

  @AfterEach
  void closeLoop() throws InterruptedException {
    loop.close();
  }

  /** Responds below {@code /base} with the status in the request's body, and never without one. */
  private static void handleRequest(
      Request request, long startNanos, Consumer<Response> responder) {
    if (request.getPath().equals("/base/path") && request.body().length > 0) {
      int status = Integer.parseInt(new String(request.body(), StandardCharsets.UTF_8));
      responder.accept(
          new Response(
              HttpResponseStatus.valueOf(status),
              Map.of(),
              (" ".repeat(100_000) + "price").getBytes(StandardCharsets.UTF_8)));
    }
  }

  private Outcome sendRequest(Caller client, String body, Duration timeout) throws Exception {
    return sendRequest(client, body, timeout, expectText(Set.of(), ""));
  }

  private Outcome sendRequest(
      Caller client, String body, Duration timeout, ExpectedResponse expected) throws Exception {
    return startRequest(client, body, timeout, expected).get(60, TimeUnit.SECONDS);
  }

  private CompletableFuture<Outcome> startRequest(
      Caller client, String body, Duration timeout, ExpectedResponse expected) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    ReplyHandler handler =
        new ReplyHandler() {
          @Override
          public void onReply(Message reply) {
            outcome.complete(((ServiceReply) reply).getOutcome(true));
          }

          @Override
          public void onFailure(CallFailure failure) {
            outcome.complete(ReplyClassifier.classifyFailure(failure));
          }
        };
    var kind =
        new ServiceSpec.RequestSpec("", "PUT", "", Map.of(), "", 1, true, expected, Map.of());
    var request =
        new ServiceRequest(
            kind, 0, "PUT", "/path", Map.of(), body, expected.body(), SessionRules.NONE);
    loop.execute(() -> client.call(request, RequestContext.DEFAULT, timeout.toNanos(), handler));
    return outcome;
  }

  @ParameterizedTest
  @EnumSource
  void classifiesEachStatusAlsoAfterATimeout(Scenario.Rider.Protocol protocol) throws Exception {
    HttpServer server =
        new HttpServer(loop, new NetworkFaults(loop), ServiceClientsTest::handleRequest);
    var address =
        (InetSocketAddress)
            server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)).get();
    Caller client =
        ServiceClients.createClient(
            loop,
            URI.create("http://127.0.0.1:" + address.getPort() + "/base"),
            protocol,
            ExpectedResponse.MAX_BODY_BYTES);

    assertThat(sendRequest(client, "", Duration.ofMillis(500))).isEqualTo(Outcome.TIMED_OUT);
    List<Outcome> outcomes = new ArrayList<>();
    for (String status : List.of("200", "302", "409", "429", "503", "404", "500")) {
      outcomes.add(sendRequest(client, status, Duration.ofSeconds(30)));
    }
    assertThat(outcomes)
        .containsExactly(
            Outcome.BOOKED,
            Outcome.SERVER_ERROR,
            Outcome.BOOKED,
            Outcome.SHED,
            Outcome.SHED,
            Outcome.SERVER_ERROR,
            Outcome.SERVER_ERROR);

    Duration timeout = Duration.ofSeconds(30);
    var present = expectText(Set.of(200, 404), "price");
    var missing = expectText(Set.of(200, 404), "fare");
    assertThat(sendRequest(client, "200", timeout, present)).isEqualTo(Outcome.BOOKED);
    assertThat(sendRequest(client, "201", timeout, present)).isEqualTo(Outcome.SERVER_ERROR);
    assertThat(sendRequest(client, "200", timeout, missing)).isEqualTo(Outcome.SERVER_ERROR);
    assertThat(sendRequest(client, "404", timeout, missing)).isEqualTo(Outcome.BOOKED);
    assertThat(sendRequest(client, "404", timeout, expectText(Set.of(404), "fare")))
        .isEqualTo(Outcome.SERVER_ERROR);
  }

  /**
   * A request that is still open uses up the stream limit; one that timed out leaves a stalled
   * connection.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void h2cRequestDoesNotWaitBehindAnotherRidersRequest(boolean timesOut) throws Exception {
    Caller client =
        ServiceClients.createClient(
            loop, startServer(this::serveFirstStreamOnly), Scenario.Rider.Protocol.H2C, 0);
    assertThat(sendRequest(client, "", Duration.ofSeconds(30))).isEqualTo(Outcome.BOOKED);
    CompletableFuture<Outcome> unanswered =
        startRequest(
            client,
            "",
            timesOut ? Duration.ofMillis(100) : Duration.ofHours(1),
            expectText(Set.of(), ""));
    if (timesOut) {
      assertThat(unanswered.get()).isEqualTo(Outcome.TIMED_OUT);
    }

    assertThat(sendRequest(client, "", Duration.ofSeconds(10))).isEqualTo(Outcome.BOOKED);
  }

  private void serveFirstStreamOnly(Channel channel) {
    channel
        .pipeline()
        .addLast(
            Http2FrameCodecBuilder.forServer()
                .initialSettings(new Http2Settings().maxConcurrentStreams(1))
                .build(),
            new SimpleChannelInboundHandler<Http2HeadersFrame>() {
              private boolean hasAnswered;

              @Override
              protected void channelRead0(
                  ChannelHandlerContext context, Http2HeadersFrame request) {
                if (!hasAnswered) {
                  hasAnswered = true;
                  var unused =
                      context.writeAndFlush(
                          new DefaultHttp2HeadersFrame(
                                  new DefaultHttp2Headers().status("200"), true)
                              .stream(request.stream()));
                }
              }
            });
  }

  /**
   * Answers the first stream of each connection with {@code headers}, and the second with a raw
   * frame and a close.
   */
  private Caller createHttp2Client(Http2Headers headers, String frameHex) throws Exception {
    Consumer<Channel> initializer =
        channel ->
            channel
                .pipeline()
                .addLast(
                    Http2FrameCodecBuilder.forServer().build(),
                    new SimpleChannelInboundHandler<Http2HeadersFrame>() {
                      @Override
                      protected void channelRead0(
                          ChannelHandlerContext context, Http2HeadersFrame request) {
                        receivedCount.incrementAndGet();
                        if (request.stream().id() == FIRST_STREAM_ID) {
                          var unused =
                              context.writeAndFlush(
                                  new DefaultHttp2HeadersFrame(headers, true)
                                      .stream(request.stream()));
                        } else {
                          ChannelHandlerContext codecContext =
                              context.pipeline().context(Http2FrameCodec.class);
                          var unused =
                              codecContext
                                  .writeAndFlush(
                                      Unpooled.wrappedBuffer(HexFormat.of().parseHex(frameHex)))
                                  .addListener(
                                      written -> {
                                        var unusedClose = codecContext.close();
                                      });
                        }
                      }
                    });
    return ServiceClients.createClient(
        loop, startServer(initializer), Scenario.Rider.Protocol.H2C, 0);
  }

  @Test
  void acceptsLargeResponseHeadersOverHttp2() throws Exception {
    Caller client =
        createHttp2Client(
            new DefaultHttp2Headers()
                .status("200")
                .add("content-security-policy", "a".repeat(60_000)),
            "");

    assertThat(sendRequest(client, "", Duration.ofSeconds(30))).isEqualTo(Outcome.BOOKED);
  }

  /** The frames concern stream 5: GOAWAY with the last stream 3 and 5, and RST_STREAM 7 and 2. */
  @ParameterizedTest
  @CsvSource({
    "0000080700000000000000000300000000, BOOKED, 3",
    "0000080700000000000000000500000000, CONNECTION_ERROR, 2",
    "00000403000000000500000007, BOOKED, 3",
    "00000403000000000500000002, CONNECTION_ERROR, 2"
  })
  void resendsOnlyARequestThatTheServerDeclaresUnprocessed(
      String frameHex, Outcome expected, int expectedReceivedCount) throws Exception {
    Caller client = createHttp2Client(new DefaultHttp2Headers().status("200"), frameHex);
    assertThat(sendRequest(client, "", Duration.ofSeconds(30))).isEqualTo(Outcome.BOOKED);

    assertThat(sendRequest(client, "", Duration.ofSeconds(30))).isEqualTo(expected);
    assertThat(receivedCount).hasValue(expectedReceivedCount);
  }

  @Test
  void keepsABodyOfManyChunksInLinearMemory() throws Exception {
    int chunkCount = 8000;
    String response =
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
            + ("80\r\n" + " ".repeat(0x80) + "\r\n").repeat(chunkCount)
            + "5\r\nprice\r\n0\r\n\r\n";
    Consumer<Channel> initializer =
        channel ->
            channel
                .pipeline()
                .addLast(
                    new SimpleChannelInboundHandler<ByteBuf>() {
                      @Override
                      protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
                        var unused =
                            context.writeAndFlush(
                                Unpooled.copiedBuffer(response, StandardCharsets.US_ASCII));
                      }
                    });
    Caller client =
        ServiceClients.createClient(
            loop,
            startServer(initializer),
            Scenario.Rider.Protocol.HTTP1,
            ExpectedResponse.MAX_BODY_BYTES);
    long allocatedBefore = readAllocatedBytes();

    assertThat(sendRequest(client, "", Duration.ofSeconds(30), expectText(Set.of(), "price")))
        .isEqualTo(Outcome.BOOKED);

    // A copy of the body for each chunk takes 4 GB.
    assertThat(readAllocatedBytes() - allocatedBefore).isLessThan(200_000_000);
  }

  private long readAllocatedBytes() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    return CompletableFuture.supplyAsync(threads::getCurrentThreadAllocatedBytes, loop::execute)
        .join();
  }

  private URI startServer(Consumer<Channel> initializer) throws Exception {
    var address =
        (InetSocketAddress)
            Sockets.listen(
                    loop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), initializer)
                .get();
    return URI.create("http://127.0.0.1:" + address.getPort());
  }

  private static ExpectedResponse expectText(Set<Integer> statusCodes, String text) {
    return new ExpectedResponse(statusCodes, new ExpectedBody(text, List.of(), List.of(), false));
  }
}
