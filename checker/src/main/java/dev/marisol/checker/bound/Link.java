package dev.marisol.checker.bound;

import dev.marisol.checker.events.Interval;
import java.util.List;

/**
 * The faults between a sender and a receiver. A message that would be dropped counts as sent again
 * at the first possible moment. Each list of intervals is ordered by start.
 *
 * @param senderOutages when the sender is stopped
 * @param linkOutages when it is stopped or its messages are dropped
 * @param receiverOutages when the receiver is stopped or fails the message
 */
record Link(
    List<Interval> senderOutages,
    List<Delay> delays,
    List<Interval> linkOutages,
    List<Interval> receiverOutages)
    implements Route {

  /** Holds a message for {@code latencyNanos}, or until the end of {@code period}. */
  record Delay(Interval period, long latencyNanos) {}

  /** Returns the first time from {@code timeNanos} on that is in none of {@code outages}. */
  static long skipOutages(List<Interval> outages, long timeNanos) {
    long openNanos = timeNanos;
    for (Interval outage : outages) {
      if (outage.startNanos() > openNanos) {
        break;
      }
      openNanos = Math.max(openNanos, outage.endNanos());
    }
    return openNanos;
  }

  @Override
  public long getArrival(long startNanos) {
    long sendNanos = skipOutages(senderOutages, startNanos);
    long releaseNanos = sendNanos;
    for (Delay delay : delays) {
      if (delay.period().contains(sendNanos)) {
        releaseNanos =
            Math.max(
                releaseNanos,
                Math.min(sendNanos + delay.latencyNanos(), delay.period().endNanos()));
      }
    }
    return skipOutages(receiverOutages, skipOutages(linkOutages, releaseNanos));
  }

  @Override
  public boolean isInstant() {
    return delays.isEmpty() && linkOutages.isEmpty() && receiverOutages.isEmpty();
  }
}
