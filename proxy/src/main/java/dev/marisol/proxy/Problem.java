package dev.marisol.proxy;

import dev.marisol.controls.admission.ShedReason;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** A response of the proxy itself, with the same body as the library's servlet filter sends. */
final class Problem {
  static final Problem UNREACHABLE =
      new Problem(
          HttpResponseStatus.BAD_GATEWAY, "upstream_unreachable", "the request was not sent");
  static final Problem UPSTREAM_FAILED =
      new Problem(
          HttpResponseStatus.BAD_GATEWAY, "upstream_failed", "the request may have been executed");
  static final Problem UPSTREAM_TIMEOUT =
      new Problem(
          HttpResponseStatus.GATEWAY_TIMEOUT,
          "upstream_timeout",
          "the request may have been executed");
  static final Problem BODY_TIMEOUT =
      new Problem(HttpResponseStatus.REQUEST_TIMEOUT, "body_timeout", "the body is incomplete");

  private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/problem+json");
  private static final AsciiString RETRY_AFTER_SECONDS = AsciiString.cached("1");
  private static final Map<ShedReason, Problem> SHEDS = new EnumMap<>(ShedReason.class);

  static {
    for (ShedReason reason : ShedReason.values()) {
      SHEDS.put(
          reason, new Problem(HttpResponseStatus.TOO_MANY_REQUESTS, "shed", reason.getName()));
    }
  }

  final HttpResponseStatus status;
  private final byte[] body;

  /** {@code detail} must need no JSON escapes, so it must not quote the request. */
  Problem(HttpResponseStatus status, String code, String detail) {
    this.status = status;
    body =
        "{\"status\":%s,\"code\":\"%s\",\"detail\":\"%s\"}"
            .formatted(status.codeAsText(), code, detail)
            .getBytes(StandardCharsets.US_ASCII);
  }

  static Problem getShed(ShedReason reason) {
    return Objects.requireNonNull(SHEDS.get(reason));
  }

  static Problem createBadRequest(String detail) {
    return new Problem(HttpResponseStatus.BAD_REQUEST, "bad_request", detail);
  }

  void writeTo(ClientStream client, boolean isHeadRequest) {
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, new HeaderList());
    head.headers()
        .add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      head.headers().add(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
    }
    client.writeHead(head, isHeadRequest);
    if (!isHeadRequest) {
      client.writeContent(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body)));
    }
  }
}
