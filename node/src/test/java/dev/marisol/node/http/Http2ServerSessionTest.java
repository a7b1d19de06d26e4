package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2FrameTypes.CONTINUATION;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.GO_AWAY;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.RequestContext;
import dev.marisol.node.assembly.RiderHandler;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.protocol.Refusal;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow control, resets and protocol errors, frame by frame. Payloads are hexadecimal. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class Http2ServerSessionTest {
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;
  private static final String READ_PATH = "/v1/trains/1/days/1/availability";

  @AutoClose private final TestGateway gateway = new TestGateway();

  private record Frame(int type, int flags, int streamId, String payload) {
    static Frame createGet(int streamId, String path) {
      return new Frame(
          HEADERS,
          END_HEADERS | END_STREAM,
          streamId,
          "828604%02x%s".formatted(path.length(), encodeText(path)));
    }

    String encode() {
      return "%06x%02x%02x%08x%s".formatted(payload.length() / 2, type, flags, streamId, payload);
    }
  }

  private static final class Client implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream input;

    Client(InetSocketAddress address) throws IOException {
      socket = new Socket(address.getAddress(), address.getPort());
      input = new DataInputStream(socket.getInputStream());
      writeBytes(encodeText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"));
    }

    Client(InetSocketAddress address, String settings) throws IOException {
      this(address);
      exchangeFrames(new Frame(SETTINGS, 0, 0, settings));
    }

    void writeBytes(String hex) throws IOException {
      socket.getOutputStream().write(HexFormat.of().parseHex(hex));
    }

    /** Sends {@code frames}, and returns all that the server sends in response. */
    List<Frame> exchangeFrames(Frame... frames) throws IOException {
      for (Frame frame : frames) {
        writeBytes(frame.encode());
      }
      // Blocked data resumes after a batch of input, so it may follow the first acknowledgement.
      List<Frame> received = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        writeBytes(new Frame(PING, 0, 0, "0123456789abcdef").encode());
        for (Frame frame = readFrame(); frame.type() != PING; frame = readFrame()) {
          received.add(frame);
        }
      }
      return received;
    }

    Frame readFrame() throws IOException {
      int lengthAndType = input.readInt();
      return new Frame(
          lengthAndType & 0xff,
          input.readUnsignedByte(),
          input.readInt(),
          HexFormat.of().formatHex(input.readNBytes(lengthAndType >>> 8)));
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  @Test
  void sendsNoMoreThanTheStreamWindow() throws IOException {
    try (Client client = new Client(gateway.address, "000400000005")) {
      assertThat(client.exchangeFrames(Frame.createGet(1, "/healthz")))
          .endsWith(new Frame(DATA, 0, 1, encodeText("{\"sta")));
      assertThat(client.exchangeFrames(new Frame(WINDOW_UPDATE, 0, 1, "00000003")))
          .containsExactly(new Frame(DATA, 0, 1, encodeText("tus")));
      assertThat(client.exchangeFrames(new Frame(SETTINGS, 0, 0, "000400000100")))
          .endsWith(new Frame(DATA, END_STREAM, 1, encodeText("\":\"ok\"}")));
    }
  }

  @Test
  void sendsNoMoreThanTheConnectionWindowOrTheFrameSize() throws IOException {
    try (Client client = new Client(listenWithLargeResponse(), "000400100000")) {
      assertThat(client.exchangeFrames(Frame.createGet(1, "/")))
          .filteredOn(frame -> frame.type() == DATA)
          .map(frame -> frame.payload().length() / 2)
          .containsExactly(16_384, 16_384, 16_384, 16_383);
      assertThat(client.exchangeFrames(new Frame(WINDOW_UPDATE, 0, 0, "00010000")))
          .containsExactly(new Frame(DATA, END_STREAM, 1, "00".repeat(70_000 - 65_535)));
    }
  }

  @Test
  void refusesStreamsWhileTheClientAcceptsNoResponse() throws Exception {
    try (Client client = new Client(listenWithLargeResponse(), "000400100000")) {
      client.exchangeFrames(Frame.createGet(1, "/"), Frame.createGet(3, "/"));
      Thread.sleep(600);
      assertThat(client.exchangeFrames(Frame.createGet(5, "/")))
          .containsExactly(new Frame(RST_STREAM, 0, 5, "00000007"));
      client.exchangeFrames(new Frame(WINDOW_UPDATE, 0, 0, "00100000"));
      assertThat(client.exchangeFrames(Frame.createGet(7, "/")).get(0).type()).isEqualTo(HEADERS);
    }
  }

  @Test
  void sendsNothingOnAResetStream() throws Exception {
    try (Client client = new Client(gateway.address, "000400000000")) {
      client.exchangeFrames(
          Frame.createGet(1, READ_PATH),
          Frame.createGet(3, "/healthz"),
          new Frame(RST_STREAM, 0, 1, "00000008"),
          new Frame(RST_STREAM, 0, 3, "00000008"));
      gateway.answerCall(Refusal.SHED);
      assertThat(client.exchangeFrames(new Frame(SETTINGS, 0, 0, "000400010000")))
          .map(Frame::type)
          .containsExactly((int) SETTINGS);
    }
  }

  @Test
  void resetsOnlyTheStreamWhoseWindowOverflows() throws IOException {
    try (Client client = new Client(gateway.address, "")) {
      assertThat(
              client.exchangeFrames(
                  Frame.createGet(1, READ_PATH), new Frame(WINDOW_UPDATE, 0, 1, "7fffffff")))
          .containsExactly(new Frame(RST_STREAM, 0, 1, "00000003"));
    }
  }

  @Test
  void closesTheConnectionOnSettingsThatOverflowTheWindowOfAnOpenStream() throws IOException {
    try (Client client = new Client(gateway.address, "")) {
      Frame largerWindow = new Frame(SETTINGS, 0, 0, "000400010000");
      client.exchangeFrames(
          Frame.createGet(1, READ_PATH),
          new Frame(WINDOW_UPDATE, 0, 1, "7fff0000"),
          new Frame(RST_STREAM, 0, 1, "00000008"),
          largerWindow,
          Frame.createGet(3, READ_PATH),
          new Frame(WINDOW_UPDATE, 0, 3, "7ffeffff"));
      client.writeBytes(new Frame(SETTINGS, 0, 0, "000400010001").encode());

      assertThat(client.readFrame()).isEqualTo(new Frame(GO_AWAY, 0, 0, "0000000300000003"));
    }
  }

  @ParameterizedTest
  @CsvSource({"6, 0, 0123456789abcdef", "8, 0, 00000001", "4, 1, ''", "255, 0, ''"})
  void closesTheConnectionIfTheFirstFrameIsNotSettings(int type, int flags, String payload)
      throws IOException {
    try (Client client = new Client(gateway.address)) {
      client.writeBytes(new Frame(type, flags, 0, payload).encode());
      client.socket.setSoTimeout(5000);

      assertThat(List.of(client.readFrame(), client.readFrame(), client.readFrame()))
          .endsWith(new Frame(GO_AWAY, 0, 0, "0000000000000001"));
    }
  }

  /** The sleep stands for a pause of the process between composing and writing the responses. */
  @Test
  void resetsOnlyTheStreamWhoseAvailabilityBecomesStaleBeforeTheWrite() throws Exception {
    try (Client client = new Client(gateway.address, "")) {
      client.exchangeFrames(Frame.createGet(1, READ_PATH), Frame.createGet(3, READ_PATH));
      TestGateway.Call first = gateway.calls.take();
      TestGateway.Call second = gateway.calls.take();
      gateway.loop.runAndWait(
          () -> {
            first.responder().reply(TestGateway.NEARLY_STALE_AVAILABILITY);
            second.responder().reply(Refusal.SHED);
            TestGateway.sleepUntilStale();
          });

      assertThat(client.exchangeFrames())
          .filteredOn(frame -> frame.type() != HEADERS)
          .map(frame -> List.of(frame.type(), frame.streamId()))
          .containsExactlyInAnyOrder(List.of((int) RST_STREAM, 1), List.of((int) DATA, 3));
    }
  }

  @Test
  void resetsAStreamWhoseAvailabilityBecomesStaleWhileItWaitsForItsWindow() throws Exception {
    try (Client client = new Client(gateway.address, "000400000000")) {
      client.exchangeFrames(Frame.createGet(1, READ_PATH));
      gateway.answerCall(TestGateway.NEARLY_STALE_AVAILABILITY);
      client.exchangeFrames();
      TestGateway.sleepUntilStale();

      assertThat(client.exchangeFrames(new Frame(WINDOW_UPDATE, 0, 1, "00001000")))
          .containsExactly(new Frame(RST_STREAM, 0, 1, "00000008"));
    }
  }

  @Test
  void announcesASmallerHeaderTableInItsNextHeaders() throws IOException {
    try (Client client = new Client(gateway.address, "000100000000")) {
      assertThat(client.exchangeFrames(Frame.createGet(1, "/healthz")).get(0).payload())
          .startsWith("2088");
    }
  }

  @Test
  void rejectsOversizedHeaders() throws IOException {
    String header = "0001617e" + "61".repeat(126);
    try (Client client = new Client(gateway.address, "")) {
      Frame request = new Frame(HEADERS, END_HEADERS | END_STREAM, 1, "828684" + header.repeat(60));
      assertThat(client.exchangeFrames(request).get(1).payload())
          .contains(encodeText("headers_too_large"));
    }
  }

  @Test
  void rejectsAnOversizedHeadRequestWithoutABody() throws IOException {
    String block =
        "0204" + encodeText("HEAD") + "8684" + ("0001617e" + "61".repeat(126)).repeat(60);
    try (Client client = new Client(gateway.address, "")) {
      assertThat(client.exchangeFrames(new Frame(HEADERS, END_HEADERS | END_STREAM, 1, block)))
          .map(Frame::flags)
          .containsExactly(END_HEADERS | END_STREAM);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400})
  void keepsTheConnectionAfterOversizedHeaders(int headerCount) throws IOException {
    String block = "828684" + ("0001617e" + "61".repeat(126)).repeat(headerCount);
    int fragmentLength = 2 * 16_384;
    List<Frame> frames = new ArrayList<>();
    for (int start = 0; start < block.length(); start += fragmentLength) {
      int end = Math.min(start + fragmentLength, block.length());
      int flags = (start == 0 ? END_STREAM : 0) | (end == block.length() ? END_HEADERS : 0);
      frames.add(
          new Frame(start == 0 ? HEADERS : CONTINUATION, flags, 1, block.substring(start, end)));
    }
    try (Client client = new Client(gateway.address, "")) {
      assertThat(client.exchangeFrames(frames.toArray(Frame[]::new)).get(1).payload())
          .contains(encodeText("headers_too_large"));
      assertThat(client.exchangeFrames(Frame.createGet(3, "/healthz")))
          .endsWith(new Frame(DATA, END_STREAM, 3, encodeText("{\"status\":\"ok\"}")));
    }
  }

  @Test
  void shedsOnlyAvailabilityReadsUndecodedAndWithinTheConnectionWindow() throws IOException {
    RiderHandler saturated =
        new RiderHandler() {
          @Override
          public boolean tryShedRead(long clientId, boolean isRetry) {
            return true;
          }

          @Override
          public void handle(Message request, RequestContext context, Responder responder) {
            responder.reply(Refusal.STALE);
          }
        };
    RiderApi api = new RiderApi(TestGateway.INVENTORY, TestGateway.SHADOW_TRAINS, saturated);
    String shed = HexFormat.of().formatHex(ReplyProblem.LOCAL_SHED_RESPONSE.body());
    try (Client client = new Client(gateway.listen(api, HttpLimits.REQUEST_TIMEOUT_NANOS), "")) {
      assertThat(
              client.exchangeFrames(
                  Frame.createGet(1, "/healthz"),
                  Frame.createGet(3, "/v1/trains/1/days/1/bookings/b"),
                  Frame.createGet(5, READ_PATH + "?a=1")))
          .filteredOn(frame -> frame.payload().equals(shed))
          .containsExactly(new Frame(DATA, END_STREAM, 5, shed));
      Frame[] reads = new Frame[1000];
      Arrays.setAll(reads, index -> Frame.createGet(7 + 2 * index, READ_PATH));
      List<Frame> bodies =
          client.exchangeFrames(reads).stream().filter(frame -> frame.type() == DATA).toList();
      assertThat(bodies.stream().mapToInt(frame -> frame.payload().length() / 2).sum())
          .isBetween(65_000, 65_535);
      for (int index = 0; index < 500; index++) {
        assertThat(bodies.get(index)).isEqualTo(new Frame(DATA, END_STREAM, 7 + 2 * index, shed));
      }
    }
  }

  @Test
  void sendsContinueBeforeAnExpectedBody() throws IOException {
    String expectHeader = "0f140c" + encodeText("100-continue");
    try (Client client = new Client(gateway.address, "")) {
      assertThat(client.exchangeFrames(new Frame(HEADERS, END_HEADERS, 1, "838684" + expectHeader)))
          .containsExactly(new Frame(HEADERS, END_HEADERS, 1, "4803" + encodeText("100")));
      assertThat(client.exchangeFrames(new Frame(DATA, END_STREAM, 1, "")).get(1).payload())
          .contains(encodeText("not_found"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "HEADERS on an even stream, 1, 5, 2, 828684, 1",
    "DATA on an idle stream, 0, 1, 1, 00, 1",
    "RST_STREAM on an idle stream, 3, 0, 1, 00000008, 1",
    "PUSH_PROMISE, 5, 4, 1, 00000002828684, 1",
    "an overflow of the connection window, 8, 0, 0, 7fffffff, 3",
    "HEADERS on stream 0, 1, 5, 0, 828684, 1",
    "a late table size update, 1, 5, 1, 82868420, 9",
    "a table above its limit, 1, 5, 1, 3fe21f828684, 9",
    "Huffman padding of zeros, 1, 5, 1, 8286048160, 9",
    "Huffman padding of a whole byte, 1, 5, 1, 8286048263ff, 9",
    "a string past its block, 1, 5, 1, 828604052f, 9",
    "an unknown header index, 1, 5, 1, fe, 9"
  })
  void closesTheConnectionOn(
      String description, int type, int flags, int streamId, String payload, int expectedError)
      throws IOException {
    try (Client client = new Client(gateway.address, "")) {
      client.writeBytes(new Frame(type, flags, streamId, payload).encode());
      assertThat(client.readFrame())
          .as(description)
          .isEqualTo(new Frame(GO_AWAY, 0, 0, "%016x".formatted(expectedError)));
      assertThat(client.input.read()).isEqualTo(-1);
    }
  }

  /** {@code frames} lists "type flags payload" on stream 1. 0f0d01 begins a Content-Length. */
  @ParameterizedTest
  @CsvSource({
    "no :method, 1 5 8684, 1",
    "no :scheme, 1 5 8284, 1",
    "no :path, 1 5 8286, 1",
    "an upper-case name, 1 5 8286840001410162, 1",
    "a pseudo-header after another header, 1 5 8286000161016284, 1",
    "a repeated :path, 1 5 82868484, 1",
    ":status, 1 5 82868488, 1",
    "Transfer-Encoding, 1 5 828684b9, 1",
    "TE other than trailers, 1 5 828684000274650162, 1",
    "a missing body, 1 5 8386840f0d0132, 1",
    "a Content-Length that is no number, 1 4 8386840f0d0161, 1",
    "a short body, 1 4 8386840f0d0132;0 1 61, 1",
    "a long body, 1 4 8386840f0d0131;0 0 61;0 1 61, 1",
    "CR LF in a header value, 1 5 82868400016104610d0a62, 1",
    "NUL in a header value, 1 5 8286840001610100, 1",
    "a header value that begins with a space, 1 5 828684000161022061, 1",
    "an indexed header value that ends with a tab, 1 5 828684400161026109, 1",
    "a Huffman-coded path that ends with a space, 1 5 82860482614f, 1",
    "trailers without END_STREAM, 1 4 838684;1 4 0001610162, 1",
    "a pseudo-header in trailers, 1 4 838684;1 5 83, 1",
    "DATA after END_STREAM, 1 5 828684;0 1 61, 5",
    "HEADERS after END_STREAM, 1 5 828684;1 5 828684, 5",
    "DATA after RST_STREAM, 1 4 838684;3 0 00000008;0 0 61;0 1 61, 5"
  })
  void resetsTheStreamOnceOn(String description, String frames, int expectedError)
      throws IOException {
    Frame[] input =
        Arrays.stream(frames.split(";", -1))
            .map(frame -> frame.split(" ", -1))
            .map(
                fields ->
                    new Frame(
                        Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), 1, fields[2]))
            .toArray(Frame[]::new);
    try (Client client = new Client(gateway.address, "000400000000")) {
      assertThat(client.exchangeFrames(input))
          .as(description)
          .filteredOn(frame -> frame.type() == RST_STREAM)
          .containsExactly(new Frame(RST_STREAM, 0, 1, "%08x".formatted(expectedError)));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "5, 5"})
  void closesTheConnectionOnAStreamIdThatDoesNotAscend(int streamId, int expectedError)
      throws IOException {
    try (Client client = new Client(gateway.address, "")) {
      client.exchangeFrames(Frame.createGet(5, "/healthz"));
      client.writeBytes(Frame.createGet(streamId, "/healthz").encode());
      assertThat(client.readFrame())
          .isEqualTo(new Frame(GO_AWAY, 0, 0, "00000005%08x".formatted(expectedError)));
    }
  }

  @Test
  void ignoresTheRestOfARejectedRequest() throws IOException {
    try (Client client = new Client(gateway.address, "")) {
      assertThat(
              client.exchangeFrames(
                  new Frame(HEADERS, END_HEADERS, 1, "838684"),
                  new Frame(DATA, 0, 1, "61".repeat(2000)),
                  new Frame(DATA, 0, 1, "61"),
                  new Frame(HEADERS, END_HEADERS | END_STREAM, 1, "0001610162")))
          .anyMatch(frame -> frame.payload().contains(encodeText("body_too_large")))
          .noneMatch(frame -> frame.type() == RST_STREAM);
    }
  }

  @Test
  void keepsServingAfterRandomFrames() throws IOException {
    Random random = new Random(1);
    String[] payloads = {"", "00", "828684", "00000001", "7fffffff", "000400000001", "838684"};
    for (int connectionIndex = 0; connectionIndex < 300; connectionIndex++) {
      StringBuilder frames = new StringBuilder(Frame.createGet(5, "/healthz").encode());
      for (int index = 0; index < 8; index++) {
        String payload = payloads[random.nextInt(payloads.length)];
        frames.append(
            new Frame(random.nextInt(11), random.nextInt(6), random.nextInt(10), payload).encode());
      }
      try (Client client = new Client(gateway.address, "000400000001")) {
        client.writeBytes(frames.toString());
        client.socket.shutdownOutput();
        client.input.readAllBytes();
      } catch (SocketException reset) {
        // The server may close with unread input.
      }
    }
    try (Client client = new Client(gateway.address, "")) {
      assertThat(client.exchangeFrames(Frame.createGet(1, "/healthz")))
          .endsWith(new Frame(DATA, END_STREAM, 1, encodeText("{\"status\":\"ok\"}")));
    }
  }

  @Test
  void datesTheBacklogOfAConnectionThatWasOpenedDuringAStall() throws Exception {
    Semaphore stallStart = new Semaphore(0);
    Semaphore stallEnd = new Semaphore(0);
    gateway.loop.execute(
        () -> {
          stallStart.release();
          stallEnd.acquireUninterruptibly();
        });
    stallStart.acquire();
    try (Client client = new Client(gateway.address)) {
      client.writeBytes(new Frame(SETTINGS, 0, 0, "").encode());
      client.writeBytes(Frame.createGet(1, "/v1/trains/0/days/0/availability").encode());
      Thread.sleep(500);
      client.writeBytes(Frame.createGet(3, "/healthz").encode());
      stallEnd.release();

      assertThat(gateway.calls.take().context().deadline().getElapsedNanos())
          .isGreaterThan(450_000_000);
    } finally {
      stallEnd.release();
    }
  }

  private InetSocketAddress listenWithLargeResponse() {
    Response response = Response.createJson(HttpResponseStatus.OK, new byte[70_000]);
    return gateway.listen(
        (request, startNanos, responder) -> responder.accept(response),
        HttpLimits.REQUEST_TIMEOUT_NANOS);
  }

  private static String encodeText(String text) {
    return HexFormat.of().formatHex(text.getBytes(ISO_8859_1));
  }
}
