package dev.marisol.controls.admission;

import java.util.List;

/**
 * Keeps a limit a little above the concurrency that the service can use. After each round of a few
 * latencies, it moves the limit toward
 *
 * <pre>1.5 × limit × baseline / cost + 0.5</pre>
 *
 * <p>For example, at a limit of 30, the 25 ms queries of a pool of 10 cost 75 ms each, which gives
 * 15.5. At a limit below 10 they cost the baseline, so the limit grows in each round.
 *
 * <p>The baseline can become wrong, so it is measured again periodically, and whenever the limit
 * has fallen far: the limit is lowered until the cost no longer falls with it. That cost is the
 * baseline.
 */
final class LimitTracker {
  private static final double MAX_HEADROOM = 1.5;

  /** The headroom falls to this if the latency would exceed {@link #MAX_TIMEOUT_SHARE}. */
  private static final double MIN_HEADROOM = 1.06;

  private static final double MAX_TIMEOUT_SHARE = 0.6;

  /** Costs that differ by less than this ratio count as equal. */
  private static final double TOLERANCE = 1.25;

  /** Each round of a measurement lowers the limit to this share. */
  private static final double MEASUREMENT_SHARE = 0.6;

  /** The rounds between two measurements. The first one comes after a quarter of them. */
  private static final int MEASUREMENT_PERIOD = 32;

  /** The cost of a cheap route changes far more than the limit does, so it has less effect. */
  private static final double CHEAP_ROUTE_GAIN = 0.25;

  /** A round lasts until its cost has this relative standard error, or it has many requests. */
  private static final double MAX_ERROR = 0.12;

  private static final int MIN_ROUND_COUNT = 12;
  private static final int MAX_ROUND_COUNT = 256;
  private static final long MIN_ROUND_NANOS = 50_000_000;
  private static final long MAX_ROUND_NANOS = 2_000_000_000;

  /** A service that ends requests more often can afford a measurement of twice the length. */
  private static final long FAST_INTERVAL_NANOS = 10_000_000;

  /**
   * A round also lasts until its ended requests have this many times the active time of the running
   * ones. That is two latencies if latency is constant, and more the more it varies.
   */
  private static final int MIN_ROUND_TURNOVER = 3;

  private final ConcurrencyLimit bounds;
  private double limit;
  private boolean isMeasuring;

  /** Whether the last measurement did not raise the baseline, which may then include a queue. */
  private boolean isBaselineVerified;

  private int roundsToMeasurement = MEASUREMENT_PERIOD / 4;

  /** The highest recent limit, and its cost as a multiple of the baseline. */
  private double peakLimit;

  private double peakCostRatio;

  /** Whether the next round begins only once the running requests are within the limit. */
  private boolean isSettling = true;

  private long roundStartNanos;
  private int updateCount;
  private int saturatedUpdateCount;

  /** The total age of the running requests, as a mean over this round's updates. */
  private double meanRunningNanos;

  private boolean wasSaturated = true;

  /** Whether the last round showed no queue. After two such rounds the limit grows faster. */
  private boolean wasUnqueued;

  private boolean hasSeenQueue;
  private boolean isRoundDiscarded;

  LimitTracker(double limit, ConcurrencyLimit bounds, double peakLimit, double peakCostRatio) {
    this.bounds = bounds;
    this.limit = limit;
    this.peakLimit = peakLimit;
    this.peakCostRatio = peakCostRatio;
  }

  /** Takes the cost of the next round for the baseline. */
  void measureBaselines() {
    isMeasuring = true;
    peakLimit = 0;
  }

  /** Ignores the last and the next round, since the limit now applies to another set of routes. */
  void discardRounds() {
    peakCostRatio = Double.POSITIVE_INFINITY;
    isRoundDiscarded = true;
  }

  /** Rounds down by up to 0.75, since a slow service is late with one request too many. */
  int getLimit() {
    return (int) (limit + 0.25);
  }

  /** Returns whether a round at the limit has had a queue inside the service. */
  boolean hasSeenQueue() {
    return hasSeenQueue;
  }

  /** Returns whether requests met the limit in over a third of the last round. */
  boolean isSaturated() {
    return wasSaturated;
  }

