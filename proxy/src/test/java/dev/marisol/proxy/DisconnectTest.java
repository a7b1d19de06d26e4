package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client that has left is told from one that has only closed its output. */
class DisconnectTest {
  /** Under the 5 s for which the work of a client that has left counts as load. */
  private static final int DISCONNECT_TIMEOUT_MILLIS = 4000;

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();
  private TestUpstream upstream;

  @BeforeEach
  void createUpstream() throws IOException {
    upstream = fixture.createUpstream();
  }

  private RawConnection connect(Hop hop) throws IOException {
    return fixture.connect(fixture.startProxy(hop, upstream));
  }

  @ParameterizedTest
  @EnumSource
  void forwardsADisconnectBeforeTheResponse(Hop hop) throws IOException {
    RawConnection client = connect(hop).writeGet("/poll");
    RawConnection server = upstream.accept();
    server.readHead();
    client.close();

    server.socket.setSoTimeout(DISCONNECT_TIMEOUT_MILLIS);
    assertThat(server.readUntilClosed()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void forwardsADisconnectFromAQuietEventStream(Hop hop) throws IOException {
    RawConnection client = connect(hop).writeGet("/events");
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n");
    client.readHead();
    client.close();

    assertThat(server.readUntilClosed()).isEmpty();
  }

  @Test
  void forwardsADisconnectFromADownloadThatHasStopped() throws IOException {
    RawConnection client = connect(Hop.HTTP1).writeGet("/export");
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines("HTTP/1.1 200 OK\nContent-Length: 4\n\n");
    client.readHead();
    client.close();

    assertThat(server.readUntilClosed()).isEmpty();
  }

  /** Like Node.js, this upstream would take a half-close for a disconnect. */
  @ParameterizedTest
  @EnumSource
  void answersPipelinedRequestsAfterAHalfCloseAndThenCloses(Hop hop) throws IOException {
    upstream.serve(
        (head, server) -> {
          String body = server.readBody(head);
          Thread.sleep(100);
          server.writeOk(server.isInputClosed() ? "disconnected" : body);
        });
    RawConnection client = connect(hop);
    client
        .writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: 1\n\na")
        .writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: 1\n\nb");
    client.socket.shutdownOutput();

    for (String expectedBody : new String[] {"a", "b"}) {
      Head response = client.readHead();
      assertThat(response.line()).isEqualTo("HTTP/1.1 200 OK");
      assertThat(client.readBody(response)).isEqualTo(expectedBody);
    }
    assertThat(client.readUntilClosed()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void completesADownloadThatPausesAfterAHalfClose(Hop hop) throws Exception {
    RawConnection client = connect(hop).writeGet("/");
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines("HTTP/1.1 200 OK\nContent-Length: 4\n\nab");
    Head response = client.readHead();
    client.socket.shutdownOutput();
    Thread.sleep(200);
    server.writeText("cd");

    assertThat(client.readBody(response)).isEqualTo("abcd");
  }

  @Test
  void countsTheWorkOfAnUpstreamThatClosesAtTheDisconnectForSomeTimeLonger() throws Exception {
    ProxyServer proxy =
        fixture.startProxy(
            options -> options.timeout = Duration.ofMillis(300), upstream.getAddress());
    RawConnection client = fixture.connect(proxy).writeGet("/");
    RawConnection server = upstream.accept();
    server.readHead();
    Thread.sleep(300);
    client.close();
    server.readUntilClosed();
    long closeNanos = System.nanoTime();
    server.close();

    waitUntil(() -> readMetric(proxy, "running") == 0);
    assertThat(Duration.ofNanos(System.nanoTime() - closeNanos))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(1));
  }
}
