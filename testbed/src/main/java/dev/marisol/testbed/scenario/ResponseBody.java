package dev.marisol.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;

/** The body of a service's response, which is decompressed and parsed at most once, on demand. */
public final class ResponseBody {
  /** The low bits of the first byte of a zlib stream name its compression method. */
  private static final int ZLIB_METHOD_MASK = 0x0f;

  private static final ObjectReader JSON_READER =
      new ObjectMapper()
          .readerFor(JsonNode.class)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .withFeatures(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final byte[] bytes;
  private @Nullable String text;
  private @Nullable JsonNode document;

  public ResponseBody(byte[] bytes) {
    this.bytes = bytes;
  }

  String getText() {
    if (text == null) {
      text = new String(decompressBytes(), UTF_8);
    }
    return text;
  }

  /** Returns nothing if the body is not JSON. */
  Optional<JsonNode> findJson() {
    try {
      if (document == null) {
        document = JSON_READER.readValue(Strings.CS.removeStart(getText(), "\uFEFF"));
      }
      return Optional.ofNullable(document);
    } catch (JsonProcessingException e) {
      return Optional.empty();
    }
  }

  /** Returns as much of a gzip or deflate body as can be decoded, or else the body itself. */
  private byte[] decompressBytes() {
    boolean isGzip = bytes.length > 0 && bytes[0] == (byte) GZIPInputStream.GZIP_MAGIC;
    if (!isGzip && (bytes.length == 0 || (bytes[0] & ZLIB_METHOD_MASK) != Deflater.DEFLATED)) {
      return bytes;
    }
    ByteArrayOutputStream decoded = new ByteArrayOutputStream();
    InputStream encoded = new ByteArrayInputStream(bytes);
    try (InputStream input =
        isGzip ? new GZIPInputStream(encoded) : new InflaterInputStream(encoded)) {
      IOUtils.copyLarge(input, decoded, 0, ExpectedResponse.MAX_BODY_BYTES);
    } catch (IOException e) {
      // The body is not compressed, or only its first MAX_BODY_BYTES were kept.
    }
    return decoded.size() == 0 ? bytes : decoded.toByteArray();
  }
}
