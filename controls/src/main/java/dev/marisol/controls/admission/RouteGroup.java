package dev.marisol.controls.admission;

import dev.marisol.controls.admission.LimitEstimator.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The routes that wait in one queue inside the service, and their shared limit. It begins with a
 * {@link LimitTrial}, continues with a {@link LimitTracker} if that finds an overload, and ends
 * when requests no longer meet the limit. The gate's lock guards it.
 */
final class RouteGroup {
  /** A route whose latency differs from the delay by more than this factor has another queue. */
  private static final int UNRELATED_RATIO = 4;

  /** The slots of a slower route do not drain within a trial. */
  private static final long SLOW_ROUTE_NANOS = 250_000_000;

  /** A route that is this many times faster than the others delays them little. */
  static final int CHEAP_RATIO = 10;

  /**
   * An overload ends once no request has met the limit for this long, or a quarter of its length.
   */
  private static final long OVERLOAD_END_NANOS = 500_000_000;

  /** The baseline of a route with fewer requests may include a queue. */
  private static final int MIN_TYPICAL_COUNT = 16;

  private static final long RESUMPTION_NANOS = 2_000_000_000;

  final List<RouteLoad> routes = new ArrayList<>();
  private final ConcurrencyLimit bounds;
  private @Nullable LimitTrial trial;
  private LimitTracker tracker;

  /** The requests that occupy a slot, and those of cheap routes. */
  private int count;

  private int cheapCount;

  /** The mean age of the delayed requests: in a trial the highest so far. */
  private double delayNanos;

  /** That age when the trial began. */
  private double initialDelayNanos;

  /** Whether a request has met the limit since the last update. */
  private boolean isSaturated;

  /** Whether the group had no trial, or one in which the service also did not keep up. */
  private boolean isTrialSufficient = true;

  /** Whether some route usually met its timeout when the trial began. After a start, none has. */
  private boolean hadTimelyRoute;

  private boolean isResumed;
  private long saturationNanos;
  private long overloadStartNanos;

  /** Creates a group without routes, whose {@code limit} is enforced. */
  RouteGroup(ConcurrencyLimit bounds, int limit, long nowNanos) {
    this.bounds = bounds;
    this.tracker = new LimitTracker(limit, bounds, 0, 1);
    this.saturationNanos = nowNanos;
    this.overloadStartNanos = nowNanos;
  }

  /** Returns the group in which routes resume after their breakers have closed. */
  static RouteGroup createResumed(ConcurrencyLimit bounds, int limit, long nowNanos) {
    RouteGroup group = new RouteGroup(bounds, limit, nowNanos);
    group.tracker.measureBaselines();
    group.isResumed = true;
    return group;
  }

  /**
   * Returns whether its routes have just recovered, so that one which recovers now shares their
   * cause.
   */
  boolean hasJustResumed(long nowNanos) {
    return isResumed && trial == null && nowNanos - overloadStartNanos < RESUMPTION_NANOS;
  }

  int getLimit() {
    return Math.max(bounds.min(), trial == null ? tracker.getLimit() : trial.getLimit());
  }

  int getCount() {
    return count;
  }

  @Nullable LimitTrial getTrial() {
    return trial;
  }

  /** Returns whether requests over the limit may be shed. */
  boolean isProven() {
    return getDecision() == Decision.QUEUE;
  }

  /** A service that became faster during the trial passes it too, but shows no queue afterwards. */
  private Decision getDecision() {
    return trial != null
        ? trial.getDecision()
        : isTrialSufficient || tracker.hasSeenQueue() ? Decision.QUEUE : Decision.HOLD;
  }

  Decision decideStart(RouteLoad route) {
    if (route.isCheap ? cheapCount < CHEAP_RATIO * getLimit() : count < getLimit()) {
      return Decision.START;
    }
    isSaturated = true;
    return getDecision();
  }

  void recordStart(Sample sample) {
    if (trial != null) {
      trial.recordStart(sample, count);
    }
  }

  void addCount(RouteLoad route, int change) {
    if (route.isCheap) {
      cheapCount += change;
    } else {
      count += change;
    }
  }

  /** Adds {@code route}, which must be in no other group, or removes it. */
  void setMember(RouteLoad route, boolean isMember) {
    if (isMember != (route.group == this)) {
      addCount(route, isMember ? route.countedCount : -route.countedCount);
      route.group = isMember ? this : null;
      route.isCheap = false;
      route.round.clear();
      if (isMember) {
        routes.add(route);
      } else {
        routes.remove(route);
      }
    }
  }

  /** Halves the concurrency. {@code samples} holds the gate's recent requests, in start order. */
  void beginTrial(List<Sample> samples, long nowNanos) {
    markCheapRoutes();
    initialDelayNanos = delayNanos;
    hadTimelyRoute = routes.stream().anyMatch(route -> route.breaker.isUsuallyTimely());
    // A route that is not delayed itself keeps the slots that its throughput needs.
    double usefulCount = sumCostlyRoutes(route -> route.usefulConcurrency);
    int limit = Math.max(count / 2, (int) Math.min(0.7 * count, usefulCount));
    List<Sample> recent =
        samples.stream()
            .filter(sample -> sample.route.group == this && !sample.isHung)
            .dropWhile(sample -> !sample.isCounted)
            .toList();
    trial = new LimitTrial(Math.max(1, limit), count, recent, nowNanos);
  }

