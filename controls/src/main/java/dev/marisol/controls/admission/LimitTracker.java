package dev.marisol.controls.admission;

import java.util.List;

/**
 * Keeps a limit a little above the concurrency that the service can use. After each round of a few
 * latencies, it moves the limit toward
 *
 * <pre>1.5 × limit × baseline / cost + 1</pre>
 *
 * <p>For example, at a limit of 30, the 25 ms queries of a pool of 10 cost 75 ms each, which gives
 * 16. At a limit below 10 they cost the baseline, so the limit grows in each round.
 *
 * <p>The baseline can become wrong, so a round at half the limit measures it again: periodically,
 * and whenever the formula has lowered the limit sharply.
 */
final class LimitTracker {
  private static final double HEADROOM = 1.5;

  /**
   * A cost below this multiple of the baseline shows no queue. Two such rounds double the limit.
   */
  private static final double MAX_UNQUEUED_RATIO = 1.2;

  /** A cost below this share of the baseline shows that the baseline is too high. */
  private static final double MIN_COST_RATIO = 0.8;

  /** A fall of the limit to this share of its recent peak suggests that the service is slower. */
  private static final double SHARP_FALL_SHARE = 0.6;

  /** After a fall to this share of the limit, the requests that already run are not measured. */
  private static final double SETTLING_SHARE = 0.75;

  /** A measurement below this share of the baseline may still include a queue. */
  private static final double MIN_STABLE_RATIO = 0.85;

  /** Such a measurement is repeated at this share of its limit. */
  private static final double REPETITION_SHARE = 0.7;

  /** So does a fall of the useful concurrency to this share of its peak. */
  private static final double MIN_USEFUL_SHARE = 0.65;

  private static final int MIN_ROUND_SUCCESSES = 40;

  /** A slow service cannot wait for as many. */
  private static final int MIN_LONG_ROUND_SUCCESSES = 12;

  private static final long LONG_ROUND_NANOS = 250_000_000;
  private static final long MIN_ROUND_NANOS = 20_000_000;

  /**
   * A round lasts until its ended requests have this many times the active time of the running
   * ones. That is two latencies if latency is constant, and more the more it varies.
   */
  private static final int MIN_ROUND_TURNOVER = 4;

  /**
   * The time between two measurements of the baseline grows to this many times the length of one.
   */
  private static final int MAX_MEASUREMENT_PERIOD = 32;

  /** A shorter overload ends before a measurement could pay for the throughput that it costs. */
  private static final long FIRST_MEASUREMENT_NANOS = 1_000_000_000;

  private double limit;
  private double peakLimit;
  private boolean isMeasuring;

  private int measurementPeriod;
  private long nextMeasurementNanos;

  /** Whether the next round begins only once the running requests are within the limit. */
  private boolean isSettling = true;

  private long roundStartNanos;
  private int updateCount;
  private int saturatedUpdateCount;

  /** The total age of the running requests, as a mean over this round's updates. */
  private double meanRunningNanos;

  private boolean wasSaturated = true;

  /** The recent {@code limit × baseline / cost}. */
  private double usefulCount;

  /** Its highest value since the baseline last changed. */
  private double peakUsefulCount;

  /** Above this limit, a lower useful concurrency may be the effect of the limit itself. */
  private double usefulPeakLimit;

  private boolean hasSlowed;

  /** The last round's cost, as a multiple of the baseline. */
  private double lastCostRatio = MAX_UNQUEUED_RATIO;

  LimitTracker(double initialLimit, long nowNanos) {
    limit = initialLimit;
    peakLimit = initialLimit;
    nextMeasurementNanos = nowNanos + FIRST_MEASUREMENT_NANOS;
  }

  int getLimit() {
    return (int) Math.max(1, Math.round(limit));
  }

  /**
   * Halves the limit, to no less than {@code minLimit}, for one round, which measures the baseline.
   */
  void beginMeasurement(int minLimit) {
    isMeasuring = true;
    limit = Math.max(Math.min(limit, minLimit), Math.floor(limit / 2));
  }

  /** Returns whether requests met the limit in over a third of the last round. */
  boolean isSaturated() {
    return wasSaturated;
  }

  /** Returns whether the last round met the limit, and its requests queued inside the service. */
  boolean hasInternalQueue() {
    return wasSaturated && lastCostRatio > MAX_UNQUEUED_RATIO;
  }

  /** Returns whether the last round showed that the service itself has become slower. */
  boolean hasSlowed() {
    return hasSlowed;
  }

  /**
   * Ends the round if it is complete.
   *
   * @param routes the routes that share the limit
   * @param isDraining whether more requests run than the limit allows
   * @param isSaturated whether a request has met the limit since the last call
   * @param mayLower whether an overload is proven
   */
  void updateLimit(
      List<RouteLoad> routes,
      boolean isDraining,
      boolean isSaturated,
      boolean mayLower,
      long nowNanos) {
    if (isSettling) {
      startRound(routes, nowNanos);
      routes.forEach(route -> route.firstRoundSequence = route.startCount);
      isSettling = isDraining;
      return;
    }
    updateCount++;
    saturatedUpdateCount += isSaturated ? 1 : 0;
    double costRatio = measureCostRatio(routes, nowNanos - roundStartNanos);
    if (Double.isNaN(costRatio)) {
      return;
    }
    wasSaturated = 3 * saturatedUpdateCount > updateCount;
    // The mean of two rounds is less noisy than one.
    double roundCount = limit / Math.max(1, costRatio);
    usefulCount = peakUsefulCount == 0 ? roundCount : (usefulCount + roundCount) / 2;
    hasSlowed =
        isMeasuring
            ? costRatio > HEADROOM
            : wasSaturated
                && limit <= usefulPeakLimit
                && usefulCount < MIN_USEFUL_SHARE * peakUsefulCount;
    usefulPeakLimit = usefulCount >= peakUsefulCount ? MAX_UNQUEUED_RATIO * limit : usefulPeakLimit;
    peakUsefulCount =
        isMeasuring || !wasSaturated || costRatio < MIN_COST_RATIO
            ? 0
            : Math.max(peakUsefulCount, usefulCount);
    double previousLimit = limit;
    if (isMeasuring) {
      endMeasurement(routes, costRatio, nowNanos);
    } else {
      if (costRatio < MIN_COST_RATIO) {
        routes.forEach(route -> lowerBaseline(route, costRatio));
      }
      if (wasSaturated) {
        adjustLimit(costRatio, mayLower, nowNanos);
      }
    }
    lastCostRatio = costRatio;
    isSettling = isMeasuring || limit < SETTLING_SHARE * previousLimit;
    startRound(routes, nowNanos);
  }

