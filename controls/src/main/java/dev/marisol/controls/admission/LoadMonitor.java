package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Tracks the running requests of an {@link AdaptiveLimit}: their ages, which of them occupy a slot,
 * and which routes the limit applies to. The gate's lock guards it.
 */
final class LoadMonitor {
  /** Random arrivals cause a smaller excess of running requests. */
  static final int MIN_EXCESS_COUNT = 8;

  /** The slots of a slower route do not drain within a trial. */
  static final long SLOW_ROUTE_NANOS = 250_000_000;

  /** A route whose latency differs from the delay by more than this factor has another queue. */
  private static final int UNRELATED_RATIO = 4;

  private static final int MAX_RECENT_COUNT = 512;
  private static final long MIN_UPDATE_NANOS = 2_000_000;
  private static final long MAX_IDLE_UPDATE_NANOS = 100_000_000;
  private static final int UPDATES_PER_BASELINE = 16;

  /** An update visits every running request and route, so its interval grows by this for each. */
  private static final long UPDATE_NANOS_PER_VISIT = 2_000;

  /** A live view of the gate's routes. */
  final Collection<RouteLoad> routes;

  final List<RouteLoad> limitedRoutes = new ArrayList<>();

  /** The running requests that are not overdue, in start order. An update removes ended ones. */
  private final List<Sample> running = new ArrayList<>();

  /** The last requests that started, including those that have ended. */
  private final Deque<Sample> recent = new ArrayDeque<>();

  private int limitedCount;
  private long updateIntervalNanos = MIN_UPDATE_NANOS;

  /** The highest mean age of the delayed requests since the last trial began. */
  private double delayNanos;

  LoadMonitor(Collection<RouteLoad> routes) {
    this.routes = routes;
  }

  /** Returns the number of requests that occupy a slot of the limit. */
  int getLimitedCount() {
    return limitedCount;
  }

  long getUpdateIntervalNanos() {
    return updateIntervalNanos;
  }

  List<Sample> listLimitedSamples() {
    return running.stream().filter(sample -> sample.isCounted && sample.route.isLimited).toList();
  }

  List<Sample> listRecentSamples() {
    return recent.stream().filter(sample -> sample.route.isLimited).toList();
  }

  void recordStart(Sample sample) {
    setCounted(sample, true);
    running.add(sample);
    if (recent.size() == MAX_RECENT_COUNT) {
      recent.removeFirst();
    }
    recent.addLast(sample);
  }

  void recordEnd(Sample sample, long nowNanos) {
    setCounted(sample, false);
    if (sample.isOverdue) {
      sample.route.overdueCount--;
    } else {
      sample.route.recordOutcome(sample, nowNanos);
    }
  }

  /** Updates the ages, and frees the slots of paused requests and of those that become overdue. */
  void measureRequests(Consumer<Sample> overdueListener, long nowNanos) {
    double minBaselineNanos = Double.POSITIVE_INFINITY;
    for (RouteLoad route : routes) {
      route.totalAgeNanos = 0;
      route.maxAgeNanos = 0;
      minBaselineNanos = Math.min(minBaselineNanos, route.baselineNanos);
    }
    running.removeIf(sample -> sample.outcome != Outcome.PENDING);
    for (Sample sample : running) {
      RouteLoad route = sample.route;
      sample.activeNanos = sample.measureActiveNanos(nowNanos);
      boolean isOverdue = sample.activeNanos > sample.timeoutNanos;
      setCounted(sample, !isOverdue && !sample.isPaused(nowNanos));
      if (isOverdue) {
        sample.markOverdue();
        route.overdueCount++;
        route.recordOutcome(sample, nowNanos);
        overdueListener.accept(sample);
      } else if (sample.isCounted) {
        route.totalAgeNanos += sample.activeNanos;
        route.maxAgeNanos = Math.max(route.maxAgeNanos, sample.activeNanos);
      }
    }
    updateIntervalNanos =
        Math.max(
            MIN_UPDATE_NANOS + UPDATE_NANOS_PER_VISIT * (running.size() + routes.size()),
            routes.isEmpty()
                ? 0
                : Math.min(
                    MAX_IDLE_UPDATE_NANOS, (long) (minBaselineNanos / UPDATES_PER_BASELINE)));
  }

  /**
   * Returns whether the routes that {@code filter} accepts run far more requests than they need.
   */
  boolean hasExcess(Predicate<RouteLoad> filter) {
    double excessCount = 0;
    for (RouteLoad route : routes) {
      excessCount += filter.test(route) && !route.breaker.isOpen() ? route.getExcessCount() : 0;
    }
    return excessCount > MIN_EXCESS_COUNT;
  }

  /** Forgets the delays of earlier trials. */
  void resetDelay() {
    routes.forEach(route -> route.peakAgeNanos = 0);
    delayNanos = 0;
  }

  /**
   * Applies the limit to exactly the routes that may wait in the queue of the delayed requests. Far
   * slower routes are included if they are background work, or with {@code includesSlowRoutes}.
   */
  void selectLimitedRoutes(boolean includesSlowRoutes) {
    double totalAgeNanos = 0;
    int delayedCount = 0;
    for (RouteLoad route : routes) {
      route.peakAgeNanos = Math.max(route.peakAgeNanos, route.getMeanAgeNanos());
      if (route.getExcessCount() > 0 && !route.breaker.isOpen()) {
        totalAgeNanos += route.totalAgeNanos;
        delayedCount += route.countedCount;
      }
    }
    if (delayedCount >= MIN_EXCESS_COUNT) {
      delayNanos = Math.max(delayNanos, totalAgeNanos / delayedCount);
    }
    for (RouteLoad route : routes) {
      boolean isFaster =
          UNRELATED_RATIO * Math.max(route.peakAgeNanos, route.baselineNanos) <= delayNanos;
      boolean isSlower =
          !includesSlowRoutes
              && !route.isBackground
              && route.baselineNanos > Math.max(SLOW_ROUTE_NANOS, UNRELATED_RATIO * delayNanos);
      setLimited(route, !isFaster && !isSlower);
    }
  }

  /** Applies the limit also to the routes that have become delayed since the trial. */
  void addDelayedRoutes() {
    for (RouteLoad route : routes) {
      double minExcessCount = route.getMeanAgeNanos() > delayNanos / 2 ? 0 : 2;

      if (route.getExcessCount() > minExcessCount) {
        setLimited(route, true);
      }
    }
  }

  /** Sets whether the limit applies to {@code route}. It never does while its breaker is open. */
  void setLimited(RouteLoad route, boolean isRequested) {
    boolean isLimited = isRequested && !route.breaker.isOpen();
    if (route.isLimited == isLimited) {
      return;
    }
    route.isLimited = isLimited;
    route.round.clear();
    if (isLimited) {
      limitedRoutes.add(route);
      limitedCount += route.countedCount;
    } else {
      limitedRoutes.remove(route);
      limitedCount -= route.countedCount;
    }
  }

  private void setCounted(Sample sample, boolean isCounted) {
    if (sample.isCounted != isCounted) {
      int change = isCounted ? 1 : -1;
      sample.isCounted = isCounted;
      sample.route.countedCount += change;
      limitedCount += sample.route.isLimited ? change : 0;
    }
  }
}
