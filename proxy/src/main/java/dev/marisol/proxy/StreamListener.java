package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;

/** Receives the body and the events of a {@link MessageStream}. */
interface StreamListener {
  /** Takes ownership of {@code content}. A {@link LastHttpContent} ends the message. */
  void onContent(HttpContent content);

  /** Called when the stream may have become writable again. */
  void onWritable();

  /** Called if the stream ends before the exchange does. */
  void onAbort();
}
