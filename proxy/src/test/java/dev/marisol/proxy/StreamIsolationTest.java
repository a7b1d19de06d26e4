package dev.marisol.proxy;

import static dev.marisol.proxy.Http2Frames.createFrame;
import static dev.marisol.proxy.Http2Frames.createHeaders;
import static dev.marisol.proxy.Http2Frames.readFrame;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.Http2Frames.Frame;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No HTTP/2 stream may stall or fail the others of its connection. */
class StreamIsolationTest {
  private static final String WRITE = "POST /orders HTTP/1.1\nHost: shop\nContent-Length: 2\n\n{}";

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private TestUpstream upstream;
  private ProxyServer proxy;

  @BeforeEach
  void startProxy() throws IOException {
    upstream = fixture.createUpstream();
    proxy = fixture.startProxy(options -> options.usesHttp2 = true, upstream.getAddress());
    proxy.setMode(Mode.OFF);
  }

  /** The upstream grants no window, so each upload stalls once the proxy's buffers are full. */
  @Test
  void leavesConnectionWindowBesideTheMostStalledUploads() throws Exception {
    upstream.serveConnections(server -> Http2Frames.startServer(server).readUntilClosed());
    RawConnection client = Http2Frames.startClient(fixture.connect(proxy));
    Map<Integer, Integer> windowsById =
        new HashMap<>(Map.of(0, Http2CodecUtil.DEFAULT_WINDOW_SIZE));
    int streamWindow = Http2Frames.readInitialWindow(client);
    client.writeText(createFrame(Http2FrameTypes.SETTINGS, Http2Frames.ACK, 0, ""));
    for (int index = 0; index < Limits.MAX_STREAMS_PER_CONNECTION - 1; index++) {
      windowsById.put(2 * index + 1, streamWindow);
      client.writeText(
          createHeaders(2 * index + 1, ":scheme=http,:authority=a,:method=POST,:path=/", false));
    }

    long sentBytes = 0;
    for (long previousBytes = -1; sentBytes > previousBytes; ) {
      previousBytes = sentBytes;
      client.writeText(createFrame(Http2FrameTypes.PING, 0, 0, "12345678"));
      Frame frame = readFrame(client, Http2FrameTypes.WINDOW_UPDATE, Http2FrameTypes.PING);
      while (frame.type() != Http2FrameTypes.PING) {
        windowsById.merge(frame.streamId(), frame.getValue(), Integer::sum);
        frame = readFrame(client, Http2FrameTypes.WINDOW_UPDATE, Http2FrameTypes.PING);
      }
      sentBytes += fillWindows(client, windowsById);
    }

    assertThat(windowsById.get(0)).isGreaterThan(Limits.STREAM_WINDOW_BYTES);
    assertThat(sentBytes).isBetween(8_000_000L, 32_000_000L);
  }

  /** Sends all the data that the windows allow, and returns its length. */
  private static long fillWindows(RawConnection client, Map<Integer, Integer> windowsById)
      throws IOException {
    long sentBytes = 0;
    for (int id : List.copyOf(windowsById.keySet())) {
      while (id > 0 && windowsById.get(id) > 0 && windowsById.get(0) > 0) {
        int length =
            Math.min(
                Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE,
                Math.min(windowsById.get(id), windowsById.get(0)));
        client.writeText(createFrame(Http2FrameTypes.DATA, 0, id, "x".repeat(length)));
        windowsById.merge(id, -length, Integer::sum);
        windowsById.merge(0, -length, Integer::sum);
        sentBytes += length;
      }
    }
    return sentBytes;
  }

  /** Like Netty's and nghttp2's servers, this one ends a connection that has too many resets. */
  @Test
  void keepsAWriteWhileOtherClientsCancelManyRequests() throws Exception {
    RawConnection client = fixture.connect(proxy).writeLines(WRITE);
    RawConnection server = Http2Frames.startServer(upstream.accept());
    int id = readFrame(server, Http2FrameTypes.DATA).streamId();
    Semaphore arrivals = new Semaphore(0);
    var unused = runInBackground(() -> countRequests(server, arrivals));
    upstream.serveConnections(other -> countRequests(Http2Frames.startServer(other), arrivals));

    for (int index = 0; index < 300; index++) {
      try (RawConnection cancelled = fixture.connect(proxy)) {
        cancelled.writeGet("/");
        assertThat(arrivals.tryAcquire(RawConnection.TIMEOUT_MILLIS, MILLISECONDS)).isTrue();
      }
    }

    server.writeText(createHeaders(id, ":status=201", true));
    assertThat(client.readStatus()).isEqualTo(201);
  }

  private static Void countRequests(RawConnection server, Semaphore arrivals) throws IOException {
    try (server) {
      for (int resetCount = 0; resetCount <= 200; ) {
        if (readFrame(server, Http2FrameTypes.HEADERS, Http2FrameTypes.RST_STREAM).type()
            == Http2FrameTypes.HEADERS) {
          arrivals.release();
        } else {
          resetCount++;
        }
      }
    }
    return null;
  }

  @Test
  void keepsLargeHeadsLargeBodiesAndOtherRequestsOnOneConnectionEach() throws IOException {
    for (String header :
        List.of("X: a", "Cookie: " + "x".repeat(9000), "Content-Length: 1000000")) {
      String request = "POST / HTTP/1.1\nHost: a\n" + header + "\n\n";
      fixture.connect(proxy).writeLines(request);
      RawConnection server = Http2Frames.startServer(upstream.accept());
      int firstId = readFrame(server, Http2FrameTypes.HEADERS).streamId();

      fixture.connect(proxy).writeLines(request);
      assertThat(readFrame(server, Http2FrameTypes.HEADERS).streamId()).isGreaterThan(firstId);
    }
  }

  @Test
  void sendsNoBodyOnAnUpstreamConnectionWhoseWindowAnotherUploadHasUsedUp() throws IOException {
    fixture
        .connect(proxy)
        .writeLines("POST / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n10000\n")
        .writeText("x".repeat(0x10000));
    Http2Frames.readData(
        Http2Frames.startServer(upstream.accept()), Http2CodecUtil.DEFAULT_WINDOW_SIZE);

    fixture.connect(proxy).writeLines(WRITE);
    assertThat(Http2Frames.readData(Http2Frames.startServer(upstream.accept()), 2)).isEqualTo("{}");
  }

  @Test
  void acceptsEmptyDataFramesFromAnUpstream() throws IOException {
    RawConnection client = fixture.connect(proxy).writeLines(WRITE);
    RawConnection server = Http2Frames.startServer(upstream.accept());
    int id = readFrame(server, Http2FrameTypes.DATA).streamId();
    server.writeText(
        createHeaders(id, ":status=200", false)
            + createFrame(Http2FrameTypes.DATA, 0, id, "").repeat(5000)
            + createFrame(Http2FrameTypes.DATA, Http2Frames.END_STREAM, id, "done"));

    assertThat(client.readMessageBody()).isEqualTo("done");
  }
}
