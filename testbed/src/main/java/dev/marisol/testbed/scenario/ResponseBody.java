package dev.marisol.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import org.jspecify.annotations.Nullable;

/**
 * The body of a service's response. It is decoded as its {@code Content-Encoding} and {@code
 * Content-Type} say, and parsed, at most once and on demand.
 */
public final class ResponseBody {
  private static final ObjectReader JSON_READER =
      new ObjectMapper()
          .readerFor(JsonNode.class)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .withFeatures(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final byte[] bytes;
  private final Function<String, List<String>> headersByName;
  private @Nullable String text;
  private @Nullable JsonNode document;

  /** {@code headersByName} gives the values of a header, by its name in lower case. */
  public ResponseBody(byte[] bytes, Function<String, List<String>> headersByName) {
    this.bytes = bytes;
    this.headersByName = headersByName;
  }

  /** Returns nothing if the body's coding is unknown, or its data is damaged. */
  Optional<String> findText() {
    try {
      if (text == null) {
        text = new String(decompressBytes(), getCharset());
      }
      return Optional.of(text);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns nothing if the body is not JSON. */
  Optional<JsonNode> findJson() {
    try {
      if (document == null) {
        document = JSON_READER.readValue(Strings.CS.removeStart(findText().orElse(""), "\uFEFF"));
      }
      return Optional.ofNullable(document);
    } catch (JsonProcessingException e) {
      return Optional.empty();
    }
  }

  /** A parameter's value may be quoted, which Netty does not accept. */
  private Charset getCharset() {
    return HttpUtil.getCharset(
        String.join(";", headersByName.apply("content-type")).replace("\"", ""), UTF_8);
  }

  /** Undoes the codings from the last to the first. */
  private byte[] decompressBytes() throws IOException {
    String[] codings =
        StringUtils.split(String.join(",", headersByName.apply("content-encoding")), ", \t");
    byte[] decoded = bytes;
    for (int index = codings.length - 1; index >= 0 && decoded.length > 0; index--) {
      decoded = removeCoding(codings[index], decoded);
    }
    return decoded;
  }

  private static byte[] removeCoding(String coding, byte[] encoded) throws IOException {
    ByteArrayOutputStream decoded = new ByteArrayOutputStream();
    try (InputStream input = openDecoder(coding, new ByteArrayInputStream(encoded))) {
      IOUtils.copyLarge(input, decoded, 0, ExpectedResponse.MAX_BODY_BYTES);
    } catch (EOFException e) {
      // Only the first MAX_BODY_BYTES of a longer body were kept.
      if (encoded.length < ExpectedResponse.MAX_BODY_BYTES) {
        throw e;
      }
    }
    return decoded.toByteArray();
  }

  private static InputStream openDecoder(String coding, InputStream encoded) throws IOException {
    return switch (coding.toLowerCase(Locale.ROOT)) {
      case "identity" -> encoded;
      case "gzip", "x-gzip" -> new GZIPInputStream(encoded);
      case "deflate" -> new InflaterInputStream(encoded);
      default -> throw new IOException("unknown Content-Encoding " + coding);
    };
  }
}
