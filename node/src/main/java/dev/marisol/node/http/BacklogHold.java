package dev.marisol.node.http;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the writes of an HTTP/2 connection until the backlog of a stall has been read, since any
 * part of it may reset them. See journal/expired-backlog-after-pause.md.
 */
final class BacklogHold {
  /** More than the requests of a full socket take. */
  private static final int MAX_HELD_BYTES = 4 << 20;

  private final EventLoop loop;
  private final ServerConnection connection;
  private List<Runnable> dispatches = new ArrayList<>();
  private boolean isActive;
  private long endNanos;
  private long heldBytes;

  BacklogHold(EventLoop loop, ServerConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  /**
   * Must precede the decoding of each read. A busy socket may never be empty, so a hold lasts at
   * most as long as the stall did.
   */
  void recordRead() {
    long delayNanos = connection.getInputDelayNanos();
    if (!isActive && delayNanos > 0 && connection.hasUnreadInput()) {
      isActive = true;
      endNanos = loop.nanoTime() + delayNanos;
      loop.executeAfterPoll(this::releaseIfDue);
    }
  }

  boolean isActive() {
    return isActive;
  }

  /** Runs {@code dispatch} when the active hold ends. */
  void addRequest(Request request, Runnable dispatch) {
    dispatches.add(dispatch);
    heldBytes += request.estimateHeapBytes();
  }

  long countHeldBytes() {
    return heldBytes;
  }

  private void releaseIfDue() {
    if (connection.hasUnreadInput() && loop.nanoTime() < endNanos && heldBytes < MAX_HELD_BYTES) {
      loop.executeAfterPoll(this::releaseIfDue);
      return;
    }
    List<Runnable> released = dispatches;
    dispatches = new ArrayList<>();
    isActive = false;
    heldBytes = 0;
    released.forEach(Runnable::run);
  }
}
