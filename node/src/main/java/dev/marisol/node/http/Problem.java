package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.services.protocol.Refusal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The errors of the HTTP API, as RFC 9457 problem details. The {@code code} is the name. */
public enum Problem {
  MALFORMED_REQUEST(400),
  NOT_FOUND(404),
  BOOKING_NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  REQUEST_TIMEOUT(408),
  SEAT_TAKEN(409),
  SOLD_OUT(409),
  BODY_TOO_LARGE(413),
  TARGET_TOO_LONG(414),
  BOOKING_ID_REUSED(422),
  HEADERS_TOO_LARGE(431),
  INTERNAL_ERROR(500),
  SHED(503),
  STALE(503),
  UNAVAILABLE(503),
  OUTCOME_UNKNOWN(504);

  static final AsciiString CONTENT_TYPE = AsciiString.cached("application/problem+json");

  // Responses share these maps, so that the caches of encoded heads compare them by identity.
  private static final Map<AsciiString, CharSequence> HEADERS =
      Map.of(
          HttpHeaderNames.CONTENT_TYPE,
          CONTENT_TYPE,
          HttpHeaderNames.CACHE_CONTROL,
          HttpHeaderValues.NO_STORE);
  private static final Map<AsciiString, CharSequence> REFUSAL_HEADERS =
      addHeader(
          HttpHeaderNames.RETRY_AFTER,
          AsciiString.cached(Long.toString(NANOSECONDS.toSeconds(Refusal.RETRY_AFTER_NANOS))));

  private final int statusCode;

  Problem(int statusCode) {
    this.statusCode = statusCode;
  }

  String getCode() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Response createResponse(String detail) {
    return createResponse(detail, json -> {});
  }

  Response createResponse(String detail, JsonObject.MemberWriter extensions) {
    boolean isRefusal = statusCode == HttpResponseStatus.SERVICE_UNAVAILABLE.code();
    return createResponse(detail, extensions, isRefusal ? REFUSAL_HEADERS : HEADERS);
  }

  /** Returns the 405 response of a resource that supports {@code allowedMethods}. */
  public static Response rejectMethod(String allowedMethods) {
    return METHOD_NOT_ALLOWED.createResponse(
        "method must be one of " + allowedMethods,
        json -> {},
        addHeader(HttpHeaderNames.ALLOW, allowedMethods));
  }

  static Map<AsciiString, CharSequence> addHeader(AsciiString name, CharSequence value) {
    Map<AsciiString, CharSequence> headers = new HashMap<>(HEADERS);
    headers.put(name, value);
    return Map.copyOf(headers);
  }

  private Response createResponse(
      String detail, JsonObject.MemberWriter extensions, Map<AsciiString, CharSequence> headers) {
    HttpResponseStatus status = HttpResponseStatus.valueOf(statusCode);
    byte[] body =
        JsonObject.write(
            json -> {
              json.writeStringField("title", status.reasonPhrase());
              json.writeNumberField("status", statusCode);
              json.writeStringField("code", getCode());
              json.writeStringField("detail", detail);
              extensions.writeMembers(json);
            });
    return new Response(status, headers, body);
  }
}
