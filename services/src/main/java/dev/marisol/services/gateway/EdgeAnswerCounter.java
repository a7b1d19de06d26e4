package dev.marisol.services.gateway;

import dev.marisol.controls.RequestContext;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;

/**
 * Counts the reads that no booking node sees, for {@link ReadAvailability#edgeAnswerCount}. A read
 * is reported at most once, and not at all if that would date it too late: its credit would then go
 * to a window of the bound that does not contain it. Confined to the event loop.
 */
final class EdgeAnswerCounter {
  private int count;
  private long earliestStartNanos;

  void recordRead(RequestContext context) {
    if (context.isRetry()) {
      return;
    }
    long startNanos = context.deadline().getStartNanos();
    if (count == 0 || isTooOld(startNanos)) {
      count = 0;
      earliestStartNanos = startNanos;
    }
    earliestStartNanos = Math.min(earliestStartNanos, startNanos);
    count = Math.min(count + 1, ReadAvailability.MAX_EDGE_ANSWER_COUNT);
  }

  /** Returns the count to send with a forwarded read. A booking node ignores that of a retry. */
  int takeCount(RequestContext context) {
    if (context.isRetry()) {
      return 0;
    }
    int takenCount = isTooOld(context.deadline().getStartNanos()) ? 0 : count;
    count = 0;
    return takenCount;
  }

  private boolean isTooOld(long startNanos) {
    return startNanos - earliestStartNanos > ReadAvailability.MAX_EDGE_ANSWER_AGE_NANOS;
  }
}