  /**
   * Adds the routes of {@code candidates} that may wait in the same queue. During a trial, which
   * begins with every such route, it also removes those that turn out to be far faster or slower.
   */
  void selectRoutes(List<RouteLoad> candidates, boolean isInTrial, long nowNanos) {
    double totalAgeNanos = 0;
    int delayedCount = 0;
    for (RouteLoad route : candidates) {
      boolean isDelayed = route.getExcessCount() > 0 || route.getKnownLimitShare() > 1;
      if (isInTrial ? isAvailable(route) && isDelayed : route.group == this) {
        totalAgeNanos += route.totalAgeNanos;
        delayedCount += route.countedCount;
      }
    }
    delayNanos = Math.max(isInTrial ? delayNanos : 0, totalAgeNanos / Math.max(1, delayedCount));
    for (RouteLoad route : candidates) {
      // The stall of another route says nothing about a route that may be one of long polls.
      if (trial != null
          && trial.hasStalled()
          && hadTimelyRoute
          && !route.breaker.isUsuallyTimely()) {
        setMember(route, false);
        continue;
      }
      if (!isAvailable(route)) {
        continue;
      }
      double ageNanos = route.getMeanAgeNanos();
      double slowNanos = Math.max(SLOW_ROUTE_NANOS, UNRELATED_RATIO * delayNanos);
      if (isInTrial) {
        route.peakAgeNanos = Math.max(trial == null ? 0 : route.peakAgeNanos, ageNanos);
        boolean isFaster =
            UNRELATED_RATIO * Math.max(route.peakAgeNanos, route.baselineNanos) <= delayNanos
                && trial != null
                && (route.group == null
                    || (trial.isDraining()
                        && 2 * route.peakAgeNanos < route.timeoutNanos
                        && route.successStartNanos - trial.startNanos > -initialDelayNanos / 2));
        boolean isSlower =
            !route.isBackground
                && route.getKnownLimitShare() <= 1
                && Math.max(route.baselineNanos, ageNanos) > slowNanos;
        setMember(route, !isFaster && !isSlower);
      } else if (route.getExcessCount() > 0
          && UNRELATED_RATIO * ageNanos > delayNanos
          && ageNanos < slowNanos) {
        setMember(route, true);
      } else if (route.isBackground
          && route.hasInitialBaseline()
          && UNRELATED_RATIO * route.baselineNanos > delayNanos) {
        // It began after the trial, so its baseline includes the queue, and it never looks delayed.
        setMember(route, true);
      }
    }
  }

  /** Returns the sum of {@code getter} over the routes that are not cheap. */
  double sumCostlyRoutes(ToDoubleFunction<RouteLoad> getter) {
    return routes.stream().filter(route -> !route.isCheap).mapToDouble(getter).sum();
  }

  private boolean isAvailable(RouteLoad route) {
    return (route.group == null || route.group == this) && !route.breaker.isOpen();
  }

  /** Advances the trial or the tracker, and returns whether the limit is still needed. */
  boolean updateLimit(long nowNanos) {
    boolean wasSaturated = isSaturated || count >= getLimit();
    isSaturated = false;
    if (trial == null) {
      if (tracker.updateLimit(routes, count, wasSaturated, nowNanos)) {
        markCheapRoutes();
      }
      saturationNanos = wasSaturated && tracker.isSaturated() ? nowNanos : saturationNanos;
      long endNanos = Math.min(OVERLOAD_END_NANOS, (saturationNanos - overloadStartNanos) / 4);
      return nowNanos - saturationNanos <= endNanos + 4 * delayNanos;
    }
    LimitTrial.Verdict verdict = trial.findVerdict(this, nowNanos);
    switch (verdict) {
      case UNDECIDED -> {}
      case OVERLOADED, INCONCLUSIVE -> {
        trial.listUnaffectedRoutes(this).forEach(route -> setMember(route, false));
        isTrialSufficient =
            verdict == LimitTrial.Verdict.OVERLOADED && trial.getDecision() != Decision.DELAY;
        tracker = trial.createTracker(this, bounds);
        trial = null;
        saturationNanos = nowNanos;
        overloadStartNanos = nowNanos;
        markCheapRoutes();
      }
      case HEALTHY -> {
        trial.adoptBaselines(this);
        return false;
      }
    }
    return true;
  }

  /** A cheap route is far faster than the others, and uses less than half of the capacity. */
  private void markCheapRoutes() {
    double usefulCount = 0;
    double totalNanos = 0;
    for (RouteLoad route : routes) {
      double weight = route.startCount < MIN_TYPICAL_COUNT ? 0 : route.meanUsefulConcurrency;
      usefulCount += weight;
      totalNanos += weight * route.baselineNanos;
    }
    double cheapNanos = totalNanos / usefulCount / CHEAP_RATIO;
    // The bounds for a route that is already cheap are wider, so that it does not alternate.
    Predicate<RouteLoad> isFast =
        route ->
            Math.max(route.baselineNanos, route.missBaselineNanos / 2)
                < (route.isCheap ? 3 : 1) * cheapNanos;
    double cheapShare =
        routes.stream().filter(isFast).mapToDouble(route -> route.meanUsefulConcurrency).sum()
            / usefulCount;
    for (RouteLoad route : routes) {
      addCount(route, -route.countedCount);
      boolean wasCheap = route.isCheap;
      route.isCheap =
          !route.isBackground
              && route.baselineNanos > 0
              && isFast.test(route)
              && cheapShare < (wasCheap ? 0.7 : 0.45);
      addCount(route, route.countedCount);
      if (route.isCheap != wasCheap) {
        tracker.discardRounds();
      }
    }
  }

  /** Removes the limit. If it was proven, the routes remember it. */
  void dissolve() {
    for (RouteLoad route : List.copyOf(routes)) {
      route.knownLimit = trial == null && !route.isCheap ? tracker.getLimit() : 0;
      setMember(route, false);
    }
  }
}