  /**
   * Ends the round if it is complete, and returns whether it was.
   *
   * @param routes the routes that share the limit
   * @param runningCount the requests that occupy a slot
   * @param isSaturated whether a request has met the limit since the last call
   */
  boolean updateLimit(
      List<RouteLoad> routes, int runningCount, boolean isSaturated, long nowNanos) {
    if (isSettling) {
      startRound(routes, nowNanos);
      routes.forEach(route -> route.firstRoundSequence = route.startCount);
      isSettling = runningCount > getLimit();
      return false;
    }
    updateCount++;
    saturatedUpdateCount += isSaturated ? 1 : 0;
    if (!isRoundComplete(routes, nowNanos - roundStartNanos)) {
      return false;
    }
    wasSaturated = 3 * saturatedUpdateCount > updateCount;
    routes.forEach(route -> route.boundInitialBaseline(route.round));
    double previousLimit = limit;
    double costRatio = computeCostRatio(routes, /* includesCheapRoutes= */ false);
    double headroom = computeHeadroom(routes);
    boolean hasFallen =
        limit <= MEASUREMENT_SHARE * peakLimit
            && computeCostRatio(routes, /* includesCheapRoutes= */ true) > TOLERANCE * headroom;
    if (isRoundDiscarded) {
      isRoundDiscarded = false;
    } else if (wasSaturated && isMostlyPaused(routes)) {
      limit = MAX_HEADROOM * limit + 1;
      peakLimit = 0;
      isMeasuring = false;
    } else if (wasSaturated && (isMeasuring || hasFallen)) {
      hasSeenQueue = true;
      continueMeasurement(routes, costRatio);
    } else if (wasSaturated) {
      adjustLimit(routes, costRatio, headroom);
    }
    limit = Math.max(bounds.min(), Math.min(bounds.max(), limit));
    isSettling = isMeasuring || TOLERANCE * limit < previousLimit;
    startRound(routes, nowNanos);
    return true;
  }

  /**
   * Returns whether short pauses make up most of the round's cost, which then shows no queue in the
   * service. A proxy's own lag is such a pause, and grows with the concurrency as a queue does.
   */
  private static boolean isMostlyPaused(List<RouteLoad> routes) {
    double excessNanos = 0;
    for (RouteLoad route : routes) {
      excessNanos += 2 * route.round.ignoredPauseNanos - route.round.activeNanos;
    }
    return excessNanos > 0;
  }

  private void adjustLimit(List<RouteLoad> routes, double costRatio, double headroom) {
    if (limit >= peakLimit || costRatio < headroom) {
      peakLimit = limit;
      peakCostRatio = costRatio;
    }
    boolean isUnqueued = costRatio * costRatio < headroom;
    double factor = headroom / Math.max(1, costRatio);
    double target =
        limit * (isUnqueued && wasUnqueued ? Math.min(2, factor * factor) : factor) + headroom - 1;
    wasUnqueued = isUnqueued;
    hasSeenQueue |= !isUnqueued;
    if (routes.stream().anyMatch(route -> route.isCheap && route.round.count > 0)) {
      double allRatio = Math.max(1, computeCostRatio(routes, /* includesCheapRoutes= */ true));
      target =
          Math.min(
              target,
              limit * StrictMath.pow(headroom / allRatio, CHEAP_ROUTE_GAIN) + CHEAP_ROUTE_GAIN);
    }
    lowerBaselines(routes, costRatio);
    if (target < MEASUREMENT_SHARE * limit
        || (--roundsToMeasurement <= 0 && target < TOLERANCE * limit)) {
      lowerForMeasurement(computeCostRatio(routes, /* includesCheapRoutes= */ false));
    } else {
      // Going only halfway, on a logarithmic scale, damps the noise of one round.
      limit = isUnqueued ? target : Math.sqrt(limit * target);
    }
  }

  /** The cost is an upper bound of the baseline, apart from its sampling error. */
  private void lowerBaselines(List<RouteLoad> routes, double costRatio) {
    for (RouteLoad route : routes) {
      Totals round = route.round;
      double maxCostNanos =
          round.getCostNanos() + 3 * Math.sqrt(round.squareSum) / Math.max(1, round.count);
      if (round.count >= MIN_ROUND_COUNT / 2 && 2 * maxCostNanos < route.baselineNanos) {
        route.setBaseline(maxCostNanos);
      } else if (TOLERANCE * costRatio < 1 && round.count > 0) {
        double costNanos = Math.max(round.getCostNanos(), costRatio * route.baselineNanos);
        route.setBaseline(Math.min(route.baselineNanos, TOLERANCE * costNanos));
        roundsToMeasurement = 0;
      }
    }
  }

  private void lowerForMeasurement(double costRatio) {
    isMeasuring = true;
    peakLimit = limit;
    peakCostRatio = costRatio;
    limit = Math.floor(MEASUREMENT_SHARE * limit + 0.25);
  }

