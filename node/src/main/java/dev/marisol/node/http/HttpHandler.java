package dev.marisol.node.http;

import java.util.function.Consumer;

/** The application behind an {@link HttpServer}. */
@FunctionalInterface
public interface HttpHandler {
  /**
   * Calls {@code responder} once on the server's event loop, at once or later.
   *
   * @param startNanos when the request began to wait, which may have been in a socket buffer
   */
  void handle(Request request, long startNanos, Consumer<Response> responder);

  /** Handles an HTTP/1.1 request, whose refusal costs as much as its answer. */
  default void handleHttp1(Request request, long startNanos, Consumer<Response> responder) {
    handle(request, startNanos, responder);
  }

  /** Handles an HTTP/1.1 request that must not wait, since the server is out of connections. */
  default void handleAtConnectionLimit(
      Request request, long startNanos, Consumer<Response> responder) {
    handleHttp1(request, startNanos, responder);
  }

  /** Returns the wait in the accept queue past which the server refuses new connections. */
  default long getMaxAcceptWaitNanos() {
    return Long.MAX_VALUE;
  }

  /** Returns true if the server must refuse the next availability read as shed, undecoded. */
  default boolean tryShedRead(long clientId, boolean isRetry) {
    return false;
  }
}
