package dev.marisol.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.runtime.Message;
import dev.marisol.testbed.scenario.ExpectedResponse;
import dev.marisol.testbed.scenario.ServiceSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.io.IOUtils;

/**
 * One request to a user's service. Its texts may hold secrets, so it never prints them.
 *
 * @param expectedText {@code expect.body_contains} with its placeholders filled
 */
public record ServiceRequest(
    ServiceSpec.RequestSpec kind,
    long id,
    String path,
    Map<String, String> headers,
    String body,
    String expectedText)
    implements Message {

  String method() {
    return kind.method();
  }

  ServiceReply judgeResponse(int statusCode, byte[] responseBody) {
    boolean hasExpectedStatus = kind.expected().acceptsStatus(statusCode);
    boolean hasWrongBody =
        hasExpectedStatus
            && kind.expected().checksBodyOf(statusCode)
            && !new String(responseBody, UTF_8).contains(expectedText)
            && !new String(decompressBody(responseBody), UTF_8).contains(expectedText);
    return new ServiceReply(
        new ServiceResponse(statusCode, hasWrongBody), hasExpectedStatus && !hasWrongBody);
  }

  /** Returns as much of a gzip or deflate {@code body} as can be decoded, which may be nothing. */
  private static byte[] decompressBody(byte[] body) {
    ByteArrayOutputStream decoded = new ByteArrayOutputStream();
    InputStream encoded = new ByteArrayInputStream(body);
    boolean isGzip = body.length > 0 && body[0] == (byte) GZIPInputStream.GZIP_MAGIC;
    try (InputStream input =
        isGzip ? new GZIPInputStream(encoded) : new InflaterInputStream(encoded)) {
      IOUtils.copyLarge(input, decoded, 0, ExpectedResponse.MAX_BODY_BYTES);
    } catch (IOException e) {
      // The body is not compressed, or only its first MAX_BODY_BYTES were kept.
    }
    return decoded.toByteArray();
  }

  @Override
  public String toString() {
    return "%s (%s %s)".formatted(kind.name(), kind.method(), kind.path());
  }
}
