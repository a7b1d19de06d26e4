package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.FailureDetector;
import java.time.Duration;

/**
 * The times of the {@code failover} control. All follow from the rider's timeout; see
 * journal/failover.md.
 */
public record FailoverTimes(long riderTimeoutNanos) {

  /**
   * Prompt refusals are promised from this long after a fault, however long riders wait. So no wait
   * for a silent node may outlast it.
   */
  private static final long MAX_LATENCY_NANOS = SECONDS.toNanos(1);

  /** Shorter delays are ordinary on a busy host. */
  public static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(30);

  /**
   * Returns how long calls wait for a silent node or a new leader before they are refused at once.
   * It leaves a released call a third of its time, and outlasts three elections.
   */
  public Duration getHoldTime() {
    return getLatencyShare(2.0 / 3);
  }

  public FailureDetector createFailureDetector(Scheduler scheduler, FailureDetector.Target target) {
    return new FailureDetector(
        getHoldTime(), Duration.ofNanos(riderTimeoutNanos), scheduler, target);
  }

  /**
   * Returns the difference in expected time to an answer at which all calls leave a booking node.
   */
  public Duration getBalancingScale() {
    return getLatencyShare(0.05);
  }

  /** Returns the least time after which a gateway hedges a call. It is before a rider does. */
  public Duration getHedgeDelay() {
    return getLatencyShare(0.2);
  }

  /** Returns {@code share} of the time that a request may take. */
  private Duration getLatencyShare(double share) {
    return Duration.ofNanos(
        Math.max(MIN_DELAY_NANOS, (long) (share * Math.min(MAX_LATENCY_NANOS, riderTimeoutNanos))));
  }
}
