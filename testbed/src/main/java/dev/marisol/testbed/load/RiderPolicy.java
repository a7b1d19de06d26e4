package dev.marisol.testbed.load;

import dev.marisol.checker.history.Outcome;
import dev.marisol.controls.retry.Backoff;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import java.util.random.RandomGenerator;

/**
 * When a rider sends the next attempt of a request. Riders share no state, so every result depends
 * on the arguments alone. See docs/rider-api.md and journal/independent-riders.md.
 *
 * @param cooperative whether the rider marks its retries and honours {@code Retry-After}
 * @param failover whether a cooperative rider also hedges, and spreads its retries over the timeout
 */
record RiderPolicy(
    long timeoutNanos, int retries, Backoff backoff, boolean cooperative, boolean failover) {
  /** The delay of an attempt that is not to be sent. */
  static final long NEVER = Long.MAX_VALUE;

  /**
   * The share of the timeout after which an attempt is hedged. A server queues a retry for less, so
   * it is not asked to serve both.
   */
  private static final double HEDGE_SHARE = 0.3;

  /** The range of the share of the timeout that is left for the reply to the last retry. */
  private static final double MIN_REPLY_SHARE = 0.05;

  private static final double MAX_REPLY_SHARE = 0.2;

  /** Returns the policy of {@code rider} in a run with {@code controls}. */
  static RiderPolicy fromRider(Scenario.Rider rider, ControlSet controls) {
    Scenario.Calls calls = rider.calls();
    boolean cooperative = rider.cooperative() && controls.hasCooperativeRiders();
    return new RiderPolicy(
        calls.timeout().toNanos(),
        calls.retries(),
        calls.backoff(),
        cooperative,
        cooperative && controls.hasRiderFailover());
  }

  RiderPolicy withTimeout(long newTimeoutNanos) {
    return new RiderPolicy(newTimeoutNanos, retries, backoff, cooperative, failover);
  }

  /** Returns whether the result of {@link #drawRetryDelayNanos} can depend on its random draws. */
  boolean hasRandomDelays() {
    return failover || backoff.initialNanos() > 0;
  }

  /** Returns the time from sending an attempt to its hedge, if it has one. */
  long getHedgeDelayNanos() {
    return (long) (HEDGE_SHARE * timeoutNanos);
  }

  /** Returns the time from sending attempt number {@code attemptCount} to its hedge. */
  long getHedgeDelayNanos(int attemptCount, long remainingNanos) {
    return failover && attemptCount <= retries
        ? limitDelay(getHedgeDelayNanos(), remainingNanos)
        : NEVER;
  }

  /**
   * Returns the time from the failure of attempt number {@code attemptCount} to the next attempt.
   *
   * <p>With failover, the first failure may be the gateway's, so it is retried after the backoff
   * alone. Any other suggests an outage of unknown length, so the remaining retries divide the
   * remaining time evenly, and the last outlasts any outage that leaves time for a reply.
   */
  long drawRetryDelayNanos(
      Outcome outcome, int attemptCount, long remainingNanos, RandomGenerator random) {
    if (attemptCount > retries || (cooperative && !failover && outcome.isDefiniteRefusal())) {
      return NEVER;
    }
    long delayNanos = backoff.drawDelayNanos(attemptCount - 1, random);
    if (!failover) {
      return delayNanos;
    }
    if (outcome == Outcome.SHED) {
      delayNanos = Math.max(delayNanos, Refusal.RETRY_AFTER_NANOS);
    }
    if (attemptCount > 1 || outcome == Outcome.SHED) {
      double replyNanos = timeoutNanos * random.nextDouble(MIN_REPLY_SHARE, MAX_REPLY_SHARE);
      int retriesLeft = retries + 1 - attemptCount;
      delayNanos = Math.max(delayNanos, (long) ((remainingNanos - replyNanos) / retriesLeft));
    }
    return limitDelay(delayNanos, remainingNanos);
  }

  /** Returns {@link #NEVER} if {@code delayNanos} would leave no time for a reply. */
  private long limitDelay(long delayNanos, long remainingNanos) {
    return remainingNanos - delayNanos > MIN_REPLY_SHARE * timeoutNanos ? delayNanos : NEVER;
  }
}
