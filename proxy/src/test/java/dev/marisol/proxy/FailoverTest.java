package dev.marisol.proxy;

import static dev.marisol.proxy.ProxyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.marisol.controls.Mode;
import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  private static final String WRITE = "POST /holds HTTP/1.1\nHost: shop\nContent-Length: 4\n\nseat";

  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  private TestUpstream createEcho() throws IOException {
    return fixture.createUpstream().serve((head, server) -> server.writeOk(server.readBody(head)));
  }

  private RawConnection connect(String... upstreams) throws IOException {
    return fixture.connect(fixture.startProxy(options -> {}, upstreams));
  }

  @Test
  void spreadsRequestsEvenly() throws IOException {
    List<TestUpstream> upstreams = List.of(createEcho(), createEcho(), createEcho());
    RawConnection client =
        connect(upstreams.stream().map(upstream -> upstream.getAddress()).toArray(String[]::new));
    for (int index = 0; index < 30; index++) {
      client.writeGet("/").readStatus();
    }

    assertThat(upstreams).allSatisfy(upstream -> assertThat(upstream.requestCount).hasValue(10));
  }

  @Test
  void losesNoWriteToAnUpstreamThatIsDownAndUsesItOnceItIsUp() throws Exception {
    Socket reserved = fixture.reservePort();
    TestUpstream healthy = createEcho();
    RawConnection client = connect("127.0.0.1:" + reserved.getLocalPort(), healthy.getAddress());
    for (int index = 0; index < 20; index++) {
      assertThat(client.writeLines(WRITE).readMessageBody()).isEqualTo("seat");
    }
    assertThat(healthy.requestCount).hasValue(20);

    reserved.close();
    fixture
        .createUpstream(reserved.getLocalPort())
        .serve((head, server) -> server.writeOk("restarted"));
    waitUntil(() -> client.writeGet("/").readMessageBody().equals("restarted"));
  }

  @Test
  void saysThatARequestWasNotSentIfEveryUpstreamIsDown() throws IOException {
    RawConnection client = connect("127.0.0.1:" + fixture.reservePort().getLocalPort());

    assertThat(client.writeLines(WRITE).readMessageBody()).contains("502", "upstream_unreachable");
  }

  @Test
  void movesTrafficAwayFromAnUpstreamThatHangs() throws Exception {
    TestUpstream hung = fixture.createUpstream().serve((head, server) -> server.readUntilClosed());
    TestUpstream healthy = createEcho();
    ProxyServer proxy = fixture.startProxy(options -> {}, hung.getAddress(), healthy.getAddress());
    proxy.setMode(Mode.OFF);
    for (int sentCount = 1; sentCount <= 200; sentCount++) {
      fixture.connect(proxy).writeGet("/");
      int expectedCount = sentCount;
      waitUntil(() -> hung.requestCount.get() + healthy.requestCount.get() == expectedCount);
    }

    assertThat(hung.requestCount.get()).isLessThan(25);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "HTTP/1.1 503 Unavailable\nConnection: close\nContent-Length: 0\n\n"})
  void retriesAReadButNeverAWrite(String failure) throws IOException {
    Set<String> seenLines = ConcurrentHashMap.newKeySet();
    List<Head> repeats = new CopyOnWriteArrayList<>();
    ProxyFixture.Responder failsFirstAttempt =
        (head, server) -> {
          if (head.line().contains("/healthy")) {
            server.writeOk("");
          } else if (seenLines.add(head.line())) {
            server.writeLines(failure).close();
          } else {
            repeats.add(head);
            server.writeOk("");
          }
        };
    RawConnection client =
        connect(
            fixture.createUpstream().serve(failsFirstAttempt).getAddress(),
            fixture.createUpstream().serve(failsFirstAttempt).getAddress());
    for (String method : List.of("POST", "PUT", "DELETE", "PATCH", "GET")) {
      for (int index = 0; index < 50; index++) {
        client.writeGet("/healthy").readStatus();
      }
      int status = client.writeLines(method + " / HTTP/1.1\nHost: shop\n\n").readStatus();
      assertThat(status)
          .as(method)
          .isEqualTo(method.equals("GET") ? 200 : failure.isEmpty() ? 502 : 503);
    }

    assertThat(repeats)
        .singleElement()
        .satisfies(head -> assertThat(head.headers()).contains("retry-attempt: 1"));
  }

  @Test
  void keepsRetriesWithinATenthOfTheRequests() throws IOException {
    TestUpstream upstream = fixture.createUpstream().serve((head, server) -> server.close());
    ProxyServer proxy = fixture.startProxy(Hop.HTTP1, upstream);
    proxy.setMode(Mode.OFF);
    RawConnection client = fixture.connect(proxy);
    for (int index = 0; index < 200; index++) {
      assertThat(client.writeGet("/").readStatus()).isEqualTo(502);
    }

    assertThat(upstream.requestCount.get()).isBetween(201, 220);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesNothingWhenTheUpstreamClosesAnIdleConnectionAsARequestArrives(boolean isWrite)
      throws Exception {
    TestUpstream upstream =
        fixture
            .createUpstream()
            .serve(
                (head, server) -> {
                  server.writeOk(server.readBody(head));
                  server.readText(1);
                  server.close();
                });
    RawConnection client = connect(upstream.getAddress());
    client.writeGet("/").readStatus();
    Thread.sleep(1500);

    assertThat((isWrite ? client.writeLines(WRITE) : client.writeGet("/")).readStatus())
        .isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsAWriteAgainOnlyIfTheHttp2UpstreamDeclaresItUnprocessed(boolean isRefused)
      throws IOException {
    TestUpstream upstream = fixture.createUpstream();
    RawConnection client =
        fixture
            .connect(fixture.startProxy(options -> options.usesHttp2 = true, upstream.getAddress()))
            .writeLines(WRITE);
    RawConnection first = Http2Frames.startServer(upstream.accept());
    assertThat(Http2Frames.readFrame(first, Http2FrameTypes.DATA).payload()).isEqualTo("seat");
    String lastStreamId = isRefused ? "\0\0\0\0" : "\0\0\0\177";
    first.writeText(
        Http2Frames.createFrame(Http2FrameTypes.GO_AWAY, 0, 0, lastStreamId + "\0\0\0\0"));
    first.socket.shutdownOutput();

    if (isRefused) {
      RawConnection second = Http2Frames.startServer(upstream.accept());
      Http2Frames.Frame data = Http2Frames.readFrame(second, Http2FrameTypes.DATA);
      assertThat(data.payload()).isEqualTo("seat");
      second.writeText(Http2Frames.createHeaders(data.streamId(), ":status=201", true));
    }
    assertThat(client.readStatus()).isEqualTo(isRefused ? 201 : 502);
  }
}