  private void continueMeasurement(List<RouteLoad> routes, double costRatio) {
    // By Little's law, the concurrency that the throughput at the higher limit needs at this cost.
    double usefulCount = peakLimit * Math.min(1, costRatio / peakCostRatio);
    boolean agreesWithBaseline = costRatio < TOLERANCE && TOLERANCE * costRatio > 1;
    // In a queue the cost falls as the limit does. A higher baseline needs clearer evidence of
    // none.
    double minFallRatio = StrictMath.pow(limit / peakLimit, costRatio > TOLERANCE ? 0.3 : 0.55);
    boolean mayHaveQueue = costRatio < minFallRatio * peakCostRatio && getLimit() > bounds.min();
    boolean isVerified = isBaselineVerified || routes.stream().allMatch(route -> route.isSteady);
    if (!(agreesWithBaseline && isVerified) && peakLimit > 0 && mayHaveQueue) {
      lowerForMeasurement(costRatio);
      return;
    }
    for (RouteLoad route : routes) {
      // The change of all routes counts as further samples, for a route that had few or noisy ones.
      Totals round = route.round;
      double weight =
          round.count < 2
              ? 2
              : Math.min(2, round.getTypicalNanos() / Math.max(1, round.getMeanNanos()) - 0.9);
      double costNanos =
          (round.activeNanos + weight * costRatio * route.baselineNanos)
              / (round.successCount + weight);
      if (route.baselineNanos > 0 && (round.count > 0 || !route.hasInitialBaseline())) {
        route.setBaseline(
            agreesWithBaseline && !route.isCheap
                ? (costNanos + route.baselineNanos) / 2
                : costNanos);
      }
    }
    limit = computeHeadroom(routes) * (Math.max(limit, usefulCount) + 1) - 1;
    peakLimit = 0;
    isMeasuring = false;
    isBaselineVerified = costRatio < TOLERANCE;
    roundsToMeasurement = isBaselineVerified ? MEASUREMENT_PERIOD : MEASUREMENT_PERIOD / 2;
  }

  /** Returns the round's cost as a multiple of the baseline. */
  private static double computeCostRatio(List<RouteLoad> routes, boolean includesCheapRoutes) {
    double activeNanos = 0;
    double usefulNanos = 0;
    for (RouteLoad route : routes) {
      if ((includesCheapRoutes || !route.isCheap) && route.round.count > 0) {
        activeNanos += route.round.activeNanos;
        usefulNanos +=
            Math.max(0.25 * route.round.count, route.round.successCount) * route.baselineNanos;
      }
    }
    return usefulNanos == 0 ? 1 : activeNanos / usefulNanos;
  }

  private static double computeHeadroom(List<RouteLoad> routes) {
    double timeoutNanos = 0;
    double baselineNanos = 1;
    for (RouteLoad route : routes) {
      timeoutNanos += (double) route.round.count * route.timeoutNanos;
      baselineNanos += route.round.count * route.baselineNanos;
    }
    return Math.max(
        MIN_HEADROOM, Math.min(MAX_HEADROOM, MAX_TIMEOUT_SHARE * timeoutNanos / baselineNanos));
  }

  private boolean isRoundComplete(List<RouteLoad> routes, long roundNanos) {
    double endedNanos = 0;
    double variance = 0;
    double squareSum = 0;
    double runningNanos = 0;
    int count = 0;
    for (RouteLoad route : routes) {
      Totals round = route.round;
      endedNanos += round.activeNanos;
      variance +=
          round.squareSum - (round.count > 1 ? round.activeNanos * round.getMeanNanos() : 0);
      squareSum += round.squareSum;
      runningNanos += route.totalAgeNanos;
      count += route.isCheap ? 0 : round.count;
      // A route whose requests have outlasted the round would be missing from its cost.
      if (!route.isCheap
          && route.countedCount > 0
          && roundNanos < Math.min(2 * route.baselineNanos, MAX_ROUND_NANOS)) {
        return false;
      }
    }
    meanRunningNanos += (runningNanos - meanRunningNanos) / updateCount;
    int lengthFactor = isMeasuring && count * FAST_INTERVAL_NANOS > roundNanos ? 2 : 1;
    return roundNanos >= MIN_ROUND_NANOS
        && count >= MIN_ROUND_COUNT
        && (roundNanos > MAX_ROUND_NANOS
            || count >= lengthFactor * MAX_ROUND_COUNT
            || (lengthFactor * variance < MAX_ERROR * MAX_ERROR * endedNanos * endedNanos
                && endedNanos * endedNanos > MIN_ROUND_COUNT / 2.0 * squareSum))
        && endedNanos >= MIN_ROUND_TURNOVER * Math.max(runningNanos, meanRunningNanos);
  }

  private void startRound(List<RouteLoad> routes, long nowNanos) {
    routes.forEach(route -> route.round.clear());
    roundStartNanos = nowNanos;
    updateCount = 0;
    saturatedUpdateCount = 0;
  }
}
