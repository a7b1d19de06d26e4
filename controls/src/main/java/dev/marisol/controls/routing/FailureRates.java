package dev.marisol.controls.routing;

import java.util.Arrays;

/** The failure rate of each endpoint of a group, over about its last 32 calls. Thread-safe. */
public final class FailureRates {
  private static final double SMOOTHING_FACTOR = 1.0 / 32;
  private static final double NEGLIGIBLE_RATE = 0.001;

  private final double[] rates;
  private final boolean[] hasJustFailed;
  private final double minExcessRate;

  /** Lets successes skip the lock while nothing fails. */
  private volatile boolean hasFailures;

  /**
   * Creates the rates of the endpoints with indexes in {@code [0, endpointCount)}.
   *
   * @param minExcessRate by how much an outlier's rate exceeds twice the median
   */
  public FailureRates(int endpointCount, double minExcessRate) {
    this.rates = new double[endpointCount];
    this.hasJustFailed = new boolean[endpointCount];
    this.minExcessRate = minExcessRate;
  }

  /** Notes a call that the endpoint at {@code index} answered. */
  public void recordSuccess(int index) {
    if (hasFailures) {
      decayRate(index);
    }
  }

  /**
   * Notes a call that the endpoint at {@code index} failed, and returns whether it is an outlier.
   */
  public synchronized boolean recordFailure(int index) {
    if (!hasFailures) {
      hasFailures = true;
      Arrays.fill(hasJustFailed, true);
    }
    rates[index] += SMOOTHING_FACTOR * (1 - rates[index]);
    int muchLowerCount = 0;
    hasJustFailed[index] = true;
    // When all begin to fail, the rates lag, and that of the busiest endpoint rises first.
    for (int other = 0; other < rates.length; other++) {
      muchLowerCount +=
          !hasJustFailed[other] && rates[index] > minExcessRate + 2 * rates[other] ? 1 : 0;
    }
    return 2 * muchLowerCount >= rates.length;
  }

  synchronized void clearRate(int index) {
    rates[index] = 0;
    hasFailures = Arrays.stream(rates).anyMatch(rate -> rate > 0);
  }

  private synchronized void decayRate(int index) {
    hasJustFailed[index] = false;
    rates[index] *= 1 - SMOOTHING_FACTOR;
    if (rates[index] > 0 && rates[index] < NEGLIGIBLE_RATE) {
      clearRate(index);
    }
  }
}
