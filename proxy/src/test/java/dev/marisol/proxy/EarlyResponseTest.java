package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An upstream answers before it has read the request's body. */
class EarlyResponseTest {
  private static final String ACCEPTED = "HTTP/1.1 202 Accepted\nContent-Length: 0\n\n";

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private TestUpstream upstream;

  @BeforeEach
  void createUpstream() throws IOException {
    upstream = fixture.createUpstream();
  }

  private RawConnection startUpload(Hop hop, int length) throws IOException {
    return fixture
        .connect(fixture.startProxy(hop, upstream))
        .writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: " + length + "\n\n");
  }

  @ParameterizedTest
  @EnumSource
  void forwardsTheBodyAfterASuccessAndThenTheNextRequest(Hop hop) throws IOException {
    RawConnection client = startUpload(hop, 4);
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    server.writeLines(ACCEPTED);
    assertThat(client.readStatus()).isEqualTo(202);

    client.writeText("seat").writeGet("/next");
    assertThat(server.readBody(request)).isEqualTo("seat");
    // The next request may come before this connection is back in the pool.
    upstream.serve((head, other) -> other.writeOk("next"));
    var unused =
        runInBackground(
            () -> {
              server.readHead();
              return server.writeOk("next");
            });
    assertThat(client.readMessageBody()).isEqualTo("next");
  }

  /** Node.js would take a close for a disconnect, and discard the part that it has not read. */
  @ParameterizedTest
  @CsvSource({"4, keep-alive", "4, close", "100000, keep-alive"})
  void leavesTheConnectionOpenAfterTheLastByteOfAnAcknowledgedBody(int length, String option)
      throws Exception {
    RawConnection client = startUpload(Hop.HTTP1, length);
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    server.writeLines("HTTP/1.1 202 OK\nConnection: " + option + "\nContent-Length: 0\n\n");
    client.readStatus();
    client.writeText("x".repeat(length));

    server.readBody(request);
    Thread.sleep(100);
    assertThat(server.isInputClosed()).isFalse();
  }

  @Test
  void endsAnHttp10BodyWithoutALengthBeforeTheUploadEnds() throws IOException {
    RawConnection client =
        fixture
            .connect(fixture.startProxy(Hop.HTTP1, upstream))
            .writeLines("POST / HTTP/1.0\nContent-Length: 4\n\n");
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    server.writeLines("HTTP/1.1 302 Found\nTransfer-Encoding: chunked\n\n2\nab\n0\n\n");
    client.readHead();
    assertThat(client.readUntilClosed()).isEqualTo("ab");

    client.writeText("seat");
    assertThat(server.readBody(request)).isEqualTo("seat");
  }

  /** The body exceeds the sockets' buffers, so the proxy holds its end when the client closes. */
  @ParameterizedTest
  @EnumSource
  void deliversAnAcknowledgedBodyWhoseClientHasClosed(Hop hop) throws Exception {
    String body = "0123456789abcdef".repeat(1 << 20);
    RawConnection client = startUpload(hop, body.length());
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines(ACCEPTED);
    assertThat(client.readStatus()).isEqualTo(202);

    FutureTask<?> sending =
        runInBackground(
            () -> {
              client.writeText(body).close();
              return null;
            });
    int partLength = body.length() / 64;
    for (int start = 0; start < body.length(); start += partLength) {
      assertThat(body.startsWith(server.readText(partLength), start)).isTrue();
      Thread.sleep(2);
    }
    sending.get();
  }

