package dev.marisol.node.http;

import static io.netty.handler.codec.http2.Http2Error.COMPRESSION_ERROR;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Compares the decoder with Netty's encoder and decoder. */
class HpackDecoderTest {
  private final HpackDecoder decoder = new HpackDecoder();
  private final RequestHeaders decoded = new RequestHeaders();

  @RepeatedTest(10)
  void decodesEveryRequestOfAConnectionWhoseTableChanges(RepetitionInfo repetition)
      throws Http2Exception {
    Random random = new Random(repetition.getCurrentRepetition());
    int huffmanThreshold = random.nextInt(20);
    var encoder =
        new DefaultHttp2HeadersEncoder(
            (name, value) -> random.nextInt(4) == 0, true, 64, huffmanThreshold);
    for (int index = 0; index < 500; index++) {
      if (random.nextInt(50) == 0) {
        encoder.maxHeaderTableSize(random.nextInt(4097));
      }
      boolean isRead = random.nextBoolean();
      String path = "/" + drawText(random).replace('?', '!') + (isRead ? "/availability" : "");
      String timeout = drawText(random);
      Http2Headers headers = new DefaultHttp2Headers(false).method("GET").scheme("http").path(path);
      headers.add("x" + random.nextInt(30), drawText(random));
      headers.add(RequestCodec.TIMEOUT_HEADER, timeout);
      ByteBuf block = Unpooled.buffer();
      encoder.encodeHeaders(1, headers, block);

      decoder.decodeBlock(block, 0, block.readableBytes(), decoded);

      assertThat(decoded.isValidRequest()).isTrue();
      assertThat(decoded.isAvailabilityRead(1)).isEqualTo(isRead);
      assertThat(decoded.createRequest(1).target()).isEqualTo(path);
      assertThat(decoded.createRequest(1).timeoutMillis()).hasToString(timeout);
    }
  }

  @Test
  void hasTheStandardStaticTable() throws Http2Exception {
    assertThat(HeaderField.STATIC_TABLE).hasSize(61);
    for (int index = 0; index < 61; index++) {
      ByteBuf block = Unpooled.buffer().writeByte(0x81 + index);
      Map.Entry<CharSequence, CharSequence> expected =
          new DefaultHttp2HeadersDecoder(false).decodeHeaders(1, block).iterator().next();
      byte[] name = AsciiString.of(expected.getKey()).toByteArray();
      HeaderField field = HeaderField.STATIC_TABLE.get(index);
      assertThat(field.name()).isEqualTo(HeaderField.classifyName(name));
      assertThat(field.nameLength()).isEqualTo(name.length);
      assertThat(field.value()).isEqualTo(AsciiString.of(expected.getValue()).toByteArray());
    }
  }

  @Test
  void failsOnRandomBytesOnlyWithACompressionError() {
    Random random = new Random(1);
    int failureCount = 0;
    for (int index = 0; index < 100_000; index++) {
      byte[] block = new byte[random.nextInt(12)];
      random.nextBytes(block);
      try {
        decoder.decodeBlock(Unpooled.wrappedBuffer(block), 0, block.length, decoded);
      } catch (Http2Exception exception) {
        assertThat(exception.error()).isEqualTo(COMPRESSION_ERROR);
        failureCount++;
      }
    }
    assertThat(failureCount).isBetween(50_000, 99_000);
  }

  /** Returns a repeated number, or text that is mostly letters, so that it is Huffman-coded. */
  private static String drawText(Random random) {
    if (random.nextBoolean()) {
      return Integer.toString(random.nextInt(20));
    }
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(random.nextInt(10) == 0 ? 600 : 40); count > 0; count--) {
      text.append((char) (random.nextInt(12) == 0 ? random.nextInt(256) : 'a' + random.nextInt(9)));
    }
    // A valid header value has no NUL, CR or LF, and no whitespace at either end.
    return text.toString().replaceAll("[\\x00\\r\\n]", "").trim();
  }
}
