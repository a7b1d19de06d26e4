package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;

/**
 * Decides whether a request waited too long for a server thread. Refusals are fast, so they drain a
 * queue that the gate cannot reorder or bound. Not thread-safe.
 *
 * <p>As in CoDel (Nichols and Jacobson, 2012), a queue that was recently empty is a burst and gets
 * a longer limit than a standing one.
 */
final class ServerQueueMonitor {
  /** A delay up to this is scheduling latency, not a queue. */
  private static final long EMPTY_QUEUE_NANOS = 5_000_000;

  private static final long MAX_BURST_NANOS = 1_000_000_000;
  private static final double BURST_FACTOR = 4;

  private final QueueDelayLimit limit;
  private long lastEmptyNanos;

  ServerQueueMonitor(QueueDelayLimit limit, long nowNanos) {
    this.limit = limit;
    this.lastEmptyNanos = nowNanos;
  }

  /** Records the delay of {@code request}, and returns whether it is within the limit. */
  boolean tryAdmit(AdmissionRequest request, long nowNanos) {
    if (request.serverQueueNanos() <= EMPTY_QUEUE_NANOS) {
      lastEmptyNanos = nowNanos;
      return true;
    }
    Deadline deadlineOnArrival =
        Deadline.of(() -> 0, 0, request.context().deadline().getTimeoutNanos());
    double limitNanos = limit.getLimitNanos(request.context().priority(), deadlineOnArrival, 0);
    boolean isBurst = nowNanos - lastEmptyNanos < MAX_BURST_NANOS;
    return (double) request.serverQueueNanos() <= limitNanos * (isBurst ? BURST_FACTOR : 1);
  }
}
