package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a request's body that the proxy holds: what has not been sent yet, and for an HTTP/2
 * upstream, which can refuse a stream unprocessed, a small body that has.
 */
final class RequestBody {
  private final List<HttpContent> contents = new ArrayList<>();
  private long receivedBytes;
  private boolean isComplete;
  private boolean isReplayable = true;

  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether every byte that was received is still held. */
  boolean isReplayable() {
    return isReplayable;
  }

  boolean isFull() {
    return receivedBytes >= Limits.MAX_BUFFERED_BYTES;
  }

  /** Holds {@code content} until a stream is open. */
  void addContent(HttpContent content) {
    receivedBytes += content.content().readableBytes();
    isComplete = content instanceof LastHttpContent;
    contents.add(content);
  }

  /**
   * Writes the held contents from {@code firstIndex} on, and returns the index of the next one.
   *
   * @param keepsCopy whether to hold them for another attempt, unless the body is too large
   */
  int writeContents(MessageStream<?> stream, int firstIndex, boolean keepsCopy) {
    for (int index = firstIndex; index < contents.size(); index++) {
      stream.writeContent(contents.get(index).retainedDuplicate());
    }
    if (!contents.isEmpty() && (!keepsCopy || isFull())) {
      release();
    }
    return contents.size();
  }

  void release() {
    isReplayable = false;
    contents.forEach(HttpContent::release);
    contents.clear();
  }
}
