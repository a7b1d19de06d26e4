package dev.marisol.controls.admission;

import dev.marisol.controls.admission.LimitEstimator.Decision;
import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The experiment that tells an overload from a slower service. It halves the concurrency, and
 * compares the last requests that started before that with the first ones after. Only a queue
 * inside the service makes the second group faster.
 *
 * <p>At first it only delays requests, for as long as they have time to spare, and then starts them
 * anyway. It enforces its limit once the {@link RiseDetector} finds that the service does not keep
 * up.
 */
final class LimitTrial {
  /** The result so far. */
  enum Verdict {
    /** More requests must end. */
    UNDECIDED,
    /** Latency fell with the concurrency. */
    OVERLOADED,
    /** Latency rose and then fell, but too few requests ran at the high concurrency to prove it. */
    INCONCLUSIVE,
    /** Latency did not fall, or the service keeps up although its concurrency was not lowered. */
    HEALTHY
  }

  /** Halving an internal queue halves the latency. A fall by less than this ratio is not that. */
  private static final double MIN_FALL_RATIO = 1.25;

  /** As a log likelihood ratio. A rise before the trial is evidence too, so its fall needs less. */
  private static final double MIN_EVIDENCE = 9;

  private static final double MIN_EVIDENCE_AFTER_RISE = 6;

  /** With less, a lower mean is the noise of a heavy tail. */
  private static final double MIN_INCONCLUSIVE_EVIDENCE = 0.7;

  /** A queue that is worth a limit makes some route this many times slower than its baseline. */
  private static final double MIN_DELAY_RATIO = 1.5;

  /** The delayed requests have ended the experiment once this many times its limit run. */
  private static final double OVERFLOW_RATIO = 1.5;

  /**
   * A healthy latency is at most this multiple of the measured one: before and after it is known.
   */
  private static final double UNKNOWN_LATENCY_MARGIN = 2.5;

  private static final double KNOWN_LATENCY_MARGIN = 1.3;

  /** The first requests of a delay, which show the latency with little of the queue. */
  private static final int FIRST_COUNT = 8;

  private static final int MIN_GROUP_SIZE = 16;
  private static final int MAX_GROUP_SIZE = 384;

  /** In latencies. It is three times that while latency seems to have fallen. */
  private static final int MAX_DURATION = 4;

  private static final int EVALUATIONS_PER_LATENCY = 16;

  /** Requests enter a stall until it is seen, so that cheaper check runs more often. */
  private static final int STALL_CHECKS_PER_LATENCY = 64;

  /** An evaluation takes about a tenth of this for each sample, under the gate's lock. */
  private static final long EVALUATION_NANOS_PER_SAMPLE = 10_000;

  final long startNanos;
  private final int initialCount;
  private final int firstLimit;
  private int limit;

  /** The last requests that started at the high concurrency, including those that have ended. */
  private List<Sample> before;

  private final List<Sample> withinLimit = new ArrayList<>();

  /** Every {@link #stride}th request over the limit since the delay began, in start order. */
  private List<Sample> series;

  private int stride = 1;
  private long startCount;
  private long evaluationNanos;
  private long stallCheckNanos;

  /** The typical latency at the high concurrency, or a lower bound while those requests run. */
  private double latencyNanos;

  /** The share of the first slow requests that still run. */
  private double pendingShare = 1;

  /** Whether delayed requests have raised the concurrency again. */
  private boolean hasOverflowed;

  private boolean isRising;
  private boolean isStalled;
  private boolean hasStalled;

  /** {@code recent} holds the requests since the delay began, in start order. */
  LimitTrial(int limit, int runningCount, List<Sample> recent, long nowNanos) {
    this.limit = limit;
    this.firstLimit = limit;
    this.initialCount = runningCount;
    this.series = new ArrayList<>(recent);
    this.before = copyLastSamples(recent.size() / 2);
    this.startNanos = nowNanos;
    this.evaluationNanos = nowNanos;
    this.stallCheckNanos = nowNanos;
    this.latencyNanos = Totals.sumSamples(recent).getTypicalNanos();
  }

  private List<Sample> copyLastSamples(int count) {
    int firstIndex = Math.max(0, series.size() - Math.max(MIN_GROUP_SIZE, count));
    return List.copyOf(series.subList(firstIndex, series.size()));
  }

  int getLimit() {
    return limit;
  }

  /** Returns whether every request so far has started at a high concurrency. */
  boolean isDraining() {
    return withinLimit.isEmpty();
  }

  /** Returns a latency that a healthy service is unlikely to exceed. */
  double getMaxLatencyNanos() {
    return (pendingShare * UNKNOWN_LATENCY_MARGIN + (1 - pendingShare) * KNOWN_LATENCY_MARGIN)
        * latencyNanos;
  }

  boolean hasStalled() {
    return hasStalled;
  }

  /** Returns what happens to a request over the limit. */
  Decision getDecision() {
    return isStalled ? Decision.QUEUE : isRising ? Decision.HOLD : Decision.DELAY;
  }

