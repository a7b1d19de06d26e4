package dev.marisol.node.http;

import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.ClientRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a client's HTTP/2 connection that await a response. Their ids are consecutive odd
 * numbers, so they are slots in a ring of arrays, with no object or hash lookup for a stream. The
 * ring spans from the oldest open stream to the newest, and never shrinks.
 */
final class ClientStreams {
  private static final int INITIAL_CAPACITY = 256;

  /** Null for a stream that has been closed. */
  private @Nullable Message[] requests = new Message[INITIAL_CAPACITY];

  private long[] callIds = new long[INITIAL_CAPACITY];
  private long[] expiryNanos = new long[INITIAL_CAPACITY];
  private int[] statusCodes = new int[INITIAL_CAPACITY];
  private int oldestId = 1;
  private int nextId = 1;
  private int openCount;

  /** Returns whether the connection has used up its stream ids. */
  boolean isExhausted() {
    return nextId == Integer.MAX_VALUE;
  }

  int size() {
    return openCount;
  }

  /** Opens a stream for {@code call}, and returns its id. */
  int open(Frame.Request call) {
    if ((nextId - oldestId) / 2 == requests.length) {
      doubleCapacity();
    }
    int slot = getSlot(nextId);
    requests[slot] = ClientRequest.removeClient(call.message());
    callIds[slot] = call.callId();
    expiryNanos[slot] = call.sentAtNanos() + call.timeoutNanos();
    statusCodes[slot] = 0;
    openCount++;
    nextId += 2;
    return nextId - 2;
  }

  /** Returns the request of a stream, or null if no open stream has the id {@code streamId}. */
  @Nullable Message findRequest(int streamId) {
    return streamId >= oldestId && streamId < nextId && streamId % 2 == 1
        ? requests[getSlot(streamId)]
        : null;
  }

  /** Returns the id of the oldest stream. At least one must be open. */
  int getOldestId() {
    return oldestId;
  }

  // The remaining methods take the id of an open stream.

  long getCallId(int streamId) {
    return callIds[getSlot(streamId)];
  }

  long getExpiryNanos(int streamId) {
    return expiryNanos[getSlot(streamId)];
  }

  /** Returns 0 until the response's headers have arrived. */
  int getStatusCode(int streamId) {
    return statusCodes[getSlot(streamId)];
  }

  void setStatusCode(int streamId, int statusCode) {
    statusCodes[getSlot(streamId)] = statusCode;
  }

  void close(int streamId) {
    requests[getSlot(streamId)] = null;
    openCount--;
    while (oldestId < nextId && requests[getSlot(oldestId)] == null) {
      oldestId += 2;
    }
  }

  private int getSlot(int streamId) {
    return (streamId >>> 1) & (requests.length - 1);
  }

  /** A stream's new slot is its old one in one of the two halves, so each half gets a copy. */
  private void doubleCapacity() {
    int capacity = requests.length;
    requests = Arrays.copyOf(requests, 2 * capacity);
    callIds = Arrays.copyOf(callIds, 2 * capacity);
    expiryNanos = Arrays.copyOf(expiryNanos, 2 * capacity);
    statusCodes = Arrays.copyOf(statusCodes, 2 * capacity);
    for (Object array : new Object[] {requests, callIds, expiryNanos, statusCodes}) {
      System.arraycopy(array, 0, array, capacity, capacity);
    }
  }
}
