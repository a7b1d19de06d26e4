package dev.marisol.node.assembly;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.RequestHandler;
import dev.marisol.runtime.rpc.Responder;

/** A gateway as its HTTP server sees it, real or simulated. By default it has no admission. */
@FunctionalInterface
public interface RiderHandler extends RequestHandler {
  /** Returns the wait in the accept queue past which the server refuses new connections. */
  default long getMaxAcceptWaitNanos() {
    return Long.MAX_VALUE;
  }

  /** Returns the age past which the server must not write an availability to its client. */
  default long getMaxStalenessNanos() {
    return SECONDS.toNanos(2);
  }

  /** Counts a request that the server has shed at one of its own limits. */
  default void countShed() {}

  /** Counts a request that the API has rejected with a 4xx, without passing it on. */
  default void countInvalidRequest() {}

  /** Returns true if the caller must refuse the next read as shed, instead of decoding it. */
  default boolean tryShedRead(long clientId, boolean isRetry) {
    return false;
  }

  /**
   * Handles a request whose refusal would cost as much CPU as its answer, as over HTTP/1.1. Lack of
   * CPU does not shed it: the excess waits in the sockets.
   */
  default void handleWithoutQueue(Message request, RequestContext context, Responder responder) {
    handle(request, context, responder);
  }
}