  @ParameterizedTest
  @EnumSource
  void failsTheUploadIfTheUpstreamClosesAfterItsSuccess(Hop hop) throws IOException {
    String body = "x".repeat(32 << 20);
    RawConnection client = startUpload(hop, body.length());
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines(ACCEPTED);
    assertThat(client.readStatus()).isEqualTo(202);
    server.close();

    assertThatThrownBy(() -> client.writeText(body)).isInstanceOf(SocketException.class);
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheClientOfASmallBodyThatTheUpstreamDeclinesByAnAnnouncedClose(Hop hop)
      throws Exception {
    upstream.serve((head, server) -> server.writeLines("HTTP/1.0 200 OK\n\nok").close());
    RawConnection client = startUpload(hop, 4);
    assertThat(client.readMessageBody()).isEqualTo("ok");
    Thread.sleep(100);

    assertThat(client.writeText("seat").writeGet("/next").readMessageBody()).isEqualTo("ok");
  }

  /** The upstream's initial window leaves the last frame in the proxy. */
  @Test
  void drainWaitsForAnAcknowledgedBodyWhoseClientHasLeft() throws Exception {
    ProxyServer proxy =
        fixture.startProxy(options -> options.usesHttp2 = true, upstream.getAddress());
    String part = "x".repeat(Http2CodecUtil.DEFAULT_WINDOW_SIZE / 5);
    RawConnection client =
        Http2Frames.startClient(fixture.connect(proxy))
            .writeText(
                Http2Frames.createHeaders(
                    1, ":scheme=http,:authority=a,:method=POST,:path=/", false))
            .writeText(Http2Frames.createFrame(Http2FrameTypes.DATA, 0, 1, part).repeat(5));
    RawConnection server = Http2Frames.startServer(upstream.accept());
    int id = Http2Frames.readFrame(server, Http2FrameTypes.HEADERS).streamId();
    Http2Frames.readData(server, Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    server.writeText(Http2Frames.createHeaders(id, ":status=202", true));
    Http2Frames.readFrame(client, Http2FrameTypes.HEADERS);
    client
        .writeText(Http2Frames.createFrame(Http2FrameTypes.DATA, Http2Frames.END_STREAM, 1, "end"))
        .close();
    waitUntil(() -> readMetric(proxy, "connections") == 0);

    FutureTask<Integer> drain = runInBackground(() -> proxy.drain(Duration.ofSeconds(10)));
    Thread.sleep(200);
    assertThat(drain.isDone()).isFalse();
    server.writeText(
        Http2Frames.createFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 3)
            + Http2Frames.createFrame(Http2FrameTypes.WINDOW_UPDATE, id, 3));
    assertThat(Http2Frames.readData(server, 3)).isEqualTo("end");
    assertThat(drain.get(5, SECONDS)).isZero();
  }

  @Test
  void closesTheHttp2StreamOfARefusedUploadAfterADelay() throws IOException {
    upstream.serve((head, server) -> server.writeLines("HTTP/1.1 401 No\nContent-Length: 0\n\n"));
    long startNanos = System.nanoTime();
    RawConnection client =
        Http2Frames.startClient(fixture.connect(fixture.startProxy(Hop.HTTP2, upstream)))
            .writeText(
                Http2Frames.createHeaders(
                    1, ":scheme=http,:authority=a,:method=POST,:path=/", false));

    Http2Frames.readFrame(client, Http2FrameTypes.HEADERS);
    assertThat(Http2Frames.readFrame(client, Http2FrameTypes.RST_STREAM).getValue())
        .isEqualTo(Http2Error.NO_ERROR.code());
    assertThat(System.nanoTime() - startNanos).isGreaterThan(SECONDS.toNanos(1));
  }

  @Test
  void discardsTheBodyThatAnHttp2UpstreamDeclines() throws IOException {
    RawConnection client =
        fixture
            .connect(fixture.startProxy(options -> options.usesHttp2 = true, upstream.getAddress()))
            .writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: 4\n\n");
    RawConnection server = Http2Frames.startServer(upstream.accept());
    int streamId = Http2Frames.readFrame(server, Http2FrameTypes.HEADERS).streamId();
    server.writeText(
        Http2Frames.createHeaders(streamId, ":status=200", true)
            + Http2Frames.createFrame(
                Http2FrameTypes.RST_STREAM, streamId, Http2Error.NO_ERROR.code()));
    assertThat(client.readStatus()).isEqualTo(200);

    client.writeText("seat").writeGet("/next");
    streamId = Http2Frames.readFrame(server, Http2FrameTypes.HEADERS).streamId();
    server.writeText(Http2Frames.createHeaders(streamId, ":status=201", true));
    assertThat(client.readStatus()).isEqualTo(201);
  }

  @Test
  void takesABodyOfItsStatedLengthForSentBeforeItsHttp2StreamEnds() throws IOException {
    upstream.serve((head, server) -> server.writeOk(server.readBody(head)).close());
    RawConnection client =
        Http2Frames.startClient(fixture.connect(fixture.startProxy(Hop.HTTP1, upstream)))
            .writeText(
                Http2Frames.createHeaders(
                    1, ":scheme=http,:authority=a,:method=POST,:path=/,content-length=4", false))
            .writeText(Http2Frames.createFrame(Http2FrameTypes.DATA, 0, 1, "seat"));

    assertThat(Http2Frames.readFrame(client, Http2FrameTypes.DATA).payload()).isEqualTo("seat");
    assertThat(Http2Frames.readFrame(client, Http2FrameTypes.RST_STREAM).getValue())
        .isEqualTo(Http2Error.NO_ERROR.code());
  }
}
