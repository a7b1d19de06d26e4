package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestFrameEncoderTest {
  private final RequestFrameEncoder encoder = new RequestFrameEncoder("gateway:80");

  @Test
  void nettyDecodesEveryRequestWhileEntriesAreEvictedAndTheTableIsResized() throws Http2Exception {
    Random random = new Random(1);
    DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(true);
    long sentMillis = 0;
    for (int streamId = 1; streamId < 100_000; streamId += 2) {
      if (random.nextInt(500) == 0) {
        int tableBytes = random.nextInt(1 << random.nextInt(14));
        decoder.maxHeaderTableSize(tableBytes);
        encoder.limitHeaderTable(tableBytes);
      }
      sentMillis += random.nextInt(2);
      long timeoutMillis = random.nextInt(200) == 0 ? random.nextInt(5000) : 1000;
      String path = "/" + "a".repeat(random.nextInt(150));
      boolean isRetry = random.nextInt(100) == 0;
      boolean hasBody = random.nextInt(100) == 0;
      ByteBuf frame = Unpooled.buffer();

      encoder.writeFrame(frame, streamId, path, sentMillis, timeoutMillis, isRetry, null, hasBody);

      Http2Headers expected =
          new DefaultHttp2Headers()
              .method(hasBody ? "PUT" : "GET")
              .scheme("http")
              .authority("gateway:80")
              .path(path)
              .addLong("request-timeout-ms", timeoutMillis)
              .addLong("request-sent-ms", sentMillis);
      if (isRetry) {
        expected.add("retry-attempt", "1");
      }
      if (hasBody) {
        expected.add("content-type", "application/json");
      }
      assertThat(frame.getUnsignedMedium(0)).isEqualTo(frame.readableBytes() - FRAME_HEADER_LENGTH);
      assertThat(decoder.decodeHeaders(streamId, frame.skipBytes(FRAME_HEADER_LENGTH)).toString())
          .isEqualTo(expected.toString());
    }
  }

  @Test
  void repeatedHeadersTakeOneByteEach() {
    ByteBuf frame = Unpooled.buffer();
    encoder.writeFrame(frame, 1, "/", 5, 1000, true, null, false);
    encoder.writeFrame(frame.clear(), 3, "/", 5, 1000, true, null, false);

    // Six indexes, and the path with its name's index and its length.
    assertThat(frame.readableBytes()).isEqualTo(FRAME_HEADER_LENGTH + 6 + 3);
  }
}
