package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The experiment that tells an overload from a slower service. It compares the latency of the last
 * requests that started before the concurrency was halved with that of the first ones after. Only a
 * queue inside the service makes the second group faster.
 *
 * <p>If the running requests drain too slowly, the delayed ones start anyway. Those are then the
 * second group, and the service is healthy if they are no slower than the first.
 */
final class LimitTrial {
  /** The result so far. */
  enum Verdict {
    /** More requests must end. */
    UNDECIDED,
    /** Latency fell with the concurrency. */
    OVERLOADED,
    /** Latency does not depend on the concurrency. */
    HEALTHY,
    /** The latencies vary too much for groups of this size. */
    INCONCLUSIVE,
    /** The concurrency could not be lowered and latency is still rising, so try again. */
    RISING
  }

  /** A service is healthy while it answers within this share of the timeout. */
  static final double HEALTHY_TIMEOUT_SHARE = 0.75;

  private static final int MIN_GROUP_SIZE = 6;
  private static final int MAX_GROUP_SIZE = 512;

  /** In standard errors. */
  private static final double MIN_SIGNIFICANCE = 5;

  /** Seconds of latency per second of start time, as at three times the capacity. */
  private static final double MIN_STEEP_SLOPE = 2;

  /** In baselines. A faster request may have started before a step in latency. */
  private static final int MIN_STEEP_SLOWDOWN = 4;

  private static final double MIN_LATE_SHARE = 0.25;

  /** Late requests are outliers unless this share of the requests since them still runs. */
  private static final double MIN_BACKLOG_SHARE = 0.1;

  private static final int MIN_URGENT_LIMIT = 8;

  /** A service keeps up if its concurrency grows by less than this factor in two latencies. */
  private static final double MIN_GROWTH = 1.5;

  private static final int EVALUATIONS_PER_LATENCY = 16;

  private int limit;

  /** The requests that ran when the trial began, in start order. */
  private final List<Sample> initial;

  /** The requests that started with the youngest quarter of those, including the ended ones. */
  private final List<Sample> before;

  private final List<Sample> withinLimit = new ArrayList<>();
  private final List<Sample> overLimit = new ArrayList<>();

  /** The first request that started although the limit was reached. */
  private @Nullable Sample firstOverflow;

  private long evaluationNanos;
  private double latencyNanos;
  private boolean isUrgent;

  /** Both lists are in start order, and {@code recent} includes the requests that have ended. */
  LimitTrial(int limit, List<Sample> running, List<Sample> recent, long nowNanos) {
    this.limit = limit;
    this.initial = running;
    int quartileIndex = running.isEmpty() ? 0 : recent.indexOf(running.get(3 * running.size() / 4));
    int routeCount = (int) running.stream().map(sample -> sample.route).distinct().count();
    int firstIndex = Math.min(quartileIndex, recent.size() - 2 * MIN_GROUP_SIZE - routeCount);
    this.before = recent.subList(Math.max(0, firstIndex), recent.size());
    this.evaluationNanos = nowNanos;
  }

  /** {@code runningCount} includes the request of {@code sample}. */
  void recordStart(Sample sample, int runningCount) {
    List<Sample> group = runningCount <= limit ? withinLimit : overLimit;
    boolean isComparable = runningCount <= limit || runningCount >= MIN_GROWTH * initial.size();
    if (runningCount > limit && firstOverflow == null) {
      firstOverflow = sample;
    }
    if (isComparable && group.size() < MAX_GROUP_SIZE) {
      group.add(sample);
    }
  }

  /**
   * Returns whether the limit must hold before the verdict: requests are close to their deadline,
   * or each takes far longer than the one that started just before it.
   */
  boolean isUrgent() {
    return isUrgent;
  }

  boolean hasDeadlines() {
    return initial.stream().allMatch(sample -> sample.failsAtTimeout);
  }

  int getLimit() {
    return limit;
  }

