package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds the writes of an HTTP/2 connection until the backlog of a stall has been read, since any
 * part of it may reset them. A backlog can continue in the client's buffers, so they wait for the
 * acknowledgement of a PING. That may overtake the client's own queue, which a long pause can fill,
 * so the writes of such a backlog are refused. See journal/expired-backlog-after-pause.md.
 */
final class BacklogHold {
  /** More than the requests of a full socket take. */
  private static final int MAX_HELD_BYTES = 4 << 20;

  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(1);

  /**
   * Between two reads of a connection. A gateway that is out of CPU must serve bookings, and its
   * shorter stalls add up to any lag.
   */
  private static final long MIN_LONG_PAUSE_NANOS = SECONDS.toNanos(1);

  /** The time after its acknowledgement in which a client is taken to send its own queue. */
  private static final long CLIENT_FLUSH_NANOS = SECONDS.toNanos(1);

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

  private long readNanos;
  private boolean isPausePingDue;

  // The latest long pause.
  private long pausePingNumber;
  private long pauseEndNanos;
  private long refusalEndNanos;
  private long pauseMillis;
  private long firstSentMillis = -1;

  BacklogHold(EventLoop loop, ServerConnection connection, Http2FrameWriter writer) {
    this.loop = loop;
    this.connection = connection;
    this.writer = writer;
    refusalEndNanos = loop.nanoTime();
    // A connection may have been opened during a pause.
    isPausePingDue = true;
    readNanos = refusalEndNanos;
  }

  /** Must precede the decoding of each read. A lag lasts for many reads, which share a PING. */
  void recordRead() {
    long gapNanos = loop.nanoTime() - readNanos;
    readNanos += gapNanos;
    // A pause can begin after a read has left the socket. Its backlog is then in the next read.
    isPausePingDue =
        connection.getInputDelayNanos() > MIN_LONG_PAUSE_NANOS
            && (isPausePingDue || gapNanos > MIN_LONG_PAUSE_NANOS);
    if (connection.getInputDelayNanos() > 0
        && connection.mayBacklogContinue()
        && (!isActive() || loop.nanoTime() - pingNanos > ArrivalEstimator.MAX_NORMAL_LAG_NANOS)) {
      pingNanos = loop.nanoTime();
      writer.writePing(++sentPingCount);
      if (isPausePingDue) {
        isPausePingDue = false;
        pausePingNumber = sentPingCount;
        pauseEndNanos = pingNanos;
        pauseMillis = NANOSECONDS.toMillis(connection.getInputDelayNanos());
        firstSentMillis = -1;
        while (!requests.isEmpty()) {
          removeOldestRequest().responder().accept(ReplyProblem.PAUSE_BACKLOG_RESPONSE);
        }
      }
    }
  }

  /** Dispatches the requests that waited for the PING with payload {@code pingNumber}. */
  void recordPingAck(long pingNumber) {
    if (pingNumber > acknowledgedPingNumber && pingNumber <= sentPingCount) {
      if (acknowledgedPingNumber < pausePingNumber) {
        refusalEndNanos = loop.nanoTime() + CLIENT_FLUSH_NANOS;
      }
      acknowledgedPingNumber = pingNumber;
      while (!requests.isEmpty() && requests.element().pingNumber() <= pingNumber) {
        loop.execute(removeOldestRequest().dispatch());
      }
    }
  }

  /**
   * Returns whether {@code request}, dated {@code startNanos}, may be of a long pause's backlog.
   * Only its client's send time can show that it is not. Must be called for each request.
   */
  boolean mayBeFromLongPause(Request request, long startNanos) {
    return (acknowledgedPingNumber < pausePingNumber || loop.nanoTime() - refusalEndNanos < 0)
        && (request.sentMillis() == null
            || maySendTimeBeInPause(request.sentMillis())
            || startNanos - pauseEndNanos < 0);
  }

  /**
   * The estimated start of a request that arrives late is its arrival, so that does not suffice.
   */
  private boolean maySendTimeBeInPause(CharSequence sentText) {
    try {
      long sentMillis = RequestCodec.parseSentMillis(sentText);
      firstSentMillis = firstSentMillis < 0 ? sentMillis : firstSentMillis;
      return sentMillis - firstSentMillis < pauseMillis;
    } catch (ProblemException reportedByHandler) {
      return false;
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
