package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.time.Duration;
import java.util.Arrays;

/**
 * Ejects the endpoints of a group that do much worse than their siblings, after Envoy's outlier
 * detection. A fault that is common to all endpoints ejects none, and at most half are ejected at a
 * time. Thread-safe.
 *
 * <ul>
 *   <li>Failures: an endpoint is ejected once its failure rate, over about 32 calls, exceeds twice
 *       the group's median plus 0.2 for 50 ms. From 500 ms on it gets a trial call every 100 ms,
 *       and three successes in a row restore it.
 *   <li>Latency: an endpoint is ejected while its latency has exceeded twice the group's median
 *       plus {@code minOutlierLatency} for 50 ms.
 * </ul>
 */
public final class OutlierDetector {

  private static final double MIN_EXCESS_FAILURE_RATE = 0.2;

  private static final long CONFIRMATION_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_EJECTION_NANOS = MILLISECONDS.toNanos(500);
  private static final long TRIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int REQUIRED_SUCCESS_COUNT = 3;
  private static final long UNMEASURED = -1;

  private static final class EndpointState {

    volatile boolean isFailing;
    volatile boolean isSlow;
    long latencyNanos = UNMEASURED;
    boolean exceedsLatencyLimit;
    long slowSinceNanos;
    volatile long nextTrialNanos;
    long lastOrdinaryNanos;
    int trialCount;
    int successCount;
  }

  private final EndpointState[] endpoints;
  private final FailureRates failureRates;
  private final long minOutlierLatencyNanos;
  private final NanoClock clock;
  private long ejectionCount;

  /**
   * Creates a detector for the endpoints with indexes in {@code [0, endpointCount)}.
   *
   * @param minOutlierLatency the latency up to which an endpoint is used however fast its siblings
   *     are
   */
  public OutlierDetector(int endpointCount, Duration minOutlierLatency, NanoClock clock) {
    if (endpointCount < 1) {
      throw new IllegalArgumentException("endpointCount must be at least 1, got " + endpointCount);
    }
    if (minOutlierLatency.isNegative()) {
      throw new IllegalArgumentException(
          "minOutlierLatency must not be negative, got " + minOutlierLatency);
    }
    this.endpoints = new EndpointState[endpointCount];
    Arrays.setAll(endpoints, index -> new EndpointState());
    this.minOutlierLatencyNanos = minOutlierLatency.toNanos();
    this.failureRates = new FailureRates(endpointCount, MIN_EXCESS_FAILURE_RATE);
    this.clock = clock;
  }

  /** Notes a call that the endpoint at {@code index} answered. */
  public void recordSuccess(int index) {
    EndpointState endpoint = endpoints[index];
    if (!endpoint.isFailing) {
      failureRates.recordSuccess(index);
      return;
    }
    synchronized (this) {
      // Calls that were sent before the ejection prove nothing.
      endpoint.successCount = Math.min(endpoint.successCount + 1, endpoint.trialCount);
      if (endpoint.successCount >= REQUIRED_SUCCESS_COUNT) {
        endpoint.isFailing = false;
        failureRates.clearRate(index);
      }
    }
  }

  /** Notes a call that the endpoint at {@code index} failed. */
  public synchronized void recordFailure(int index) {
    EndpointState endpoint = endpoints[index];
    endpoint.successCount = 0;
    if (isEjected(index)) {
      return;
    }
    if (!failureRates.recordFailure(index)) {
      endpoint.lastOrdinaryNanos = clock.nanoTime();
    } else if (clock.nanoTime() - endpoint.lastOrdinaryNanos >= CONFIRMATION_NANOS
        && tryCountEjection()) {
      endpoint.nextTrialNanos = clock.nanoTime() + MIN_EJECTION_NANOS;
      endpoint.trialCount = 0;
      endpoint.isFailing = true;
    }
  }

  /**
   * Sets the latency of the endpoint at {@code index}. Measure it with probes, which go on during
   * an ejection.
   */
  public synchronized void recordLatency(int index, long latencyNanos) {
    endpoints[index].latencyNanos = latencyNanos;
    if (latencyNanos <= minOutlierLatencyNanos) {
      endpoints[index].isSlow = false;
      endpoints[index].exceedsLatencyLimit = false;
      return;
    }
    long[] latencies =
        Arrays.stream(endpoints)
            .mapToLong(endpoint -> endpoint.latencyNanos)
            .filter(latency -> latency != UNMEASURED)
            .sorted()
            .toArray();
    long limitNanos = minOutlierLatencyNanos + 2 * latencies[(latencies.length - 1) / 2];
    long nowNanos = clock.nanoTime();
    for (EndpointState endpoint : endpoints) {
      if (!endpoint.exceedsLatencyLimit) {
        endpoint.slowSinceNanos = nowNanos;
      }
      endpoint.exceedsLatencyLimit = endpoint.latencyNanos > limitNanos;
      // When all become slow, the first to be measured exceed the limit until the others are.
      endpoint.isSlow =
          endpoint.exceedsLatencyLimit
              && nowNanos - endpoint.slowSinceNanos >= CONFIRMATION_NANOS
              && (endpoint.isSlow || endpoint.isFailing || tryCountEjection());
    }
  }

  /** Returns whether the endpoint at {@code index} is to be avoided. */
  public boolean isEjected(int index) {
    EndpointState endpoint = endpoints[index];
    return endpoint.isFailing || endpoint.isSlow;
  }

  /** Returns the number of ejections so far. */
  public synchronized long getEjectionCount() {
    return ejectionCount;
  }

  /**
   * Returns whether one call is to be sent now to the ejected endpoint at {@code index}, to learn
   * if it has recovered.
   */
  public boolean tryStartTrial(int index) {
    EndpointState endpoint = endpoints[index];
    if (!endpoint.isFailing || endpoint.isSlow || clock.nanoTime() - endpoint.nextTrialNanos < 0) {
      return false;
    }
    synchronized (this) {
      endpoint.nextTrialNanos = clock.nanoTime() + TRIAL_INTERVAL_NANOS;
      endpoint.trialCount++;
    }
    return true;
  }

  private boolean tryCountEjection() {
    int ejectedCount = 0;
    for (int index = 0; index < endpoints.length; index++) {
      ejectedCount += isEjected(index) ? 1 : 0;
    }
    if (ejectedCount >= endpoints.length / 2) {
      return false;
    }
    ejectionCount++;
    return true;
  }
}