  /** Lowers the limit further, since the requests are then shed anyway. */
  void markUrgent() {
    limit = isUrgent ? limit : Math.min(limit, Math.max(MIN_URGENT_LIMIT, limit / 4));
    isUrgent = true;
  }

  /** Returns the typical latency before the trial, or a lower bound while those requests run. */
  double getLatencyNanos() {
    return latencyNanos;
  }

  Verdict findVerdict(long nowNanos) {
    if (nowNanos - evaluationNanos < latencyNanos / EVALUATIONS_PER_LATENCY) {
      return Verdict.UNDECIDED;
    }
    evaluationNanos = nowNanos;
    List<Sample> high = selectLimited(before);
    latencyNanos = LatencyComparison.computeTypicalNanos(high);
    if (!isUrgent
        && (isRisingSteeply()
            || isLate(initial)
            || isLate(selectStarted(overLimit, latencyNanos)))) {
      markUrgent();
    }

    // The cap grows with the age of the second group, so that a large fall is seen early.
    double capNanos = latencyNanos;
    if (withinLimit.size() >= MIN_GROUP_SIZE) {
      Sample median = withinLimit.get(Math.max(MIN_GROUP_SIZE, withinLimit.size() / 2) - 1);
      capNanos =
          Math.min(capNanos, Math.max(capNanos / 4, (double) (nowNanos - median.startNanos)));
    }
    List<Sample> low = selectStarted(withinLimit, capNanos);
    LatencyComparison halving = LatencyComparison.compareGroups(high, low, capNanos);
    if (halving.hasFallen(MIN_SIGNIFICANCE)) {
      return Verdict.OVERLOADED;
    }
    List<Sample> younger = initial.subList(initial.size() / 2, initial.size());
    // If both groups time out, their capped latencies are equal, and the breaker must decide.
    long lateCount =
        low.stream()
            .filter(
                sample ->
                    sample.outcome == Outcome.LATE && sample.route.breaker.getToleratedShare() == 0)
            .count();
    if (countPending(younger) > MIN_LATE_SHARE * younger.size()
        || lateCount > (1 - MIN_LATE_SHARE) * low.size()) {
      return Verdict.UNDECIDED;
    }
    boolean isLargeEnough = low.size() >= Math.min(MAX_GROUP_SIZE, 2 * high.size());
    if (capNanos == latencyNanos && (halving.excludesFall() || isLargeEnough)) {
      return halving.excludesFall() ? Verdict.HEALTHY : Verdict.INCONCLUSIVE;
    }
    if (isUrgent || firstOverflow == null) {
      return Verdict.UNDECIDED;
    }
    double riseCapNanos = MIN_GROWTH * latencyNanos;
    List<Sample> later = selectSlow(selectStarted(overLimit, riseCapNanos), latencyNanos);
    LatencyComparison growth =
        LatencyComparison.compareGroups(later, selectSlow(high, latencyNanos), riseCapNanos);
    if (growth.hasFallen(2)) {
      return Verdict.RISING;
    }
    long overflowNanos = nowNanos - firstOverflow.startNanos;
    if (growth.excludesFall() || (overLimit.isEmpty() && overflowNanos > 2 * latencyNanos)) {
      return Verdict.HEALTHY;
    }
    return overflowNanos > 4 * latencyNanos ? Verdict.INCONCLUSIVE : Verdict.UNDECIDED;
  }

  /** Leaves out cache hits, whose random share can hide a change of the misses' latency. */
  private static List<Sample> selectSlow(List<Sample> samples, double capNanos) {
    return samples.stream().filter(sample -> sample.activeNanos > capNanos / 8).toList();
  }

  private static long countPending(List<Sample> samples) {
    return samples.stream().filter(sample -> sample.outcome == Outcome.PENDING).count();
  }

  private static boolean isLate(List<Sample> samples) {
    long lateCount = samples.stream().filter(LimitTrial::isLate).count();
    return lateCount >= Math.max(3, MIN_LATE_SHARE * samples.size());
  }

