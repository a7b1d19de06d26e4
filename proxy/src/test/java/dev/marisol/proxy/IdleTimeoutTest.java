package dev.marisol.proxy;

import static dev.marisol.proxy.Http2Frames.createFrame;
import static dev.marisol.proxy.Http2Frames.readFrame;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.proxy.ProxyFixture.TestUpstream;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The idle timeout ends what moves no byte, and nothing else. */
class IdleTimeoutTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than the idle timeout and the two sweeps that may follow it. */
  private static final int SLOW_READ_COUNT = 35;

  private static final int READ_INTERVAL_MILLIS = 100;

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  private ProxyServer startProxy(TestUpstream upstream) throws IOException {
    return fixture.startProxy(options -> options.idleTimeout = IDLE_TIMEOUT, upstream.getAddress());
  }

  private ProxyServer startDownloadProxy(int length) throws IOException {
    return startProxy(
        fixture.createUpstream().serve((head, server) -> server.writeOk("x".repeat(length))));
  }

  /** The client frees too little of the kernel's send buffer to make the socket writable. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void keepsAnHttp1DownloadThatIsReadSlowly() throws Exception {
    int length = 32 << 20;
    int partLength = 8192;
    Socket socket = new Socket();
    socket.setReceiveBufferSize(partLength / 2);
    socket.connect(startDownloadProxy(length).getAddress());
    try (RawConnection client = new RawConnection(socket)) {
      client.writeGet("/").readHead();
      for (int index = 0; index < SLOW_READ_COUNT; index++) {
        client.readText(partLength);
        Thread.sleep(READ_INTERVAL_MILLIS);
      }

      int remainingLength = length - SLOW_READ_COUNT * partLength;
      assertThat(client.readText(remainingLength).length()).isEqualTo(remainingLength);
    }
  }

  /** The whole response has left the upstream, and its end waits for the client's window. */
  @Test
  void keepsTheEndOfAnHttp2ResponseWhileItsClientReadsAndResetsItOnceThatStops() throws Exception {
    RawConnection client =
        Http2Frames.startClient(fixture.connect(startDownloadProxy(70_000)))
            .writeText(Http2Frames.createRequest(1, ":method=GET,:path=/", null))
            .writeText(createFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 1 << 20));
    Http2Frames.readData(client, Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    for (int index = 0; index < SLOW_READ_COUNT; index++) {
      client.writeText(createFrame(Http2FrameTypes.WINDOW_UPDATE, 1, 1));
      assertThat(readFrame(client, Http2FrameTypes.DATA, Http2FrameTypes.RST_STREAM).payload())
          .isEqualTo("x");
      Thread.sleep(READ_INTERVAL_MILLIS);
    }

    assertThat(readFrame(client, Http2FrameTypes.RST_STREAM).streamId()).isEqualTo(1);
  }

  @Test
  void closesAWebSocketOnlyOnceBothDirectionsAreIdle() throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    RawConnection client = fixture.connect(startProxy(upstream));
    RawConnection server = upstream.acceptWebSocket(client);
    for (int index = 0; index < SLOW_READ_COUNT; index++) {
      server.writeText("x");
      assertThat(client.readText(1)).isEqualTo("x");
      Thread.sleep(READ_INTERVAL_MILLIS);
    }

    assertThat(client.readUntilClosed()).isEmpty();
    assertThat(server.readUntilClosed()).isEmpty();
  }
}
