package dev.marisol.proxy;

import static dev.marisol.proxy.Http2Frames.createFrame;
import static dev.marisol.proxy.Http2Frames.createHeaders;
import static dev.marisol.proxy.Http2Frames.readFrame;
import static dev.marisol.proxy.ProxyFixture.readMetric;
import static dev.marisol.proxy.ProxyFixture.runInBackground;
import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When the proxy gives up a connection to an upstream, and how many it opens. */
class UpstreamConnectionsTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  private ProxyServer startHttp2Proxy(TestUpstream upstream) throws IOException {
    ProxyServer proxy =
        fixture.startProxy(options -> options.usesHttp2 = true, upstream.getAddress());
    proxy.setMode(Mode.OFF);
    return proxy;
  }

  private static void serveStatus(TestUpstream upstream, boolean usesHttp2, int status)
      throws IOException {
    if (usesHttp2) {
      upstream.serveConnections(server -> Http2Frames.serveRequests(server, status));
    } else {
      upstream.serve(
          (head, server) -> server.writeLines("HTTP/1.1 " + status + " OK\nContent-Length: 0\n\n"));
    }
  }

  /** Both protocols run at once, since a proxy looks its names up only every 5 s. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void leavesAnAddressThatTheHostNameNoLongerHas() throws Exception {
    AtomicReference<InetAddress> address = new AtomicReference<>(InetAddress.getLoopbackAddress());
    InetAddress newAddress = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    List<RawConnection> clients = new ArrayList<>();
    for (boolean usesHttp2 : List.of(false, true)) {
      TestUpstream oldUpstream = fixture.createUpstream();
      int port = oldUpstream.socket.getLocalPort();
      serveStatus(oldUpstream, usesHttp2, 200);
      serveStatus(fixture.createUpstream(newAddress, port), usesHttp2, 201);
      RawConnection client =
          fixture.connect(
              fixture.startProxy(
                  options -> {
                    options.usesHttp2 = usesHttp2;
                    options.resolver = name -> new InetAddress[] {address.get()};
                  },
                  "service.test:" + port));
      assertThat(client.writeGet("/").readStatus()).isEqualTo(200);
      clients.add(client);
    }

    address.set(newAddress);
    waitUntil(
        () ->
            List.of(
                    clients.get(0).writeGet("/").readStatus(),
                    clients.get(1).writeGet("/").readStatus())
                .equals(List.of(201, 201)));
  }

  @Test
  void opensNoStreamOnAnHttp2ConnectionThatHasGoneSilentButKeepsItsOpenOnes() throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    ProxyServer proxy = startHttp2Proxy(upstream);
    RawConnection first = fixture.connect(proxy).writeGet("/");
    RawConnection silent = Http2Frames.startServer(upstream.accept());
    int id = readFrame(silent, Http2FrameTypes.HEADERS).streamId();
    AtomicInteger connectionCount = new AtomicInteger();
    upstream.serveConnections(
        server -> {
          connectionCount.incrementAndGet();
          Http2Frames.serveRequests(server, 201);
        });

    waitUntil(
        () -> {
          fixture.connect(proxy).writeGet("/");
          Thread.sleep(200);
          return connectionCount.get() > 0;
        });
    assertThat(fixture.connect(proxy).writeGet("/").readStatus()).isEqualTo(201);
    silent.writeText(createHeaders(id, ":status=200", true));
    assertThat(first.readStatus()).isEqualTo(200);
  }

  /** The mock closes the new connection where a paused server would let its handshake time out. */
  @Test
  void keepsARequestWaitingWhileTheOnlyHttp2UpstreamIsPaused() throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    ProxyServer proxy = startHttp2Proxy(upstream);
    fixture.connect(proxy).writeGet("/");
    RawConnection paused = Http2Frames.startServer(upstream.accept());
    AtomicInteger connectionCount = new AtomicInteger();
    upstream.serveConnections(server -> connectionCount.incrementAndGet());
    AtomicReference<RawConnection> client = new AtomicReference<>();
    waitUntil(
        () -> {
          client.set(fixture.connect(proxy).writeGet("/"));
          Thread.sleep(200);
          return connectionCount.get() > 0;
        });

    var unused = runInBackground(() -> Http2Frames.answerRequests(paused, 200));
    assertThat(client.get().readStatus()).isEqualTo(200);
  }

  @Test
  void shedsWhileClientsTimeOutWaitingForAConnection() throws Exception {
    ProxyServer proxy =
        fixture.startProxy(
            options -> {
              options.usesHttp2 = true;
              options.timeout = Duration.ofMillis(500);
            },
            fixture.createUpstream().getAddress());

    waitUntil(
        () -> {
          List<RawConnection> clients = new ArrayList<>();
          for (int index = 0; index < 50; index++) {
            clients.add(fixture.connect(proxy).writeGet("/"));
          }
          Thread.sleep(450);
          for (RawConnection client : clients) {
            client.close();
          }
          return readMetric(proxy, "shed_total") > 0;
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {70_000, 5_000_000})
  void sendsALargeWriteAgainAfterAGoAway(int length) throws Exception {
    String body = "0123456789".repeat(length / 10);
    TestUpstream upstream = fixture.createUpstream();
    RawConnection client = fixture.connect(startHttp2Proxy(upstream));
    var unused =
        runInBackground(
            () ->
                client
                    .writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: " + length + "\n\n")
                    .writeText(body));
    RawConnection first = Http2Frames.startServer(upstream.accept());
    Http2Frames.readData(first, Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    first.writeText(createFrame(Http2FrameTypes.GO_AWAY, 0, 0, "\0".repeat(8)));

    RawConnection second = Http2Frames.startServer(upstream.accept());
    int id = readFrame(second, Http2FrameTypes.HEADERS).streamId();
    second.writeText(
        createFrame(Http2FrameTypes.WINDOW_UPDATE, 0, length)
            + createFrame(Http2FrameTypes.WINDOW_UPDATE, id, length));
    assertThat(Http2Frames.readData(second, length).equals(body)).isTrue();
    second.writeText(createHeaders(id, ":status=201", true));
    assertThat(client.readStatus()).isEqualTo(201);
  }

  /** Answers an upload on a new connection, and returns the server's end of that. */
  private static RawConnection runUpload(
      RawConnection client, TestUpstream upstream, int length, boolean isResponseEarly)
      throws IOException {
    client.writeLines("POST / HTTP/1.1\nHost: shop\nContent-Length: " + length + "\n\n");
    RawConnection server = upstream.accept();
    server.readHead();
    if (isResponseEarly) {
      server.writeOk("");
      client.readStatus();
    }
    client.writeText("x".repeat(length));
    server.readText(length);
    if (!isResponseEarly) {
      server.writeOk("");
      client.readStatus();
    }
    return server;
  }

  @Test
  void closesTheStaleConnectionThatAWriteSkipsUnlessItsResponseWasEarly() throws Exception {
    List<TestUpstream> upstreams = List.of(fixture.createUpstream(), fixture.createUpstream());
    List<RawConnection> clients = new ArrayList<>();
    for (TestUpstream upstream : upstreams) {
      clients.add(fixture.connect(fixture.startProxy(options -> {}, upstream.getAddress())));
    }
    RawConnection ordinary =
        runUpload(clients.get(0), upstreams.get(0), 100_000, /* isResponseEarly= */ false);
    RawConnection early =
        runUpload(clients.get(1), upstreams.get(1), 10, /* isResponseEarly= */ true);
    Thread.sleep(1500);

    for (int index = 0; index < upstreams.size(); index++) {
      clients.get(index).writeLines("DELETE / HTTP/1.1\nHost: shop\n\n");
      upstreams.get(index).accept().readHead();
    }
    assertThat(ordinary.isInputClosed()).isTrue();
    assertThat(early.isInputClosed()).isFalse();
  }

  @Test
  void closesNoneOfManyConnectionsWhoseAcknowledgedBodiesMayBeUnread() throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    ProxyServer proxy = fixture.startProxy(options -> {}, upstream.getAddress());
    List<RawConnection> servers = new ArrayList<>();
    for (int index = 0; index < 65; index++) {
      servers.add(runUpload(fixture.connect(proxy), upstream, 70_000, /* isResponseEarly= */ true));
    }

    for (RawConnection server : servers) {
      assertThat(server.isInputClosed()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Keep-Alive: timeout=5", "Connection: close"})
  void leavesTheCloseAfterAnUploadToAServerThatAnnouncesIt(String header) throws Exception {
    assertOpenUntilBodyIsRead(header + "\n");
  }

  @Test
  @ExpectedToFail("A response that follows the body's last byte does not show whether it was read")
  void keepsAConnectionWhoseBodyIsUnreadAlthoughItWasSentBeforeTheResponse() throws Exception {
    assertOpenUntilBodyIsRead("");
  }

  private void assertOpenUntilBodyIsRead(String headerLines) throws Exception {
    TestUpstream upstream = fixture.createUpstream();
    String write = "POST / HTTP/1.1\nHost: shop\nContent-Length: 4\n\nseat";
    RawConnection client =
        fixture.connect(fixture.startProxy(options -> {}, upstream.getAddress())).writeLines(write);
    RawConnection server = upstream.accept();
    RawConnection.Head request = server.readHead();
    server.writeLines("HTTP/1.1 200 OK\nContent-Length: 0\n" + headerLines + "\n");
    client.readStatus();
    Thread.sleep(1500);
    client.writeLines(write);
    upstream.accept();

    server.readBody(request);
    assertThat(server.isInputClosed()).isFalse();
  }
}