  /** Returns the round's cost as a multiple of the baseline, or NaN if the round must continue. */
  private double measureCostRatio(List<RouteLoad> routes, long roundNanos) {
    double endedNanos = 0;
    double usefulNanos = 0;
    double runningNanos = 0;
    double longestNanos = MIN_ROUND_NANOS;
    int successCount = 0;
    for (RouteLoad route : routes) {
      endedNanos += route.round.activeNanos;
      usefulNanos += route.round.successCount * route.baselineNanos;
      runningNanos += route.totalAgeNanos;
      successCount += route.round.successCount;
      if (route.countedCount > 0) {
        longestNanos =
            Math.max(longestNanos, Math.max(route.baselineNanos, 2 * route.getMeanAgeNanos()));
      }
    }
    meanRunningNanos += (runningNanos - meanRunningNanos) / updateCount;
    int lengthFactor = isMeasuring ? 2 : 1;
    int minSuccessCount =
        roundNanos < LONG_ROUND_NANOS ? MIN_ROUND_SUCCESSES : MIN_LONG_ROUND_SUCCESSES;
    if (successCount < lengthFactor * minSuccessCount || roundNanos < lengthFactor * longestNanos) {
      return Double.NaN;
    }
    if (endedNanos
        >= lengthFactor * MIN_ROUND_TURNOVER * Math.max(runningNanos, meanRunningNanos)) {
      return endedNanos / usefulNanos;
    }
    // A round ends early if there is no queue even when every slot counts as busy throughout.
    double maxCostRatio = limit * roundNanos / usefulNanos;
    return !isMeasuring && maxCostRatio < MAX_UNQUEUED_RATIO && endedNanos >= runningNanos
        ? maxCostRatio
        : Double.NaN;
  }

  private static void lowerBaseline(RouteLoad route, double costRatio) {
    if (route.round.successCount > 0) {
      double costNanos = Math.max(route.round.getCostNanos(), costRatio * route.baselineNanos);
      route.setBaseline(Math.min(route.baselineNanos, costNanos / MIN_COST_RATIO));
    }
  }

  private void adjustLimit(double costRatio, boolean mayLower, long nowNanos) {
    boolean mayDouble = Math.max(costRatio, lastCostRatio) < MAX_UNQUEUED_RATIO;
    double target = (mayDouble ? 2 : HEADROOM) * limit / Math.max(1, costRatio) + 1;
    if (target > limit) {
      limit = Math.min(2 * limit, target);
    } else if (mayLower) {
      // Going only halfway, on a logarithmic scale, damps the noise of one round.
      limit = Math.max(limit / 4, Math.min(2 * target, Math.sqrt(limit * target)));
    }
    boolean hasStoppedGrowing =
        target < MAX_UNQUEUED_RATIO * limit && limit <= MAX_UNQUEUED_RATIO * peakLimit;
    peakLimit = Math.max(peakLimit, limit);
    boolean hasFallen = limit < SHARP_FALL_SHARE * peakLimit;
    if (!mayLower || !hasStoppedGrowing) {
      return;
    }
    if (hasFallen) {
      isMeasuring = true;
    } else if (nowNanos - nextMeasurementNanos >= 0) {
      beginMeasurement(1);
    }
  }

  private void endMeasurement(List<RouteLoad> routes, double costRatio, long nowNanos) {
    for (RouteLoad route : routes) {
      // The change of all routes counts as one more sample, for a route that had few or none.
      RouteLoad.Totals round = route.round;
      if (route.baselineNanos > 0) {
        route.setBaseline(
            (round.activeNanos + costRatio * route.baselineNanos) / (round.successCount + 1));
      }
    }
    boolean isStable = costRatio >= MIN_STABLE_RATIO && costRatio <= HEADROOM;
    isMeasuring = costRatio < MIN_STABLE_RATIO && limit >= 2;
    limit = isMeasuring ? Math.floor(REPETITION_SHARE * limit) : HEADROOM * limit + 1;
    peakLimit = limit;
    measurementPeriod =
        isStable
            ? Math.min(MAX_MEASUREMENT_PERIOD, measurementPeriod + MAX_MEASUREMENT_PERIOD / 2)
            : 0;
    nextMeasurementNanos = nowNanos + measurementPeriod * (nowNanos - roundStartNanos);
  }

  private void startRound(List<RouteLoad> routes, long nowNanos) {
    routes.forEach(route -> route.round.clear());
    roundStartNanos = nowNanos;
    updateCount = 0;
    saturatedUpdateCount = 0;
  }
}
