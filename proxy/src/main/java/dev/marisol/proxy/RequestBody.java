package dev.marisol.proxy;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a request's body that the proxy holds: what has not been sent yet, and for an HTTP/2
 * upstream, which can refuse a stream unprocessed, a copy of what has.
 */
final class RequestBody {
  /**
   * A server grants no window to a stream that it refuses. So this covers a body of any length if
   * the server's initial window is at most 1 MiB, as it is in nginx, Node.js, Go and gRPC.
   */
  private static final int MAX_COPY_BYTES = 2 << 20;

  /** Bounds the copies of large bodies on one event loop. */
  static final class CopyBudget {
    private long remainingBytes = 16 << 20;
  }

  private final CopyBudget budget;
  private long reservedBytes;
  private final List<HttpContent> contents = new ArrayList<>();
  private long receivedBytes;
  private boolean isComplete;
  private boolean isReplayable = true;

  RequestBody(CopyBudget budget) {
    this.budget = budget;
  }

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
    if (!contents.isEmpty() && !(keepsCopy && tryReserveCopy())) {
      release();
    }
    return contents.size();
  }

  private boolean tryReserveCopy() {
    long addedBytes = isFull() ? receivedBytes - reservedBytes : 0;
    if (!isReplayable || receivedBytes > MAX_COPY_BYTES || addedBytes > budget.remainingBytes) {
      return false;
    }
    budget.remainingBytes -= addedBytes;
    reservedBytes += addedBytes;
    return true;
  }

  void release() {
    budget.remainingBytes += reservedBytes;
    reservedBytes = 0;
    isReplayable = false;
    contents.forEach(HttpContent::release);
    contents.clear();
  }
}
