package dev.marisol.testbed.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseBodyTest {
  private static final String TEXT = "Störung";

  private static ResponseBody createBody(byte[] bytes, String header, String value) {
    return new ResponseBody(
        bytes, name -> Map.of(header, List.of(value)).getOrDefault(name, List.of()));
  }

  private static byte[] compressBytes(byte[] bytes, boolean isGzip) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output =
        isGzip ? new GZIPOutputStream(compressed) : new DeflaterOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  @ParameterizedTest
  @CsvSource({
    "text/html; charset=ISO-8859-1, ISO-8859-1",
    "text/html;Charset=\"windows-1252\"; level=1, windows-1252",
    "application/json; charset=utf-16, UTF-16",
    "text/html; charset=utf8mb4, UTF-8",
    "text/html; charset=, UTF-8",
    "text/html, UTF-8"
  })
  void decodesTheCharsetOfTheContentType(String contentType, Charset charset) {
    assertThat(createBody(TEXT.getBytes(charset), "content-type", contentType).findText())
        .hasValue(TEXT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "X-GZIP", "deflate", "identity", "deflate, gzip"})
  void removesEachCodingOfTheContentEncoding(String codings) throws IOException {
    byte[] bytes = TEXT.getBytes(UTF_8);
    for (String coding : codings.split(", ", -1)) {
      bytes = coding.equals("identity") ? bytes : compressBytes(bytes, !coding.equals("deflate"));
    }

    assertThat(createBody(bytes, "content-encoding", codings).findText()).hasValue(TEXT);
    assertThat(createBody(new byte[0], "content-encoding", codings).findText()).hasValue("");
  }

  @Test
  void doesNotInflateAPlainBodyThatStartsLikeAZlibStream() {
    assertThat(createBody("HK2001: error".getBytes(UTF_8), "content-type", "text/plain").findText())
        .hasValue("HK2001: error");
  }

  @ParameterizedTest
  @ValueSource(strings = {"br", "gzip", "deflate"})
  void passesNoCheckWithABodyThatCannotBeDecoded(String coding) {
    ExpectedBody expected = new ExpectedBody("", List.of("error"), List.of(), false);

    assertThat(expected.findProblem(createBody(TEXT.getBytes(UTF_8), "content-encoding", coding)))
        .hasValueSatisfying(problem -> assertThat(problem).contains("Content-Encoding"));
  }

  @Test
  void acceptsATruncatedStreamOnlyAtTheSizeLimit() throws IOException {
    byte[] original = new byte[2 * ExpectedResponse.MAX_BODY_BYTES];
    new Random(1).nextBytes(original);
    byte[] compressed = compressBytes(original, true);

    assertThat(
            createBody(
                    Arrays.copyOf(compressed, ExpectedResponse.MAX_BODY_BYTES),
                    "content-encoding",
                    "gzip")
                .findText())
        .isPresent();
    assertThat(createBody(Arrays.copyOf(compressed, 1000), "content-encoding", "gzip").findText())
        .isEmpty();
  }
}
