package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.testbed.scenario.ExpectedBody;
import dev.marisol.testbed.scenario.ExpectedResponse;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.io.IOUtils;

/**
 * One request to a user's service. Its texts may hold secrets, so it never prints them.
 *
 * @param expectedBody that of {@code kind}, with its placeholders filled
 */
public record ServiceRequest(
    ServiceSpec.RequestSpec kind,
    long id,
    String path,
    Map<String, String> headers,
    String body,
    ExpectedBody expectedBody)
    implements Message {

  /** The low bits of the first byte of a zlib stream name its compression method. */
  private static final int ZLIB_METHOD_MASK = 0x0f;

  String method() {
    return kind.method();
  }

  ServiceReply judgeResponse(int statusCode, byte[] responseBody) {
    boolean hasExpectedStatus = kind.expected().acceptsStatus(statusCode);
    Optional<String> bodyProblem =
        hasExpectedStatus && kind.expected().checksBodyOf(statusCode)
            ? expectedBody.findProblem(new String(decompressBody(responseBody), UTF_8))
            : Optional.empty();
    return new ServiceReply(
        new ServiceResponse(statusCode, bodyProblem.isPresent()),
        hasExpectedStatus && bodyProblem.isEmpty(),
        bodyProblem.orElse(""));
  }

  /** Returns as much of a gzip or deflate {@code body} as can be decoded, or else {@code body}. */
  private static byte[] decompressBody(byte[] body) {
    boolean isGzip = body.length > 0 && body[0] == (byte) GZIPInputStream.GZIP_MAGIC;
    if (!isGzip && (body.length == 0 || (body[0] & ZLIB_METHOD_MASK) != Deflater.DEFLATED)) {
      return body;
    }
    ByteArrayOutputStream decoded = new ByteArrayOutputStream();
    InputStream encoded = new ByteArrayInputStream(body);
    try (InputStream input =
        isGzip ? new GZIPInputStream(encoded) : new InflaterInputStream(encoded)) {
      IOUtils.copyLarge(input, decoded, 0, ExpectedResponse.MAX_BODY_BYTES);
    } catch (IOException e) {
      // The body is not compressed, or only its first MAX_BODY_BYTES were kept.
    }
    return decoded.size() == 0 ? body : decoded.toByteArray();
  }

  @Override
  public String toString() {
    return "%s (%s %s)".formatted(kind.name(), kind.method(), kind.path());
  }
}
