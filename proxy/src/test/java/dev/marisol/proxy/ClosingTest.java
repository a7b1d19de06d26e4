package dev.marisol.proxy;

import static dev.marisol.proxy.Http2Frames.createFrame;
import static dev.marisol.proxy.ProxyFixture.createCertificate;
import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.marisol.proxy.ProxyFixture.TestUpstream;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The way a connection closes must neither destroy a complete response nor complete another. */
class ClosingTest {
  private static final String OPEN_RESPONSE =
      "HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n4\nhalf\n";

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  @TempDir Path directory;

  private ProxyServer startProxy(boolean usesTls, TestUpstream upstream) throws Exception {
    ProxySettings.Tls tls = usesTls ? createCertificate(directory, "IP:127.0.0.1") : null;
    return fixture.startProxy(options -> options.tls = tls, upstream.getAddress());
  }

  /** The small receive buffer leaves a large response in the proxy's kernel. */
  private static RawConnection connect(ProxyServer proxy, boolean usesTls) throws Exception {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(proxy.getAddress());
    if (!usesTls) {
      return new RawConnection(socket);
    }
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    return new RawConnection(
        context.getSocketFactory().createSocket(socket, "127.0.0.1", socket.getPort(), true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void http10BodyEndsInAnOrderlyCloseOnlyIfItIsComplete(boolean usesTls) throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    ProxyServer proxy = startProxy(usesTls, upstream);
    try (RawConnection complete = connect(proxy, usesTls);
        RawConnection truncated = connect(proxy, usesTls)) {
      complete.writeLines("GET / HTTP/1.0\n\n");
      RawConnection server = upstream.accept();
      server.readHead();
      server.writeLines(OPEN_RESPONSE);
      complete.readHead();
      String rest = "x".repeat(0x10000);
      server.writeLines("10000\n" + rest + "\n0\n\n");
      assertThat(complete.readUntilClosed()).isEqualTo("half" + rest);

      truncated.writeLines("GET / HTTP/1.0\n\n");
      server.readHead();
      server.writeLines(OPEN_RESPONSE);
      truncated.readHead();
      server.close();
      assertThatThrownBy(truncated::readUntilClosed)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("reset");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  @EnabledOnOs(OS.LINUX)
  void deliversTheLastBytesOfAWebSocketToAClientThatStillSends(boolean usesTls, boolean isHalfClose)
      throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    ProxyServer proxy = startProxy(usesTls, upstream);
    try (RawConnection client = connect(proxy, usesTls)) {
      RawConnection server = upstream.acceptWebSocket(client);
      String messages = "x".repeat(30_000);
      server.writeText(messages).socket.shutdownOutput();
      if (!isHalfClose) {
        server.close();
      }
      Thread.sleep(200);

      client.writeText("pong");
      Thread.sleep(50);
      assertThat(client.readUntilClosed().length()).isEqualTo(messages.length());
      if (isHalfClose) {
        assertThat(server.readText(4)).isEqualTo("pong");
      }
    }
    waitUntil(() -> readMetric(proxy, "connections") == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheWritesToAWebSocketWhosePeerHasClosed(boolean isClientSending) throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    RawConnection client = fixture.connect(startProxy(/* usesTls= */ false, upstream));
    RawConnection server = upstream.acceptWebSocket(client);
    (isClientSending ? server : client).close();

    waitUntil(
        () -> catchIOException(() -> (isClientSending ? client : server).writeText("x")) != null);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainDeliversAnHttp2ResponseThatItsClientIsStillReading(boolean usesTls) throws Exception {
    String body = "x".repeat(60_000);
    TestUpstream upstream = fixture.createUpstream().serve((head, server) -> server.writeOk(body));
    ProxyServer proxy = startProxy(usesTls, upstream);
    FutureTask<Integer> drain;
    try (RawConnection client = connect(proxy, usesTls)) {
      client
          .writeLines("PRI * HTTP/2.0\n\nSM\n\n")
          .writeText(createFrame(Http2FrameTypes.SETTINGS, 0, 0, ""))
          .writeText(Http2Frames.createRequest(1, ":method=GET,:path=/", null));
      Http2Frames.readFrame(client, Http2FrameTypes.HEADERS);

      drain = runInBackground(() -> proxy.drain(Duration.ofSeconds(10)));
      // The second GOAWAY follows the first after 1 s and up to one sweep.
      Thread.sleep(2000);
      String increment = new String(ByteBuffer.allocate(4).putInt(1000).array(), ISO_8859_1);
      client.writeText(createFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, increment));
      client.writeText(createFrame(Http2FrameTypes.PING, 0, 0, "12345678"));

      StringBuilder received = new StringBuilder();
      while (received.length() < body.length()) {
        received.append(Http2Frames.readFrame(client, Http2FrameTypes.DATA).payload());
      }
      assertThat(received).hasToString(body);
      assertThat(client.readUntilClosed()).as("the GOAWAY frames").isNotEmpty();
    }
    assertThat(drain.get()).isZero();
  }
}
