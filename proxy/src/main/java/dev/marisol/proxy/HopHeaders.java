package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.util.AsciiString;

/** The headers that describe one connection, and are not forwarded (RFC 9110, section 7.6.1). */
final class HopHeaders {
  private static final AsciiString[] NAMES = {
    HttpHeaderNames.TRANSFER_ENCODING,
    HttpHeaderNames.UPGRADE,
    HttpHeaderNames.TE,
    HttpHeaderNames.PROXY_AUTHENTICATE,
    HttpHeaderNames.PROXY_AUTHORIZATION,
    AsciiString.cached("keep-alive"),
    AsciiString.cached("proxy-connection"),
    AsciiString.cached("http2-settings")
  };

  private HopHeaders() {}

  static void removeAll(HttpHeaders headers) {
    if (headers.contains(HttpHeaderNames.CONNECTION)) {
      for (String options : headers.getAll(HttpHeaderNames.CONNECTION)) {
        if (!HttpHeaderValues.KEEP_ALIVE.contentEqualsIgnoreCase(options)) {
          removeListed(headers, options);
        }
      }
      headers.remove(HttpHeaderNames.CONNECTION);
    }
    for (AsciiString name : NAMES) {
      headers.remove(name);
    }
  }

  /** Returns whether the body has a transfer coding that the proxy cannot remove. */
  static boolean hasUnknownCoding(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.TRANSFER_ENCODING)
        && !HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(
            String.join(",", headers.getAll(HttpHeaderNames.TRANSFER_ENCODING)));
  }

  static void addWebSocketUpgrade(HttpMessage head) {
    HeaderList.of(head)
        .setValid(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE)
        .setValid(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET);
  }

  private static void removeListed(HttpHeaders headers, String options) {
    for (String option : options.split(",", -1)) {
      String name = option.strip();
      if (!HttpHeaderNames.HOST.contentEqualsIgnoreCase(name)
          && !HttpHeaderNames.CONTENT_LENGTH.contentEqualsIgnoreCase(name)) {
        headers.remove(name);
      }
    }
  }
}