  private static boolean isLate(Sample sample) {
    RouteLoad route = sample.route;
    return sample.failsAtTimeout
        && sample.outcome != Outcome.SUCCESS
        && sample.activeNanos > HEALTHY_TIMEOUT_SHARE * sample.timeoutNanos
        && route.runningCount > MIN_BACKLOG_SHARE * (route.startCount - sample.sequence)
        && route.breaker.getToleratedShare() == 0;
  }

  private boolean isRisingSteeply() {
    int half = initial.size() / 2;
    List<Sample> first =
        selectLimited(initial.subList(0, half)).stream()
            .filter(
                sample ->
                    sample.outcome == Outcome.PENDING
                        || sample.activeNanos > MIN_STEEP_SLOWDOWN * sample.route.baselineNanos)
            .limit(MIN_GROUP_SIZE)
            .toList();
    List<Sample> last = selectLimited(initial.subList(half, initial.size()));
    if (first.isEmpty() || last.isEmpty() || countPending(first) > 0) {
      return false;
    }
    LatencyComparison comparison =
        LatencyComparison.compareGroups(last, first, LatencyComparison.computeTypicalNanos(last));
    long gapNanos = last.get(last.size() / 2).startNanos - first.get(first.size() / 2).startNanos;
    return comparison.hasFallen(MIN_SIGNIFICANCE)
        && comparison.differenceNanos() > MIN_STEEP_SLOPE * gapNanos;
  }

  /** Raises the baseline of each route in the trial to the cost that the trial has measured. */
  void adoptBaselines(double maxFactor) {
    Map<RouteLoad, RouteLoad.Totals> lowTotals =
        sumByRoute(selectStarted(withinLimit, latencyNanos));
    sumByRoute(selectLimited(before))
        .forEach(
            (route, high) -> {
              // The second group had less of a queue, but counts only if it is large enough.
              RouteLoad.Totals low = lowTotals.getOrDefault(route, high);
              double costNanos =
                  (2 * low.successCount >= high.successCount ? low : high).getCostNanos();
              route.setBaseline(
                  Math.max(
                      route.baselineNanos,
                      Math.min(
                          maxFactor * Math.max(1, route.baselineNanos),
                          Math.min(high.getCostNanos(), costNanos))));
            });
  }

  /**
   * Raises the baseline of each route that took over twice as long even within the limit, and
   * returns whether there was one.
   */
  boolean adoptSlowdowns() {
    List<Sample> ended =
        withinLimit.stream().takeWhile(sample -> sample.outcome != Outcome.PENDING).toList();
    Map<RouteLoad, RouteLoad.Totals> totals = sumByRoute(selectLimited(ended));
    totals
        .entrySet()
        .removeIf(
            low ->
                low.getValue().successCount < MIN_GROUP_SIZE / 2
                    || low.getValue().getCostNanos() <= 2 * low.getKey().baselineNanos);
    totals.forEach((route, low) -> route.setBaseline(low.getCostNanos()));
    return !totals.isEmpty();
  }

  private static Map<RouteLoad, RouteLoad.Totals> sumByRoute(List<Sample> samples) {
    Map<RouteLoad, RouteLoad.Totals> totals = new LinkedHashMap<>();
    for (Sample sample : samples) {
      totals.computeIfAbsent(sample.route, unused -> new RouteLoad.Totals()).addSample(sample);
    }
    return totals;
  }

  /** Selects by the start time alone, since selecting the ended requests would favor fast ones. */
  private List<Sample> selectStarted(List<Sample> samples, double minAgeNanos) {
    return selectLimited(samples).stream()
        .filter(sample -> evaluationNanos - sample.startNanos >= minAgeNanos)
        .toList();
  }

  private static List<Sample> selectLimited(List<Sample> samples) {
    return samples.stream()
        .filter(sample -> sample.route.isLimited && sample.outcome != Outcome.IGNORED)
        .toList();
  }
}
