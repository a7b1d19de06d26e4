package dev.marisol.controls.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import java.time.Duration;
import java.util.Arrays;

/**
 * Ejects the endpoints of a group that do much worse than their siblings, after Envoy's outlier
 * detection. What afflicts all endpoints alike ejects none, and at most half are ejected at a time.
 * Thread-safe.
 *
 * <ul>
 *   <li>Failures: an endpoint is ejected once its failure rate, over about 32 calls, exceeds twice
 *       the group's median plus 0.2. The ejection lasts 1 s, and doubles up to 8 s while it recurs.
 *   <li>Latency: an endpoint is ejected while its latency exceeds both {@code minOutlierLatency}
 *       and twice the group's median.
 * </ul>
 */
public final class OutlierDetector {
  private static final double SMOOTHING_FACTOR = 1.0 / 32;
  private static final double MIN_EXCESS_FAILURE_RATE = 0.2;
  private static final double NEGLIGIBLE_FAILURE_RATE = 0.001;
  private static final long MIN_EJECTION_NANOS = SECONDS.toNanos(1);
  private static final long MAX_EJECTION_NANOS = SECONDS.toNanos(8);
  private static final long UNMEASURED = -1;

  private static final class EndpointState {
    volatile double failureRate;
    volatile boolean isFailing;
    volatile boolean isSlow;
    long latencyNanos = UNMEASURED;
    long ejectionNanos;
    long ejectionEndNanos;
  }

  private final EndpointState[] endpoints;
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
    this.clock = clock;
  }

  /** Notes a call that the endpoint at {@code index} answered. */
  public void recordSuccess(int index) {
    EndpointState endpoint = endpoints[index];
    if (endpoint.failureRate == 0) {
      return;
    }
    synchronized (this) {
      double failureRate = endpoint.failureRate * (1 - SMOOTHING_FACTOR);
      endpoint.failureRate = failureRate < NEGLIGIBLE_FAILURE_RATE ? 0 : failureRate;
    }
  }

  /** Notes a call that the endpoint at {@code index} failed. */
  public synchronized void recordFailure(int index) {
    if (isEjected(index)) {
      return;
    }
    EndpointState endpoint = endpoints[index];
    double failureRate = endpoint.failureRate + SMOOTHING_FACTOR * (1 - endpoint.failureRate);
    endpoint.failureRate = failureRate;
    if (failureRate > MIN_EXCESS_FAILURE_RATE
        && failureRate > MIN_EXCESS_FAILURE_RATE + 2 * getMedianFailureRate()
        && tryCountEjection()) {
      long nowNanos = clock.nanoTime();
      boolean isRecurring =
          endpoint.ejectionNanos > 0 && nowNanos - endpoint.ejectionEndNanos < MAX_EJECTION_NANOS;
      endpoint.ejectionNanos =
          isRecurring
              ? Math.min(2 * endpoint.ejectionNanos, MAX_EJECTION_NANOS)
              : MIN_EJECTION_NANOS;
      endpoint.ejectionEndNanos = nowNanos + endpoint.ejectionNanos;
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
      return;
    }
    long[] latencies =
        Arrays.stream(endpoints)
            .mapToLong(endpoint -> endpoint.latencyNanos)
            .filter(latency -> latency != UNMEASURED)
            .sorted()
            .toArray();
    long limitNanos = Math.max(minOutlierLatencyNanos, 2 * latencies[(latencies.length - 1) / 2]);
    for (EndpointState endpoint : endpoints) {
      boolean wasSlow = endpoint.isSlow;
      endpoint.isSlow =
          endpoint.latencyNanos > limitNanos
              && (wasSlow || endpoint.isFailing || tryCountEjection());
    }
  }

  /** Returns whether the endpoint at {@code index} is to be avoided. */
  public boolean isEjected(int index) {
    EndpointState endpoint = endpoints[index];
    return (endpoint.isFailing && !tryEndEjection(endpoint)) || endpoint.isSlow;
  }

  /** Returns the number of ejections so far. */
  public synchronized long getEjectionCount() {
    return ejectionCount;
  }

  private synchronized boolean tryEndEjection(EndpointState endpoint) {
    if (clock.nanoTime() - endpoint.ejectionEndNanos < 0) {
      return false;
    }
    endpoint.isFailing = false;
    endpoint.failureRate = 0;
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

  private double getMedianFailureRate() {
    return Arrays.stream(endpoints)
        .mapToDouble(endpoint -> endpoint.failureRate)
        .sorted()
        .toArray()[(endpoints.length - 1) / 2];
  }
}
