package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpRequest;

/**
 * The stream of one attempt at an upstream. If the response ends while {@link #isSending}, the
 * stream stays open for the rest of the request.
 */
interface UpstreamStream extends MessageStream<HttpRequest> {
  /** Returns whether a part of the request's body has not been written to the socket yet. */
  boolean isSending();

  /**
   * Ends the stream, and calls {@link UpstreamListener#onUploadEnd}, once the request, which must
   * be complete, has been written to the socket.
   */
  void awaitRequestSent();

  /**
   * Shows the upstream that the client has closed its connection. HTTP/1.1 does so by a half-close,
   * after which a response can still arrive. HTTP/2 resets the stream, and calls {@link
   * UpstreamListener#onAbort}.
   */
  void forwardDisconnect();
}
