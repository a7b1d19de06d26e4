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
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and not copied on the request path.
public record Response(
    HttpResponseStatus status, Map<AsciiString, CharSequence> headers, byte[] body) {

  /** A cache on the way would break the bound on staleness. */
  private static final Map<AsciiString, CharSequence> JSON_HEADERS =
      Map.of(
          HttpHeaderNames.CONTENT_TYPE,
          HttpHeaderValues.APPLICATION_JSON,
          HttpHeaderNames.CACHE_CONTROL,
          HttpHeaderValues.NO_STORE);

  static Response createJson(HttpResponseStatus status, byte[] body) {
    return new Response(status, JSON_HEADERS, body);
  }
}
