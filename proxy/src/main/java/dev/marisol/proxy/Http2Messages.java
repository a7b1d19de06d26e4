package dev.marisol.proxy;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Iterator;
import java.util.Map;

/**
 * Converts between HTTP/2 headers and the messages that an {@link Exchange} handles. Each method
 * that reads them throws {@link IllegalArgumentException} for what HTTP/1.1 could not carry.
 */
final class Http2Messages {
  private Http2Messages() {}

  static HttpRequest readRequest(Http2Headers source) {
    CharSequence method = source.method();
    CharSequence path = source.path();
    if (method == null || path == null || source.scheme() == null) {
      throw new IllegalArgumentException(":method, :scheme and :path are required");
    }
    HttpRequest head =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(method.toString()), path.toString());
    HttpHeaders headers = head.headers();
    CharSequence authority = source.authority();
    if (authority != null) {
      headers.add(HttpHeaderNames.HOST, authority);
      // A Host that differs remains as a second one, for which the request is refused.
      if (source.contains(HttpHeaderNames.HOST, authority, true)) {
        source.remove(HttpHeaderNames.HOST);
      }
    }
    copyHeaders(source, headers);
    if (headers.contains(HttpHeaderNames.COOKIE)) {
      headers.set(HttpHeaderNames.COOKIE, String.join("; ", headers.getAll(HttpHeaderNames.COOKIE)));
    }
    return head;
  }

  static HttpResponse readResponse(Http2Headers source) {
    CharSequence status = source.status();
    if (status == null) {
      throw new IllegalArgumentException(":status is required");
    }
    HttpResponse head =
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.parseLine(status));
    if (!Responses.hasValidStatus(head)
        || head.status().code() == HttpResponseStatus.SWITCHING_PROTOCOLS.code()) {
      throw new IllegalArgumentException(":status is not valid in HTTP/2, got " + status);
    }
    copyHeaders(source, head.headers());
    HopHeaders.removeAll(head.headers());
    return head;
  }

  static LastHttpContent readTrailers(Http2Headers source) {
    LastHttpContent last = new DefaultLastHttpContent(Unpooled.EMPTY_BUFFER);
    copyHeaders(source, last.trailingHeaders());
    return last;
  }

  static Http2Headers writeRequest(HttpRequest head, AsciiString scheme) {
    Http2Headers target =
        createHeaders(head.headers())
            .method(head.method().asciiName())
            .scheme(scheme)
            .authority(head.headers().get(HttpHeaderNames.HOST))
            .path(head.uri());
    copyHeaders(head.headers(), target).remove(HttpHeaderNames.HOST);
    return target;
  }

  static Http2Headers writeResponse(HttpResponse head) {
    return copyHeaders(
        head.headers(), createHeaders(head.headers()).status(head.status().codeAsText()));
  }

  static Http2Headers writeTrailers(HttpHeaders trailers) {
    HopHeaders.removeAll(trailers);
    return copyHeaders(trailers, createHeaders(trailers));
  }

  private static Http2Headers createHeaders(HttpHeaders source) {
    return new DefaultHttp2Headers(/* validate= */ false, source.size());
  }

  private static void copyHeaders(Http2Headers source, HttpHeaders target) {
    for (Map.Entry<CharSequence, CharSequence> header : source) {
      if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
        target.add(header.getKey(), header.getValue());
      }
    }
  }

  private static Http2Headers copyHeaders(HttpHeaders source, Http2Headers target) {
    for (Iterator<Map.Entry<CharSequence, CharSequence>> headers = source.iteratorCharSequence();
        headers.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = headers.next();
      target.add(AsciiString.of(header.getKey()).toLowerCase(), header.getValue());
    }
    return target;
  }
}