  /** Enforces the limit, and lowers it to a quarter of the initial concurrency. */
  void enforceLimit() {
    limit = Math.min(limit, Math.max(FIRST_COUNT, initialCount / 4));
    isRising = true;
  }

  /** {@code runningCount} includes the request of {@code sample}. */
  void recordStart(Sample sample, int runningCount) {
    if (runningCount <= limit) {
      if (hasOverflowed && !sample.route.isCheap) {
        // Only groups that follow each other closely are comparable.
        hasOverflowed = false;
        withinLimit.clear();
        before = copyLastSamples(before.size());
      }
      if (withinLimit.size() < MAX_GROUP_SIZE && !(isDraining() && sample.route.isCheap)) {
        withinLimit.add(sample);
      }
      return;
    }
    hasOverflowed |= !sample.route.isCheap && runningCount >= OVERFLOW_RATIO * firstLimit + 1;
    if (startCount++ % stride == 0) {
      series.add(sample);
      if (series.size() >= 2 * MAX_GROUP_SIZE) {
        List<Sample> thinned = new ArrayList<>();
        for (int index = 0; index < series.size(); index += 2) {
          thinned.add(series.get(index));
        }
        series = thinned;
        stride *= 2;
      }
    }
  }

  Verdict findVerdict(RouteGroup group, long nowNanos) {
    if (nowNanos - stallCheckNanos < latencyNanos / STALL_CHECKS_PER_LATENCY) {
      return Verdict.UNDECIDED;
    }
    stallCheckNanos = nowNanos;
    List<Sample> all = selectMembers(series, group);
    isStalled = new RiseDetector(all, nowNanos).isStalled();
    hasStalled |= isStalled;
    // A stall that has made requests overdue was no healthy slowdown, even once it has drained.
    isRising |= isStalled && all.stream().anyMatch(sample -> sample.isOverdue);
    long costNanos = EVALUATION_NANOS_PER_SAMPLE * (all.size() + withinLimit.size());
    if (nowNanos - evaluationNanos
        < Math.max((double) costNanos, latencyNanos / EVALUATIONS_PER_LATENCY)) {
      return Verdict.UNDECIDED;
    }
    evaluationNanos = nowNanos;
    List<Sample> high = selectMembers(before, group);
    List<Sample> low = selectMembers(withinLimit, group);
    measureLatency(all, high);
    isRising = isRising || new RiseDetector(selectMisses(all), nowNanos).isRising(startNanos);
    LatencyComparison comparison =
        new LatencyComparison(MIN_FALL_RATIO, /* slope= */ 0, /* isByRoute= */ true);
    double evidence = comparison.computeEvidence(selectMisses(low), selectMisses(high), nowNanos);
    // The delayed requests repeat the experiment upward. A slowdown explains only that second half.
    isRising |= hasOverflowed && evidence > MIN_EVIDENCE / 4 && hasRisenAgain(low, all);
    boolean isEnforced = isRising || isStalled;
    if (evidence > (isEnforced ? MIN_EVIDENCE_AFTER_RISE : MIN_EVIDENCE)) {
      // If the earlier group had no delay, the service has become faster instead.
      return isEnforced || hasDelayedRoute(high) ? Verdict.OVERLOADED : Verdict.HEALTHY;
    }
    if (isEnforced && (hasOverflowed || low.isEmpty())) {
      // The service's queue must drain first. A deep one drains to twice the first latency.
      double firstNanos =
          Totals.sumSamples(all.stream().limit(FIRST_COUNT).toList()).getTypicalNanos();
      limit =
          (int)
              Math.min(limit, Math.max(FIRST_COUNT, 2 * initialCount * firstNanos / latencyNanos));
      boolean isOver =
          group.getCount() == 0 || nowNanos - startNanos > 3 * MAX_DURATION * latencyNanos;
      return isOver ? Verdict.HEALTHY : Verdict.UNDECIDED;
    }
    List<Sample> settled = selectSettled(low);
    boolean hasFallen = isSlower(high, settled);
    long elapsedNanos = nowNanos - (isEnforced ? low.get(0).startNanos : startNanos);
    boolean hasEnoughRequests = settled.size() >= Math.min(MAX_GROUP_SIZE, 2 * high.size());
    boolean isOver = elapsedNanos > (hasFallen ? 3 : 1) * MAX_DURATION * latencyNanos;
    if (isEnforced && hasFallen && evidence > MIN_INCONCLUSIVE_EVIDENCE) {
      // The earlier group cannot grow, so more requests would add no evidence.
      return hasEnoughRequests || isOver ? Verdict.INCONCLUSIVE : Verdict.UNDECIDED;
    }
    return (hasEnoughRequests && !hasFallen) || isOver ? Verdict.HEALTHY : Verdict.UNDECIDED;
  }

  private boolean hasRisenAgain(List<Sample> low, List<Sample> all) {
    List<Sample> overflow =
        all.stream().filter(sample -> sample.startNanos - startNanos > 0).toList();
    return new LatencyComparison(OVERFLOW_RATIO, /* slope= */ 0, /* isByRoute= */ true)
            .computeEvidence(selectMisses(low), selectMisses(overflow), evaluationNanos)
        > MIN_EVIDENCE;
  }

