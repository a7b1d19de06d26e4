package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;

/**
 * Decides whether a request waited too long for a server thread. Refusals are fast, so they drain a
 * queue that the gate cannot reorder or bound. Not thread-safe.
 *
 * <p>As in CoDel (Nichols and Jacobson, 2012), a queue that was recently empty is a burst and may
 * use half of the timeout. A standing one gets the {@link QueueDelayLimit}.
 */
final class ServerQueueMonitor {
  /** A delay up to this is scheduling latency, not a queue. */
  private static final long EMPTY_QUEUE_NANOS = 5_000_000;

  private static final long MAX_BURST_NANOS = 1_000_000_000;

  private final QueueDelayLimit limit;
  private boolean isQueueEmpty = true;
  private long burstStartNanos;
  private long lastDequeueNanos;

  ServerQueueMonitor(QueueDelayLimit limit) {
    this.limit = limit;
  }

  /** Records the delay of {@code request}, and returns whether it is within the limit. */
  boolean tryAdmit(AdmissionRequest request, long nowNanos) {
    // The queue was empty if this request entered it after the previous one had left.
    isQueueEmpty |= nowNanos - lastDequeueNanos > request.serverQueueNanos();
    lastDequeueNanos = nowNanos;
    if (request.serverQueueNanos() <= EMPTY_QUEUE_NANOS) {
      isQueueEmpty = true;
      return true;
    }
    if (isQueueEmpty) {
      isQueueEmpty = false;
      burstStartNanos = nowNanos;
    }
    long statedNanos = request.context().deadline().getTimeoutNanos();
    if (statedNanos == 0) {
      return true; // It expired before it was queued, and the gate refuses it for that reason.
    }
    long timeoutNanos =
        statedNanos == Deadline.NEVER ? limit.defaultTimeout().toNanos() : statedNanos;
    if (nowNanos - burstStartNanos < MAX_BURST_NANOS) {
      return request.serverQueueNanos() <= timeoutNanos / 2;
    }
    Deadline deadlineOnArrival = Deadline.of(() -> 0, 0, timeoutNanos);
    return (double) request.serverQueueNanos()
        <= limit.getLimitNanos(request.context().priority(), deadlineOnArrival, 0);
  }
}
