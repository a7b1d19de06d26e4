package dev.marisol.proxy;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;

/** The stream on which a client's request arrived. */
interface ClientStream extends MessageStream<HttpResponse> {
  /**
   * Sends the 101 {@code response}, and from then on relays bytes between the client and {@code
   * upstream}. Only an HTTP/1.1 request can ask for that.
   */
  default void switchProtocols(HttpResponse response, Channel upstream) {
    throw new IllegalStateException("only an HTTP/1.1 connection can switch protocols");
  }
}
