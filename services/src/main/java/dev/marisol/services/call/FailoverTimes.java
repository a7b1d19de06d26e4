package dev.marisol.services.call;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.FailureDetector;
import dev.marisol.services.settings.Tier;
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
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(30);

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
    return getLatencyShare(Integer.getInteger("scale", 5) / 100.0);
  }

  /**
   * Returns the least time after which a call to {@code calledTier} is hedged. Lower layers hedge
   * first, since their hedge repeats the least work.
   */
  public Duration getMinHedgeDelay(Tier calledTier) {
    return getLatencyShare(
        switch (calledTier) {
          case CACHE -> 0.05;
          case STORE -> 0.15;
          case BOOKING, GATEWAY -> 0.2;
        });
  }

  /** Returns {@code share} of the time that a request may take. */
  private Duration getLatencyShare(double share) {
    return Duration.ofNanos(
        Math.max(MIN_DELAY_NANOS, (long) (share * Math.min(MAX_LATENCY_NANOS, riderTimeoutNanos))));
  }
}
