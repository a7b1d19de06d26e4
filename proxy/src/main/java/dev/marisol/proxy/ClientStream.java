package dev.marisol.proxy;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;

/**
 * The stream on which a client's request arrived. The end of the response ends the exchange, and
 * the rest of the request is discarded, unless {@link #deferEnd} was called.
 */
interface ClientStream extends MessageStream<HttpResponse> {
  /**
   * Keeps the handler attached after the response's end, until {@link #endExchange} or {@link
   * #abort}. Only the handler of a request with a body needs that.
   */
  default void deferEnd() {
    throw new IllegalStateException("only a request with a body can outlast its response");
  }

  /** Ends an exchange whose response is complete, after {@link #deferEnd}. */
  default void endExchange() {}

  /**
   * Sends the 101 {@code response}, and from then on relays bytes between the client and {@code
   * upstream}. Only an HTTP/1.1 request can ask for that.
   */
  default void switchProtocols(HttpResponse response, Channel upstream) {
    throw new IllegalStateException("only an HTTP/1.1 connection can switch protocols");
  }
}
