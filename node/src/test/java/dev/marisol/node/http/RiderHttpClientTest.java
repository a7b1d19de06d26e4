package dev.marisol.node.http;

import static dev.marisol.node.http.TestGateway.INVENTORY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.fairness.ClientIds;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.BookingResult;
import dev.marisol.services.protocol.BookingResult.Status;
import dev.marisol.services.protocol.ClientRequest;
import dev.marisol.services.protocol.Queued;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.protocol.RiderRequest.ReadBooking;
import dev.marisol.services.protocol.RoutedRefusal;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.StatusMessage.Capacity;
import dev.marisol.services.protocol.StatusMessage.Ping;
import dev.marisol.services.protocol.StatusMessage.ReadCapacity;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RiderHttpClientTest implements ReplyHandler {
  private static final long TIMEOUT_NANOS = MINUTES.toNanos(1);
  private static final Message READ = new ReadAvailability(7);
  private static final Message BOOKING = new BookSeat(7, "id", 42, 3);

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final BlockingQueue<Object> outcomes = new LinkedBlockingQueue<>();
  private Caller client =
      new RiderHttpClient(gateway.loop, gateway.address, INVENTORY, TestGateway.SHADOW_TRAINS);

  static Stream<Arguments> listExchanges() {
    return Stream.of(
        arguments(READ, new Availability(SeatMap.createEmpty(12).withSold(9), 5_000_000)),
        arguments(READ, Refusal.SHED),
        arguments(READ, new Queued("0af3", 7_500_000_000L, 4_000_000_000L)),
        arguments(BOOKING, new Queued("0af3", 0, 1_000_000_000L)),
        arguments(READ, new RoutedRefusal(Refusal.NOT_FORWARDED, List.of())),
        arguments(BOOKING, new RoutedRefusal(Refusal.OUTCOME_UNKNOWN, List.of(12, 0))),
        arguments(READ, Refusal.LOCAL_SHED),
        arguments(READ, Refusal.STALE),
        arguments(READ, Refusal.NOT_FORWARDED),
        arguments(BOOKING, Refusal.UNAVAILABLE),
        arguments(BOOKING, Refusal.OUTCOME_UNKNOWN),
        arguments(BOOKING, new BookingResult(Status.CREATED, 3, 42)),
        arguments(BOOKING, new BookingResult(Status.EXISTING, 3, 42)),
        arguments(BOOKING, BookingResult.withoutBooking(Status.SEAT_TAKEN)),
        arguments(BOOKING, BookingResult.withoutBooking(Status.BOOKING_ID_REUSED)),
        arguments(
            new BookSeat(7, "id", 42, BookSeat.ANY_SEAT),
            BookingResult.withoutBooking(Status.SOLD_OUT)),
        arguments(new ReadBooking(7, "id"), new BookingResult(Status.EXISTING, 3, 42)),
        arguments(new ReadBooking(7, "id"), BookingResult.withoutBooking(Status.NOT_FOUND)),
        arguments(new ReadCapacity(), new Capacity(61_000)));
  }

  @ParameterizedTest
  @MethodSource("listExchanges")
  void carriesEveryRequestAndReplyUnchanged(Message request, Message reply) throws Exception {
    sendCalls(request, 1, TIMEOUT_NANOS);
    TestGateway.Call call = gateway.answerCall(reply);
    assertThat(call.request()).isEqualTo(request);
    assertThat(call.context().isRetry()).isTrue();
    assertThat(outcomes.take()).isEqualTo(reply);
  }

  @ParameterizedTest
  @MethodSource("listExchanges")
  void carriesEveryRequestAndReplyUnchangedOverHttp1(Message request, Message reply)
      throws Exception {
    client =
        new RiderHttp1Client(
            gateway.loop, gateway.address, INVENTORY, TestGateway.SHADOW_TRAINS, () -> false);
    carriesEveryRequestAndReplyUnchanged(request, reply);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesClientIdAndTicket(boolean isHttp1) throws Exception {
    if (isHttp1) {
      client =
          new RiderHttp1Client(
              gateway.loop, gateway.address, INVENTORY, TestGateway.SHADOW_TRAINS, () -> false);
    }
    // The requests outnumber the entries of an HPACK table.
    for (int index = 1; index <= 300; index++) {
      RiderRequest request = (RiderRequest) (index % 3 == 0 ? BOOKING : READ);
      String ticket = index % 5 == 0 ? "ticket" + index : null;
      sendCalls(
          new ClientRequest(request, 997L * index, ticket),
          1,
          TIMEOUT_NANOS + MILLISECONDS.toNanos(index));
      assertThat(gateway.answerCall(Refusal.SHED).request())
          .isEqualTo(
              new ClientRequest(request, ClientIds.hashText(Long.toString(997L * index)), ticket));
      assertThat(outcomes.take()).isEqualTo(Refusal.SHED);
    }
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "200, 'train':1, 'train':2, 'train':1",
        "200, 'available':11, 'available':12, 'available':11",
        "200, 0100, 01, 'sold':'01'",
        "200, 0100, 01zz, 01zz",
        "200, 'age_ms':0, 'age_ms':-1, age_ms",
        "200, }, ], 0]",
        "500, {, {, unexpected body"
      })
  void reportsAMalformedReply(int statusCode, String valid, String invalid, String expectedReason)
      throws Exception {
    String body =
        "{'train':1,'day':2,'seats':12,'available':11,'sold':'0100','age_ms':0}"
            .replace(valid, invalid)
            .replace('\'', '"');
    Response response =
        Response.createJson(HttpResponseStatus.valueOf(statusCode), body.getBytes(UTF_8));
    InetSocketAddress address =
        gateway.listen(
            (request, startNanos, responder) -> responder.accept(response), TIMEOUT_NANOS);
    client = new RiderHttpClient(gateway.loop, address, INVENTORY, TestGateway.SHADOW_TRAINS);
    sendCalls(READ, 1, TIMEOUT_NANOS);
    assertThat(outcomes.take())
        .isInstanceOfSatisfying(
            MalformedReply.class,
            reply -> assertThat(reply.description()).contains(expectedReason.replace("'", "\\\"")));
  }

  /** The same header block means 200, and after a change of the HPACK table 503. */
  @Test
  void decodesARepeatedHeaderBlockAgainAfterTheTableHasChanged() throws Exception {
    String availability =
        formatHex("{'train':1,'day':2,'seats':12,'available':12,'sold':'0000','age_ms':0}");
    String shed = HexFormat.of().formatHex(ResponseCodec.encodeProblem(Refusal.SHED).body());
    String repeatedBlock = "be0f0d0131";
    Message answer = new Availability(SeatMap.createEmpty(12), 0);

    assertThat(
            exchangeFrames(
                formatResponse(1, "4803" + formatHex("200"), availability),
                formatResponse(3, repeatedBlock, availability),
                formatResponse(5, repeatedBlock, availability),
                formatResponse(7, "4803" + formatHex("503"), shed),
                formatResponse(9, repeatedBlock, shed),
                formatFrame("0104", 11, repeatedBlock)
                    + formatFrame("0000", 11, shed.substring(0, 10))
                    + formatFrame("0001", 11, shed.substring(10))))
        .containsExactly(answer, answer, answer, Refusal.SHED, Refusal.SHED, Refusal.SHED);
  }

  @Test
  void takesOnlyACancelledAnswerForAStaleOne() throws Exception {
    String cancel = "00000008";
    List<Object> replies =
        exchangeFrames(
            formatFrame("0104", 1, "88") + formatFrame("0300", 1, cancel),
            formatFrame("0300", 3, cancel),
            formatFrame("0104", 5, "88") + formatFrame("0300", 5, "00000002"));

    assertThat(replies.get(0)).isEqualTo(Refusal.STALE);
    assertThat(replies.subList(1, 3)).hasOnlyElementsOfType(MalformedReply.class);
  }

  /** Sends one read for each of {@code responses}, which a plain socket writes byte by byte. */
  private List<Object> exchangeFrames(String... responses) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = (InetSocketAddress) listener.getLocalSocketAddress();
      client = new RiderHttpClient(gateway.loop, address, INVENTORY, TestGateway.SHADOW_TRAINS);
      sendCalls(READ, responses.length, TIMEOUT_NANOS);
      try (Socket server = listener.accept()) {
        server.setTcpNoDelay(true);
        String frames = formatFrame("0400", 0, "") + String.join("", responses);
        for (byte value : HexFormat.of().parseHex(frames)) {
          server.getOutputStream().write(value);
        }
        List<Object> replies = new ArrayList<>();
        while (replies.size() < responses.length) {
          replies.add(outcomes.take());
        }
        return replies;
      }
    }
  }

  private static String formatResponse(int streamId, String headerBlock, String body) {
    return formatFrame("0104", streamId, headerBlock) + formatFrame("0001", streamId, body);
  }

  private static String formatFrame(String typeAndFlags, int streamId, String payload) {
    return "%06x%s%08x%s".formatted(payload.length() / 2, typeAndFlags, streamId, payload);
  }

  private static String formatHex(String text) {
    return HexFormat.of().formatHex(text.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void sendsAPingAsAHealthCheck() throws Exception {
    sendCalls(new Ping(), 1, TIMEOUT_NANOS);
    assertThat(outcomes.take()).isEqualTo(new Ping());
  }

  @Test
  void keepsTheConnectionWhileManyStreamsTimeOut() throws Exception {
    int callCount = 20_000;
    sendCalls(READ, 1, TIMEOUT_NANOS);
    TestGateway.Call openCall = gateway.calls.take();
    sendCalls(BOOKING, callCount, MILLISECONDS.toNanos(1));
    for (int index = 0; index < callCount; index++) {
      assertThat(outcomes.take()).isEqualTo(CallFailure.TIMEOUT);
    }
    gateway.answerCall(Refusal.SHED);
    gateway.loop.runAndWait(
        () ->
            gateway.loop.schedule(
                MILLISECONDS.toNanos(100), () -> openCall.responder().reply(Refusal.STALE)));
    assertThat(outcomes.take()).isEqualTo(Refusal.STALE);
  }

  @Test
  void acceptsReplyAfterTheDeadlineThatItSentToTheGateway() throws Exception {
    sendsAPingAsAHealthCheck();
    gateway.loop.runAndWait(
        () ->
            client.call(
                READ,
                RequestContext.DEFAULT.withDeadline(
                    Deadline.of(gateway.loop, gateway.loop.nanoTime(), MILLISECONDS.toNanos(10))),
                TIMEOUT_NANOS,
                this));
    TestGateway.Call call = gateway.calls.take();
    gateway.loop.runAndWait(
        () ->
            gateway.loop.schedule(
                MILLISECONDS.toNanos(100), () -> call.responder().reply(Refusal.STALE)));
    assertThat(outcomes.take()).isEqualTo(Refusal.STALE);
  }

  @Test
  void neverWritesCallsThatTimedOutWhileTheSocketWasFull() throws Exception {
    int callCount = 50_000;
    sendsAPingAsAHealthCheck();
    sendCalls(READ, callCount, /* timeoutNanos= */ 1);
    sendCalls(BOOKING, 1, TIMEOUT_NANOS);
    int receivedCount = 0;
    while (!gateway.calls.take().request().equals(BOOKING)) {
      receivedCount++;
    }
    assertThat(receivedCount).isLessThan(callCount / 2);
  }

  @Test
  void writesMoreOpenCallsThanTheSocketTakesAtOnce() throws Exception {
    int callCount = 20_000;
    sendCalls(READ, callCount, TIMEOUT_NANOS);
    for (int index = 0; index < callCount; index++) {
      assertThat(gateway.calls.take().request()).isEqualTo(READ);
    }
  }

  /** A plain socket stands for the gateway, since only a shrunk buffer always drops a segment. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void resendsUnwrittenCallsWhenAResumedGatewaysConnectionIsReset() throws Exception {
    byte[] settings = HexFormat.of().parseHex("000000040000000000");
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = (InetSocketAddress) listener.getLocalSocketAddress();
      client = new RiderHttpClient(gateway.loop, address, INVENTORY, TestGateway.SHADOW_TRAINS);
      sendCalls(READ, 1, TIMEOUT_NANOS);
      try (Socket paused = listener.accept()) {
        paused.setReceiveBufferSize(1);
        paused.getOutputStream().write(settings);
        // Three retransmissions take 1.4 s, and the client checks for them twice a second.
        for (int index = 0; index < 300; index++) {
          sendCalls(READ, 100, MILLISECONDS.toNanos(1));
          Thread.sleep(10);
        }
        sendCalls(BOOKING, 1, TIMEOUT_NANOS);
        paused.getOutputStream().write(settings);

        try (Socket replacement = listener.accept()) {
          replacement.getOutputStream().write(settings);
          replacement.setSoTimeout(5000);
          var input = new Scanner(replacement.getInputStream(), ISO_8859_1);
          assertThat(input.findWithinHorizon("rider", 0)).as("the booking's body").isNotNull();
          assertThat(outcomes).containsOnlyOnce(CallFailure.CONNECTION_LOST);
        }
      }
    }
  }

  @Test
  void failsOpenCallsWhenTheGatewayStops() throws Exception {
    try (TestGateway stopping = new TestGateway()) {
      client =
          new RiderHttpClient(gateway.loop, stopping.address, INVENTORY, TestGateway.SHADOW_TRAINS);
      sendCalls(READ, 1, TIMEOUT_NANOS);
      stopping.calls.take();
    }
    assertThat(outcomes.take()).isEqualTo(CallFailure.CONNECTION_LOST);
    sendCalls(READ, 1, TIMEOUT_NANOS);
    assertThat(outcomes.take()).isEqualTo(CallFailure.NOT_SENT);
  }

  private void sendCalls(Message request, int callCount, long timeoutNanos) {
    RequestContext context = RequestContext.DEFAULT.asRetry();
    gateway.loop.runAndWait(
        () -> {
          for (int index = 0; index < callCount; index++) {
            client.call(request, context, timeoutNanos, this);
          }
        });
  }

  @Override
  public void onReply(Message reply) {
    outcomes.add(reply);
  }

  @Override
  public void onFailure(CallFailure failure) {
    outcomes.add(failure);
  }
}
