package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * One side of an exchange: an HTTP/1.1 connection for the duration of one request, or an HTTP/2
 * stream. It must not be used after its exchange has ended or it has been aborted.
 *
 * @param <H> the type of the head that is written to it
 */
interface MessageStream<H extends HttpMessage> {
  /**
   * Writes a head that has no hop-by-hop header. The stream chooses the framing.
   *
   * @param isLast whether the message has no body. An informational response passes false
   */
  void writeHead(H head, boolean isLast);

  /** Writes and releases {@code content}. A {@link LastHttpContent} ends the message. */
  void writeContent(HttpContent content);

  /** Returns false while {@link Limits#MAX_BUFFERED_BYTES} or more are unsent. */
  boolean isWritable();

  /**
   * Returns whether the peer has taken any bytes in the last {@code periodNanos}. A slow peer does
   * so long before the stream becomes writable again. It may cost a system call.
   */
  default boolean hasSentWithin(long periodNanos) {
    return false;
  }

  /** Stops or resumes reading the peer's body. Content that is already read is still delivered. */
  void setReading(boolean isReading);

  /** Ends the stream so that the peer sees an incomplete message. No listener is called. */
  void abort();
}