  private void measureLatency(List<Sample> all, List<Sample> high) {
    latencyNanos = Math.max(latencyNanos, Totals.sumSamples(high).getTypicalNanos());
    latencyNanos = Math.max(latencyNanos, Totals.sumSamples(all).getMeanNanos());
    List<Sample> slow = all.stream().filter(RiseDetector::isSlow).limit(FIRST_COUNT).toList();
    long pendingCount = slow.stream().filter(sample -> sample.outcome == Outcome.PENDING).count();
    pendingShare = (pendingCount + 1.0) / (slow.size() + 1);
  }

  private static boolean hasDelayedRoute(List<Sample> samples) {
    return sumByRoute(samples).entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue().getMeanNanos() > MIN_DELAY_RATIO * entry.getKey().baselineNanos);
  }

  /** Leaves out cache hits, which are equally fast at any concurrency. */
  private List<Sample> selectMisses(List<Sample> samples) {
    return samples.stream()
        .filter(
            sample ->
                sample.activeNanos > Math.min(sample.route.baselineNanos / 2, latencyNanos / 16))
        .toList();
  }

  /** Compares the means, route by route. */
  private static boolean isSlower(List<Sample> high, List<Sample> low) {
    Map<RouteLoad, Totals> lowTotals = sumByRoute(low);
    double excessNanos = 0;
    for (Sample sample : high) {
      Totals totals = lowTotals.get(sample.route);
      excessNanos +=
          totals == null ? 0 : sample.activeNanos - MIN_FALL_RATIO * totals.getMeanNanos();
    }
    return excessNanos > 0;
  }

  /** Returns the tracker that continues after the verdict {@code OVERLOADED}. */
  LimitTracker createTracker(RouteGroup group, ConcurrencyLimit bounds) {
    sumByRoute(
            selectMembers(withinLimit, group).stream()
                .filter(sample -> sample.outcome != Outcome.PENDING)
                .toList())
        .forEach(RouteLoad::boundInitialBaseline);
    double activeNanos = 0;
    double baselineNanos = 1;
    for (Sample sample : selectMembers(before, group)) {
      activeNanos += sample.route.isCheap ? 0 : sample.activeNanos;
      baselineNanos += sample.route.isCheap ? 0 : sample.route.baselineNanos;
    }
    // A brief queue must not leave a limit that is too low for the usual load.
    double usualLimit =
        Math.min(0.75 * initialCount, 1.3 * group.sumCostlyRoutes(route -> route.usualConcurrency));
    return new LimitTracker(
        Math.max(limit, usualLimit), bounds, initialCount, activeNanos / baselineNanos);
  }

  /** Returns the routes that have enough requests to show that they did not share the fall. */
  List<RouteLoad> listUnaffectedRoutes(RouteGroup group) {
    Map<RouteLoad, Totals> lowTotals = sumByRoute(selectMembers(withinLimit, group));
    List<RouteLoad> unaffected = new ArrayList<>();
    sumByRoute(selectMembers(before, group))
        .forEach(
            (route, high) -> {
              Totals low = lowTotals.getOrDefault(route, new Totals());
              if (Math.min(low.count, high.count) >= MIN_GROUP_SIZE
                  && high.getTypicalNanos() < MIN_FALL_RATIO * high.getMeanNanos()
                  && high.getMeanNanos() < 1.05 * low.getMeanNanos()) {
                unaffected.add(route);
              }
            });
    return unaffected.size() < group.routes.size() ? unaffected : List.of();
  }

  /** Raises the baseline of each route to its latency within the limit, or else before it. */
  void adoptBaselines(RouteGroup group) {
    Map<RouteLoad, Totals> lowTotals = sumByRoute(selectSettled(selectMembers(withinLimit, group)));
    sumByRoute(selectMembers(before, group))
        .forEach(
            (route, high) -> {
              Totals low = lowTotals.getOrDefault(route, high);
              double nanos = (low.count >= high.count ? low : high).getMeanNanos();
              route.setBaseline(Math.max(route.baselineNanos, nanos));
            });
  }

  /** Selects by the start time alone, since selecting the ended requests would favor fast ones. */
  private List<Sample> selectSettled(List<Sample> samples) {
    return samples.stream()
        .filter(sample -> evaluationNanos - sample.startNanos >= latencyNanos)
        .toList();
  }

  private static Map<RouteLoad, Totals> sumByRoute(List<Sample> samples) {
    Map<RouteLoad, Totals> totals = new LinkedHashMap<>();
    samples.forEach(
        sample -> totals.computeIfAbsent(sample.route, unused -> new Totals()).addSample(sample));
    return totals;
  }

  private static List<Sample> selectMembers(List<Sample> samples, RouteGroup group) {
    return samples.stream()
        .filter(sample -> sample.route.group == group && sample.outcome != Outcome.IGNORED)
        .toList();
  }
}
