package dev.marisol.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainGetParserTest {
  private static final String READ =
      String.join(
          "\r\n",
          "GET /a?b HTTP/1.1",
          "Host: a",
          "Request-Timeout-Ms: 25",
          "request-sent-ms: 77",
          "Retry-Attempt: 1",
          "Retry-Attempt: 2",
          "Connection: Keep-Alive",
          "\r\n");

  private final PlainGetParser parser = new PlainGetParser();

  @Test
  void agreesWithNettyOnEveryMutationThatItAccepts() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int index = 0; index < 10_000; index++) {
      byte[] bytes = READ.getBytes(ISO_8859_1);
      bytes[random.nextInt(bytes.length)] =
          (byte) (index % 2 == 0 ? random.nextInt(256) : " \t\r\n:".charAt(random.nextInt(5)));
      ByteBuf input = Unpooled.wrappedBuffer(bytes);
      Request request = parser.tryParseRequest(input);
      if (request == null) {
        assertThat(input.readerIndex()).isZero();
      } else {
        acceptedCount++;
        assertThat(request).isEqualTo(decodeWithNetty(input.slice(0, input.readerIndex())));
      }
    }
    assertThat(acceptedCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 1",
        "TRANSFER-ENCODING: chunked",
        "Expect: 100-continue",
        "Connection: close"
      })
  void leavesFramingAndConnectionHeadersToNetty(String header) {
    assertThat(parser.tryParseRequest(encodeText("GET / HTTP/1.1\r\n" + header + "\r\n\r\n")))
        .isNull();
  }

  @Test
  void neverParsesABodyAsARequestWhereverTheInputIsSplit() {
    String body = "GET /body HTTP/1.1\r\n\r\n";
    String text =
        READ + "PUT / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body + READ;
    for (int index = 1; index < text.length(); index++) {
      EmbeddedChannel channel =
          new EmbeddedChannel(new Http1RequestDecoder(parser, /* mayBePreface= */ true));
      channel.writeInbound(encodeText(text.substring(0, index)), encodeText(text.substring(index)));
      assertThat(channel.inboundMessages())
          .filteredOn(message -> message instanceof Request || message instanceof HttpRequest)
          .map(
              message ->
                  message instanceof Request request
                      ? request.target()
                      : ((HttpRequest) message).uri())
          .containsExactly("/a?b", "/", "/a?b");
      channel.finishAndReleaseAll();
    }
  }

  private static ByteBuf encodeText(String text) {
    return Unpooled.copiedBuffer(text, ISO_8859_1);
  }

  private static Request decodeWithNetty(ByteBuf input) {
    EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
    channel.writeInbound(input);
    HttpRequest head = channel.readInbound();
    assertThat(head.decoderResult().isSuccess() && HttpUtil.isKeepAlive(head)).isTrue();
    assertThat(channel.inboundMessages()).containsExactly(LastHttpContent.EMPTY_LAST_CONTENT);
    HttpHeaders headers = head.headers();
    return new Request(
        head.method().name(),
        head.uri(),
        headers.get(RequestCodec.TIMEOUT_HEADER),
        headers.get(RequestCodec.SENT_HEADER),
        headers.get(RequestCodec.RETRY_HEADER),
        headers.get(RequestCodec.CLIENT_HEADER),
        headers.get(RequestCodec.TICKET_HEADER),
        Request.NO_BODY);
  }
}
