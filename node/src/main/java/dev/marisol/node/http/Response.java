package dev.marisol.node.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Map;

/**
 * A complete response of either HTTP version.
 *
 * @param headers all but {@code Content-Length}, with lower-case names
 * @param expiryNanos the time on the server's loop after which the body must not be written
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and not copied on the request path.
public record Response(
    HttpResponseStatus status,
    Map<AsciiString, CharSequence> headers,
    byte[] body,
    long expiryNanos) {

  static final long NO_EXPIRY = Long.MAX_VALUE;

  /** A cache on the way would break the bound on staleness. */
  private static final Map<AsciiString, CharSequence> JSON_HEADERS =
      Map.of(
          HttpHeaderNames.CONTENT_TYPE,
          HttpHeaderValues.APPLICATION_JSON,
          HttpHeaderNames.CACHE_CONTROL,
          HttpHeaderValues.NO_STORE);

  /** Creates a response that may be written at any time. */
  public Response(HttpResponseStatus status, Map<AsciiString, CharSequence> headers, byte[] body) {
    this(status, headers, body, NO_EXPIRY);
  }

  /** Returns whether {@code other} has the same status and headers. */
  boolean hasSameHead(Response other) {
    return status.equals(other.status) && headers.equals(other.headers);
  }

  Response withExpiry(long newExpiryNanos) {
    return new Response(status, headers, body, newExpiryNanos);
  }

  static Response createJson(HttpResponseStatus status, byte[] body) {
    return createJson(status, body, NO_EXPIRY);
  }

  static Response createJson(HttpResponseStatus status, byte[] body, long expiryNanos) {
    return new Response(status, JSON_HEADERS, body, expiryNanos);
  }
}
