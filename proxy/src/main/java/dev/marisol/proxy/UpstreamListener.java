package dev.marisol.proxy;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponse;

/** Receives the events of one attempt at an upstream. */
interface UpstreamListener extends StreamListener {
  ClientRequest getRequest();

  /** Returns whether the listener still needs the stream that it asked for. */
  boolean needsStream();

  /**
   * Called with the stream to write the request to.
   *
   * @param mayBeStale whether the connection was idle for so long that the server may be closing it
   */
  void onStreamOpened(UpstreamStream stream, boolean mayBeStale);

  /**
   * Called if there is no connection, or the server declares that it did not process the request.
   */
  void onNotProcessed();

  /** Called with each informational head and then the final one, without hop-by-hop headers. */
  void onHead(HttpResponse head, boolean isLast);

  /**
   * Called after {@link UpstreamStream#awaitRequestSent}, or if the server has completed its
   * response and declares that it needs no more of the request. The stream has then ended.
   */
  void onUploadEnd();

  /** Called with the 101 response to a WebSocket request. The listener now owns {@code channel}. */
  void onSwitchingProtocols(HttpResponse head, Channel channel);

  /** Reports the start or the end of a wait for the pool's own limit on new connections. */
  void setWaitingInPool(boolean isWaiting);
}
