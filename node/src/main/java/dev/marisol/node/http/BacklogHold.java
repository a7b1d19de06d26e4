package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds the writes of an HTTP/2 connection until the backlog of a stall has been read, since any
 * part of it may reset them. A backlog can continue in the client's buffers, so only the
 * acknowledgement of a PING marks its end. See journal/expired-backlog-after-pause.md.
 */
final class BacklogHold {
  /** More than the requests of a full socket take. */
  private static final int MAX_HELD_BYTES = 4 << 20;

  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(1);

  private record HeldRequest(
      long pingNumber,
      long expiryNanos,
      long heapBytes,
      Runnable dispatch,
      Consumer<Response> responder) {}

  private final EventLoop loop;
  private final ServerConnection connection;
  private final Http2FrameWriter writer;
  private final Queue<HeldRequest> requests = new ArrayDeque<>(0);
  private long sentPingCount;
  private long acknowledgedPingNumber;
  private long pingNanos;
  private long heldBytes;
  private boolean isExpiryScheduled;

  BacklogHold(EventLoop loop, ServerConnection connection, Http2FrameWriter writer) {
    this.loop = loop;
    this.connection = connection;
    this.writer = writer;
  }

  /** Must precede the decoding of each read. A lag lasts for many reads, which share a PING. */
  void recordRead() {
    if (connection.getInputDelayNanos() > 0
        && connection.mayBacklogContinue()
        && (!isActive() || loop.nanoTime() - pingNanos > ArrivalEstimator.MAX_NORMAL_LAG_NANOS)) {
      pingNanos = loop.nanoTime();
      writer.writePing(++sentPingCount);
    }
  }

  /** Dispatches the requests that waited for the PING with payload {@code pingNumber}. */
  void recordPingAck(long pingNumber) {
    if (pingNumber > acknowledgedPingNumber && pingNumber <= sentPingCount) {
      acknowledgedPingNumber = pingNumber;
      while (!requests.isEmpty() && requests.element().pingNumber() <= pingNumber) {
        loop.execute(removeOldestRequest().dispatch());
      }
    }
  }

  boolean isActive() {
    return acknowledgedPingNumber < sentPingCount;
  }

  /**
   * Runs {@code dispatch} once the latest PING is acknowledged. If the hold exceeds its time or
   * size first, {@code responder} gets a refusal instead.
   */
  void addRequest(Request request, Runnable dispatch, Consumer<Response> responder) {
    if (heldBytes >= MAX_HELD_BYTES) {
      responder.accept(ReplyProblem.UNACKNOWLEDGED_PING_RESPONSE);
      return;
    }
    long heapBytes = request.estimateHeapBytes();
    long expiryNanos = loop.nanoTime() + MAX_HOLD_NANOS;
    requests.add(new HeldRequest(sentPingCount, expiryNanos, heapBytes, dispatch, responder));
    heldBytes += heapBytes;
    scheduleExpiry();
  }

  long countHeldBytes() {
    return heldBytes;
  }

  private HeldRequest removeOldestRequest() {
    HeldRequest oldest = requests.remove();
    heldBytes -= oldest.heapBytes();
    return oldest;
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !requests.isEmpty()) {
      isExpiryScheduled = true;
      loop.schedule(
          requests.element().expiryNanos() - loop.nanoTime(), this::refuseExpiredRequests);
    }
  }

  private void refuseExpiredRequests() {
    isExpiryScheduled = false;
    long nowNanos = loop.nanoTime();
    while (!requests.isEmpty() && nowNanos - requests.element().expiryNanos() >= 0) {
      removeOldestRequest().responder().accept(ReplyProblem.UNACKNOWLEDGED_PING_RESPONSE);
    }
    scheduleExpiry();
  }
}
