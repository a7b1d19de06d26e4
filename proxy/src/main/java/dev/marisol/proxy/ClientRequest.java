package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;

/**
 * A request as it will be forwarded.
 *
 * @param head has an origin-form target and forwarding headers, and no hop-by-hop header
 * @param isWebSocket whether the client asked to upgrade the connection to a WebSocket
 * @param isFurtherStream whether its client's connection carries other requests at the same time
 */
record ClientRequest(
    HttpRequest head, boolean hasBody, boolean isWebSocket, boolean isFurtherStream) {
  /** Returns whether a second attempt is harmless, even if the first one has executed. */
  boolean isRead() {
    HttpMethod method = head.method();
    return !hasBody
        && !isWebSocket
        && (method.equals(HttpMethod.GET) || isHead() || method.equals(HttpMethod.OPTIONS));
  }

  boolean isHead() {
    return head.method().equals(HttpMethod.HEAD);
  }
}
