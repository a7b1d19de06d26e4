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
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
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
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(method.toString()),
            path.toString(),
            new HeaderList());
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
      headers.set(
          HttpHeaderNames.COOKIE, String.join("; ", headers.getAll(HttpHeaderNames.COOKIE)));
    }
    return head;
  }

  static HttpResponse readResponse(Http2Headers source) {
    CharSequence status = source.status();
    if (status == null) {
      throw new IllegalArgumentException(":status is required");
    }
    HttpResponse head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.parseLine(status), new HeaderList());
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
    HeaderList headers = HeaderList.of(head);
    return ReadOnlyHttp2Headers.clientHeaders(
        /* validateHeaders= */ false,
        head.method().asciiName(),
        AsciiString.of(head.uri()),
        scheme,
        AsciiString.of(headers.get(HttpHeaderNames.HOST)),
        headers.toHttp2Fields(HttpHeaderNames.HOST));
  }

  static Http2Headers writeResponse(HttpResponse head) {
    return ReadOnlyHttp2Headers.serverHeaders(
        /* validateHeaders= */ false,
        head.status().codeAsText(),
        HeaderList.of(head).toHttp2Fields(AsciiString.EMPTY_STRING));
  }

  static Http2Headers writeTrailers(HttpHeaders trailers) {
    HeaderList fields = HeaderList.copyOf(trailers);
    HopHeaders.removeAll(fields);
    return ReadOnlyHttp2Headers.trailers(
        /* validateHeaders= */ false, fields.toHttp2Fields(AsciiString.EMPTY_STRING));
  }

  private static void copyHeaders(Http2Headers source, HttpHeaders target) {
    for (Map.Entry<CharSequence, CharSequence> header : source) {
      if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
        target.add(header.getKey(), header.getValue());
      }
    }
  }
}
