package dev.marisol.proxy;

import dev.marisol.controls.admission.ShedReason;
import dev.marisol.controls.fairness.TicketHeaders;
import dev.marisol.controls.fairness.WaitingRoom;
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
  private static final AsciiString CONTENT_TYPE = AsciiString.cached("application/problem+json");
  private static final AsciiString RETRY_AFTER_SECONDS = AsciiString.cached("1");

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

  private static final Map<ShedReason, Problem> SHEDS = new EnumMap<>(ShedReason.class);

  static {
    for (ShedReason reason : ShedReason.values()) {
      SHEDS.put(
          reason, new Problem(HttpResponseStatus.TOO_MANY_REQUESTS, "shed", reason.getName()));
    }
  }

  final HttpResponseStatus status;

  /** All but {@code Content-Length}. No thread changes them. */
  private final HeaderList headers;

  private final byte[] body;

  /** {@code detail} must need no JSON escapes, so it must not quote the request. */
  Problem(HttpResponseStatus status, String code, String detail) {
    this(
        status,
        new HeaderList(),
        "{\"status\":%s,\"code\":\"%s\",\"detail\":\"%s\"}"
            .formatted(status.codeAsText(), code, detail)
            .getBytes(StandardCharsets.US_ASCII));
    headers.add(HttpHeaderNames.CONTENT_TYPE, CONTENT_TYPE);
    if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      headers.add(HttpHeaderNames.RETRY_AFTER, RETRY_AFTER_SECONDS);
    }
  }

  private Problem(HttpResponseStatus status, HeaderList headers, byte[] body) {
    this.status = status;
    this.headers = headers;
    this.body = body;
  }

  static Problem createWait(WaitingRoom.Wait wait, ClientRequest request) {
    HeaderList headers = new HeaderList();
    byte[] body =
        TicketHeaders.writeWait(
            wait, request.head().method().name(), request.head().headers()::get, headers::add);
    return new Problem(HttpResponseStatus.TOO_MANY_REQUESTS, headers, body);
  }

  static Problem getShed(ShedReason reason) {
    return Objects.requireNonNull(SHEDS.get(reason));
  }

  static Problem createBadRequest(String detail) {
    return new Problem(HttpResponseStatus.BAD_REQUEST, "bad_request", detail);
  }

  void writeTo(ClientStream client, boolean isHeadRequest) {
    HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers.copy());
    head.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    client.writeHead(head, isHeadRequest);
    if (!isHeadRequest) {
      client.writeContent(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body)));
    }
  }
}
