package dev.marisol.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.marisol.proxy.ProxyFixture.Hop;
import dev.marisol.proxy.ProxyFixture.TestUpstream;
import dev.marisol.proxy.RawConnection.Head;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No message may mean one thing to the proxy and another to its peer. */
class FramingTest {
  @RegisterExtension final ProxyFixture fixture = new ProxyFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "400 | POST / HTTP/1.1~Host: a~Content-Length: 4~Transfer-Encoding: chunked~~0~~",
        "400 | POST / HTTP/1.1~Host: a~Content-Length: 1~Content-Length: 2~~ab",
        "400 | POST / HTTP/1.0~Content-Length: 1~Content-Length: 2~~ab",
        "400 | POST / HTTP/1.1~Host: a~Content-Length: +2~~ab",
        "400 | POST / HTTP/1.1~Host: a~Content-Length : 2~~ab",
        "400 | POST / HTTP/1.1~Host: a~Transfer-Encoding: xchunked~~0~~",
        "400 | POST / HTTP/1.1~Host: a~Transfer-Encoding: chunked, identity~~0~~",
        "400 | POST / HTTP/1.0~Transfer-Encoding: chunked~~0~~",
        "501 | POST / HTTP/1.1~Host: a~Transfer-Encoding: gzip, chunked~~0~~",
        "400 | GET / HTTP/1.1~Host: a^X: b~~",
        "400 | GET / HTTP/1.1~Host: a~X: a\rb~~",
        "400 | GET / HTTP/1.1~~",
        "400 | GET / HTTP/1.1~Host: a~Host: b~~",
        "400 | GET / HTTP/1.1~Host: a/b~~",
        "400 | GET /a b HTTP/1.1~Host: a~~",
        "400 | GET a HTTP/1.1~Host: a~~",
        "400 | GET / HTTP/3.0~Host: a~~",
        "400 | GET / HTTP/1.1~Host: a~Sec-WebSocket-Key1: 1~Sec-WebSocket-Key2: 2~~",
        "501 | CONNECT a:443 HTTP/1.1~Host: a~~",
        "414 | GET /# HTTP/1.1~Host: a~~",
        "431 | GET / HTTP/1.1~Host: a~X: #~~"
      })
  void refusesTheRequestAndWhateverFollowsIt(int expectedStatus, String request) throws Exception {
    TestUpstream upstream = fixture.createUpstream().serve((head, server) -> server.writeOk(""));
    RawConnection client =
        fixture
            .connect(fixture.startProxy(Hop.HTTP1, upstream))
            .writeText(
                request.replace("~", "\r\n").replace("^", "\n").replace("#", "x".repeat(70_000)))
            .writeGet("/next");

    assertThat(client.readStatus()).isEqualTo(expectedStatus);
    assertThat(client.readUntilClosed()).isEmpty();
    assertThat(upstream.requestCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"zz\r\n", "-1\r\n", "1\r\nabc\r\n", "1;x\na\r\n", "fffffffffffffffff\r\n"})
  void leavesARequestWithAMalformedChunkIncomplete(String chunk) throws IOException {
    TestUpstream upstream = fixture.createUpstream();
    RawConnection client =
        fixture
            .connect(fixture.startProxy(Hop.HTTP1, upstream))
            .writeLines("POST / HTTP/1.1\nHost: a\nTransfer-Encoding: chunked\n\n");
    RawConnection server = upstream.accept();
    Head request = server.readHead();
    client.writeText(chunk).writeLines("0\n\n");

    assertThat(client.readStatus()).isEqualTo(400);
    assertThatThrownBy(() -> server.readBody(request)).isInstanceOf(EOFException.class);
  }

  @Test
  void takesTheHostOfAnAbsoluteTargetButNotItsAddress() throws IOException {
    TestUpstream upstream = fixture.createUpstream();
    fixture.connect(fixture.startProxy(Hop.HTTP1, upstream)).writeGet("http://shop.invalid?q");

    Head request = upstream.accept().readHead();
    assertThat(request.line()).isEqualTo("GET /?q HTTP/1.1");
    assertThat(request.listValues("host")).containsExactly("shop.invalid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\nContent-Length: 1\nTransfer-Encoding: chunked\n\n0\n\n",
        "HTTP/1.1 200 OK\nContent-Length: 1\nContent-Length: 2\n\nab",
        "HTTP/1.0 200 OK\nContent-Length: 1\nContent-Length: 2\n\nab",
        "HTTP/1.1 200 OK\nTransfer-Encoding: gzip\n\nab",
        "HTTP/1.1 101 Switching Protocols\nConnection: upgrade\nUpgrade: websocket\n\n",
        "HTTP/1.1 1000 Odd\n\n",
        "SSH-2.0\n\n"
      })
  void answersBadGatewayForAnAmbiguousResponse(String response) throws IOException {
    TestUpstream upstream =
        fixture.createUpstream().serve((head, server) -> server.writeLines(response));

    assertThat(fixture.connect(fixture.startProxy(Hop.HTTP1, upstream)).writeGet("/").readStatus())
        .isEqualTo(502);
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.1 200 OK\nContent-Length: 6\n\nsecret", "HTTP/1.1 200 OK\n"})
  void neverGivesTheBytesAfterAResponseToTheNextClient(String surplus) throws IOException {
    TestUpstream upstream = fixture.createUpstream();
    ProxyServer proxy = fixture.startProxy(Hop.HTTP1, upstream);
    RawConnection first = fixture.connect(proxy).writeGet("/");
    RawConnection server = upstream.accept();
    server.readHead();
    server.writeLines("HTTP/1.1 204 No Content\n\n" + surplus);
    assertThat(first.readStatus()).isEqualTo(204);

    RawConnection second = fixture.connect(proxy).writeGet("/");
    assertThat(server.readUntilClosed()).isEmpty();
    RawConnection fresh = upstream.accept();
    fresh.readHead();
    fresh.writeOk("own");
    assertThat(second.readMessageBody()).isEqualTo("own");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ":method=GET,:path=/ HTTP/1.1~Host: a~~GET /other |",
        ":method=GET /other,:path=/ |",
        ":method=GET,:path=/,x=a~Injected: b |",
        ":method=GET,:path=/,x~Injected: b=a |",
        ":method=GET,:path=/,host=other |",
        ":method=GET,:path=/,:path=/other |",
        ":method=GET |",
        ":method=POST,:path=/,transfer-encoding=chunked | 0~~",
        ":method=POST,:path=/,content-length=5 |",
        ":method=POST,:path=/,content-length=0 | GET /other HTTP/1.1~Host: a~~",
        ":method=POST,:path=/,content-length=50 | short"
      })
  void forwardsNoHttp2RequestThatHttp1WouldReadDifferently(String fields, String body)
      throws Exception {
    List<String> targets = new CopyOnWriteArrayList<>();
    TestUpstream upstream =
        fixture
            .createUpstream()
            .serve(
                (head, server) -> {
                  server.readBody(head);
                  targets.add(head.line());
                  server.writeOk("");
                });
    ProxyServer proxy = fixture.startProxy(Hop.HTTP1, upstream);

    sendHttp2Request(proxy, fields, body);
    sendHttp2Request(proxy, ":method=GET,:path=/valid", null);
    assertThat(targets).containsExactly("GET /valid HTTP/1.1");
  }

  /** Returns once the proxy has answered, reset the stream or ended the connection. */
  private void sendHttp2Request(ProxyServer proxy, String fields, @Nullable String body)
      throws IOException {
    RawConnection client =
        fixture
            .connect(proxy)
            .writeLines("PRI * HTTP/2.0\n\nSM\n\n")
            .writeText(Http2Frames.createFrame(Http2FrameTypes.SETTINGS, 0, 0, ""))
            .writeText(Http2Frames.createRequest(1, fields, body));
    Http2Frames.readFrame(
        client, Http2FrameTypes.HEADERS, Http2FrameTypes.RST_STREAM, Http2FrameTypes.GO_AWAY);
  }
}
