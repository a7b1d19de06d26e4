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
 * so the writes of such a backlog also wait for a request that was sent after the pause, or else
 * are refused. See journal/expired-backlog-after-pause.md.
 */
final class BacklogHold {
  /** More than the requests of a full socket take. */
  private static final int MAX_HELD_BYTES = 4 << 20;

  private static final long MAX_HOLD_NANOS = SECONDS.toNanos(1);

  /** A write that waits in vain for a later request keeps as long again for its retry. */
  private static final long MIN_REMAINING_NANOS = 2 * MAX_HOLD_NANOS;

  /** A send time that is further in the future is of another clock than the anchor. */
  private static final long MAX_CLOCK_LEAD_NANOS = SECONDS.toNanos(1);

  /**
   * Between two reads of a connection. A gateway that is out of CPU must serve bookings, and its
   * shorter stalls add up to any lag.
   */
  private static final long MIN_LONG_PAUSE_NANOS = SECONDS.toNanos(1);

  /** The time after its acknowledgement in which a client is taken to send its own queue. */
  private static final long CLIENT_FLUSH_NANOS = SECONDS.toNanos(1);

  private record HeldRequest(
      long pingNumber,
      long minLaterRequestCount,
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
  private boolean hasSpannedPause;

  /** Counts the requests whose send time has shown that they follow a long pause's resets. */
  private long laterRequestCount;

  // The latest long pause.
  private long pausePingNumber;
  private long pauseStartNanos;
  private long pauseEndNanos;
  private long refusalEndNanos;

  // The latest send time before that pause, or else the first in it, and its time on this clock.
  private long anchorMillis = -1;
  private long anchorNanos;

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
    hasSpannedPause |= gapNanos > MIN_LONG_PAUSE_NANOS;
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
        pauseStartNanos = pingNanos - connection.getInputDelayNanos();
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
      dispatchReleasedRequests();
    }
  }

  private void dispatchReleasedRequests() {
    while (!requests.isEmpty() && isReleased(requests.element())) {
      loop.execute(removeOldestRequest().dispatch());
    }
  }

  /** The later request may be of a second backlog, whose end only the latest PING shows. */
  private boolean isReleased(HeldRequest request) {
    return request.minLaterRequestCount() == 0
        ? request.pingNumber() <= acknowledgedPingNumber
        : request.minLaterRequestCount() <= laterRequestCount && !isActive();
  }

  /**
   * Must be called for each request, whose estimated start is {@code startNanos}.
   *
   * @return whether it may be of a long pause's backlog, which only its send time can rule out
   */
  boolean recordRequest(Request request, long startNanos) {
    long sentMillis = parseSentMillis(request);
    boolean isInRefusalPeriod =
        acknowledgedPingNumber < pausePingNumber || loop.nanoTime() - refusalEndNanos < 0;
    if (sentMillis >= 0 && (!isInRefusalPeriod || anchorMillis < 0)) {
      anchorMillis = sentMillis;
      anchorNanos = isInRefusalPeriod ? pauseStartNanos : startNanos;
    }
    if (!isInRefusalPeriod) {
      return false;
    }
    // The estimated start of a request that arrives late is its arrival, so that does not suffice.
    if (sentMillis < 0
        || sentMillis - anchorMillis < NANOSECONDS.toMillis(pauseEndNanos - anchorNanos)
        || sentMillis - anchorMillis
            > NANOSECONDS.toMillis(loop.nanoTime() - anchorNanos + MAX_CLOCK_LEAD_NANOS)
        || startNanos - pauseEndNanos < 0) {
      return true;
    }
    laterRequestCount++;
    dispatchReleasedRequests();
    return false;
  }

  /**
   * Returns whether {@code request} was sent in the pause, and has {@link #MIN_REMAINING_NANOS}
   * left. One that was sent later, or on a new connection, may wait in vain, and is owed a quick
   * refusal.
   */
  boolean canWaitForLaterRequest(Request request, long startNanos) {
    try {
      return hasSpannedPause
          && startNanos - pauseEndNanos < 0
          && request.sentMillis() != null
          && request.timeoutMillis() != null
          && RequestCodec.decodeContext(request, startNanos).deadline().getExpiryNanos()
              > loop.nanoTime() + MIN_REMAINING_NANOS;
    } catch (ProblemException reportedForTheRetry) {
      return false;
    }
  }

  /** Returns -1 if {@code request} has no valid send time. */
  private static long parseSentMillis(Request request) {
    try {
      return request.sentMillis() == null ? -1 : RequestCodec.parseSentMillis(request.sentMillis());
    } catch (ProblemException reportedByHandler) {
      return -1;
    }
  }

  boolean isActive() {
    return acknowledgedPingNumber < sentPingCount;
  }

  /**
   * Runs {@code dispatch} once the latest PING is acknowledged and, if {@code mayBeFromLongPause},
   * a request that was sent after that pause has followed. If the hold exceeds its time or size
   * first, {@code responder} gets a refusal instead.
   */
  void addRequest(
      Request request,
      boolean mayBeFromLongPause,
      Runnable dispatch,
      Consumer<Response> responder) {
    if (heldBytes >= MAX_HELD_BYTES) {
      responder.accept(getRefusal(sentPingCount));
      return;
    }
    long heapBytes = request.estimateHeapBytes();
    long expiryNanos = loop.nanoTime() + MAX_HOLD_NANOS;
    long minLaterRequestCount = mayBeFromLongPause ? laterRequestCount + 1 : 0;
    requests.add(
        new HeldRequest(
            sentPingCount, minLaterRequestCount, expiryNanos, heapBytes, dispatch, responder));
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
      HeldRequest expired = removeOldestRequest();
      expired.responder().accept(getRefusal(expired.pingNumber()));
    }
    dispatchReleasedRequests();
    scheduleExpiry();
  }

  private Response getRefusal(long pingNumber) {
    return acknowledgedPingNumber < pingNumber
        ? ReplyProblem.UNACKNOWLEDGED_PING_RESPONSE
        : ReplyProblem.PAUSE_BACKLOG_RESPONSE;
  }
}
