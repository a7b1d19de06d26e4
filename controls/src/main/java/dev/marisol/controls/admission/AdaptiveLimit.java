package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.LimitTrial.Verdict;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a limit from latencies and outcomes. docs/library-gate.md has a worked example, and
 * journal/gate-redesign.md the measurements behind each rule.
 *
 * <ol>
 *   <li>There is no limit until twice as many requests run as the throughput needs.
 *   <li>A {@link LimitTrial} then halves the concurrency, which delays requests but sheds none. If
 *       latency does not fall, the service is healthy and its latency is the new baseline.
 *   <li>If latency falls, a {@link LimitTracker} adjusts the limit, and the queue sheds the excess.
 *   <li>Independently, a route whose {@link FailureBreaker} is open runs only a few probes.
 * </ol>
 */
final class AdaptiveLimit implements LimitEstimator {
  /**
   * An overload ends once no request has met the limit for this long, or a quarter of its length.
   */
  private static final long OVERLOAD_END_NANOS = 500_000_000;

  /** For this long, an overload rests on the evidence of one trial. */
  private static final long YOUNG_OVERLOAD_NANOS = 5_000_000_000L;

  /** A trial is abandoned once no request has met its limit for this long, and two latencies. */
  private static final long TRIAL_IDLE_NANOS = 1_000_000_000;

  /** After an overload, its limit delays requests for this long, in case the overload returns. */
  private static final long LIMIT_MEMORY_NANOS = 60_000_000_000L;

  /** A trial lowers the concurrency to at most this share, even if the throughput needs more. */
  private static final double MAX_TRIAL_SHARE = 0.75;

  /** An inconclusive trial raises a baseline by at most this factor. */
  private static final double MAX_INCONCLUSIVE_RISE = 1.25;

  /** The probes of all failing routes together, unless their usual concurrency allows more. */
  private static final int PROBE_COUNT = 4;

  /** Bounds the cost of a route of which almost no request succeeds. */
  private static final double MIN_SUCCESS_SHARE = 0.1;

  private final ConcurrencyLimit bounds;
  private final long defaultTimeoutNanos;
  private final LoadMonitor monitor;
  private final Consumer<Sample> overdueListener = this::recordOverdue;

  /** With a configured initial limit there is always a limit, on every route, and no trial. */
  private final boolean isAlwaysLimited;

  private @Nullable LimitTrial trial;
  private @Nullable LimitTracker tracker;

  /** Whether requests over the limit may be shed. */
  private boolean isShedding;

  /** Whether the current trial repeats one in which latency was rising. */
  private boolean wasRising;

  /** Whether a request has met the limit since the last update. */
  private boolean isSaturated;

  /** Whether other requests than background work are delayed. That work then does not start. */
  private boolean isForegroundDelayed;

  private int failingRouteCount;
  private long updateNanos;

  /** When a request last met the limit, in a trial or an overload. */
  private long saturationNanos;

  private long overloadStartNanos;

  /** {@code routes} is a live view of the gate's routes. */
  AdaptiveLimit(
      ConcurrencyLimit bounds,
      long defaultTimeoutNanos,
      Collection<RouteLoad> routes,
      long nowNanos) {
    this.bounds = bounds;
    this.defaultTimeoutNanos = defaultTimeoutNanos;
    this.monitor = new LoadMonitor(routes);
    this.isAlwaysLimited = bounds.initial() < bounds.max();
    this.updateNanos = nowNanos;
    if (isAlwaysLimited) {
      beginOverload(bounds.initial());
    }
  }

  @Override
  public int getLimit() {
    int limit =
        trial != null ? trial.getLimit() : tracker != null ? tracker.getLimit() : bounds.max();
    return Math.max(bounds.min(), Math.min(bounds.max(), limit));
  }

  @Override
  public Decision decideStart(RouteLoad route, Priority priority) {
    if (route.breaker.isOpen()) {
      return route.countedCount < getProbeLimit(route) ? Decision.START : Decision.QUEUE;
    }
    route.isBackground = priority.equals(Priority.BACKGROUND);
    if (route.isBackground && isForegroundDelayed) {
      return Decision.QUEUE;
    }
    if (!(route.isLimited || route.isBackground) || monitor.getLimitedCount() < getLimit()) {
      return Decision.START;
    }
    isSaturated = true;
    return isShedding ? Decision.QUEUE : Decision.DELAY;
  }

  private int getProbeLimit(RouteLoad route) {
    int share = Math.max(bounds.min(), PROBE_COUNT / Math.max(1, failingRouteCount));
    return Math.max(share, (int) (route.usualConcurrency / 2));
  }

  @Override
  public void recordStart(Sample sample) {
    if (isAlwaysLimited) {
      monitor.setLimited(sample.route, true);
    }
    monitor.recordStart(sample);
    if (trial != null && sample.route.isLimited) {
      trial.recordStart(sample, monitor.getLimitedCount());
    }
  }

  @Override
  public void recordEnd(Sample sample) {
    monitor.recordEnd(sample, updateNanos);
    boolean wasOpen = sample.route.breaker.isOpen();
    sample.route.breaker.recordEnd(sample, updateNanos);
    followBreaker(sample, wasOpen);
  }

  private void recordOverdue(Sample sample) {
    boolean wasOpen = sample.route.breaker.isOpen();
    sample.route.breaker.recordOverdue(sample, updateNanos);
    followBreaker(sample, wasOpen);
  }

  /** Moves a route out of the shared limit when its breaker opens, and back when it closes. */
  private void followBreaker(Sample sample, boolean wasOpen) {
    RouteLoad route = sample.route;
    if (route.breaker.isOpen() == wasOpen) {
      return;
    }
    failingRouteCount += wasOpen ? -1 : 1;
    double toleratedShare = route.breaker.getToleratedShare();
    if (!wasOpen) {
      monitor.setLimited(route, false);
      if (trial != null) {
        removeLimit();
      }
    } else if (toleratedShare > 0) {
      // The time of the tolerated failures is from now on part of the cost of a success.
      double failedNanos = toleratedShare * Math.min(sample.activeNanos, sample.timeoutNanos);
      route.setBaseline(
          route.baselineNanos + failedNanos / Math.max(MIN_SUCCESS_SHARE, 1 - toleratedShare));
    } else {
      // The overload that caused the failures may last, so the route resumes under a limit.
      int sharedLimit = monitor.limitedRoutes.isEmpty() ? 0 : getLimit();
      beginOverload(sharedLimit + 2 * getProbeLimit(route));
      overloadStartNanos -= YOUNG_OVERLOAD_NANOS;
      monitor.setLimited(route, true);
    }
  }

  @Override
  public void recordFullServer() {
    if (trial != null) {
      trial.markUrgent();
    }
  }

  @Override
  public long getUpdateIntervalNanos() {
    return monitor.getUpdateIntervalNanos();
  }

  @Override
  public double getTrialLatencyNanos() {
    return trial == null ? Double.POSITIVE_INFINITY : trial.getLatencyNanos();
  }

  @Override
  public void updateLimit(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < monitor.getUpdateIntervalNanos()) {
      return;
    }
    updateNanos = nowNanos;
    monitor.measureRequests(overdueListener, nowNanos);
    isForegroundDelayed = monitor.hasExcess(route -> !route.isBackground);
    if (trial != null) {
      continueTrial(trial);
    } else if (!isShedding && monitor.hasExcess(route -> true)) {
      beginTrial();
    } else if (tracker != null) {
      continueTracking(tracker);
    }
    isSaturated = false;
    for (RouteLoad route : monitor.routes) {
      boolean isHeld = route.isLimited && (isShedding || trial != null);
      route.advanceTime(elapsedNanos, !isHeld && !route.breaker.isOpen(), nowNanos);
    }
  }

  private void beginTrial() {
    beginTrial(/* isRepeated= */ false, /* isUrgent= */ false);
  }

  private void beginTrial(boolean isRepeated, boolean isUrgent) {
    wasRising = isRepeated;
    monitor.resetDelay();
    monitor.selectLimitedRoutes(wasRising);
    // A route that is not delayed itself keeps the slots that its throughput needs.
    int runningCount = monitor.getLimitedCount();
    double usefulCount =
        monitor.limitedRoutes.stream().mapToDouble(RouteLoad::getUsefulConcurrency).sum();
    int limit =
        Math.max(runningCount / 2, (int) Math.min(MAX_TRIAL_SHARE * runningCount, usefulCount));
    trial =
        new LimitTrial(
            Math.max(1, limit),
            monitor.listLimitedSamples(),
            monitor.listRecentSamples(),
            updateNanos);
    if (isUrgent) {
      trial.markUrgent();
    }
    isShedding = isUrgent;
    saturationNanos = updateNanos;
  }

  private void continueTrial(LimitTrial current) {
    monitor.selectLimitedRoutes(wasRising);
    saturationNanos = isSaturated ? updateNanos : saturationNanos;
    Verdict verdict = current.findVerdict(updateNanos);
    double latencyNanos = current.getLatencyNanos();
    switch (verdict) {
      case UNDECIDED -> awaitVerdict(current);
      case OVERLOADED -> {
        LimitTracker next = beginOverload(findFirstLimit(current));
        if (current.adoptSlowdowns()) {
          next.beginMeasurement(
              LoadMonitor.MIN_EXCESS_COUNT); // The new baseline may include a queue.
        }
      }
      case HEALTHY, INCONCLUSIVE -> {
        current.adoptBaselines(
            verdict == Verdict.HEALTHY ? Double.POSITIVE_INFINITY : MAX_INCONCLUSIVE_RISE);
        removeLimit();
      }
      case RISING -> {
        if (latencyNanos <= LoadMonitor.SLOW_ROUTE_NANOS) {
          // Starting all delayed requests lets the next trial delay new ones for their full time.
          removeLimit();
        } else {
          // Without deadlines, no request is ever late, so a latency that keeps rising is the sign.
          boolean isUrgent =
              wasRising && latencyNanos > 1.5 * defaultTimeoutNanos && !current.hasDeadlines();
          beginTrial(/* isRepeated= */ true, isUrgent);
        }
      }
    }
  }

  private void awaitVerdict(LimitTrial current) {
    isShedding = current.isUrgent();
    boolean isLong = current.getLatencyNanos() > 3 * LoadMonitor.SLOW_ROUTE_NANOS;
    if (!isShedding && isLong && monitor.hasExcess(route -> !route.isLimited)) {
      // A trial of long polls lasts long, and must not hide the overload of a faster route.
      for (RouteLoad route : monitor.limitedRoutes) {
        route.setBaseline(Math.max(route.baselineNanos, 2 * route.getMeanAgeNanos()));
      }
      removeLimit();
    } else if (updateNanos - saturationNanos
        >= Math.max(TRIAL_IDLE_NANOS, 2 * current.getLatencyNanos())) {
      removeLimit();
    }
  }

  /** Returns the trial's limit, or a lower one if that would still leave a long internal queue. */
  private double findFirstLimit(LimitTrial ended) {
    double targetNanos = LoadMonitor.SLOW_ROUTE_NANOS;
    for (RouteLoad route : monitor.limitedRoutes) {
      targetNanos = Math.max(targetNanos, route.baselineNanos);
    }
    double targetLimit = ended.getLimit() * targetNanos / (ended.getLatencyNanos() / 2);
    return Math.min(ended.getLimit(), Math.max(LoadMonitor.MIN_EXCESS_COUNT, targetLimit));
  }

  private LimitTracker beginOverload(double limit) {
    trial = null;
    tracker = new LimitTracker(limit, updateNanos);
    isShedding = true;
    saturationNanos = updateNanos;
    overloadStartNanos = updateNanos;
    return tracker;
  }

  private void continueTracking(LimitTracker current) {
    boolean isYoung = updateNanos - overloadStartNanos < YOUNG_OVERLOAD_NANOS;
    if (isShedding) {
      monitor.addDelayedRoutes();
    }
    boolean isDraining = monitor.getLimitedCount() > getLimit();
    current.updateLimit(monitor.limitedRoutes, isDraining, isSaturated, isShedding, updateNanos);
    if (isAlwaysLimited) {
      return;
    }
    if (isShedding
        && isYoung
        && (current.hasSlowed() || monitor.hasExcess(route -> !route.isLimited))) {
      // The trial may have seen a brief queue, and something has become slower since then.
      beginTrial();
    } else if (isShedding) {
      saturationNanos = isSaturated && current.isSaturated() ? updateNanos : saturationNanos;
      long endNanos = Math.min(OVERLOAD_END_NANOS, (saturationNanos - overloadStartNanos) / 4);
      isShedding = updateNanos - saturationNanos <= endNanos;
    } else if (isSaturated && current.hasInternalQueue()) {
      beginTrial();
    } else if (updateNanos - saturationNanos > LIMIT_MEMORY_NANOS) {
      removeLimit();
    }
  }

  private void removeLimit() {
    trial = null;
    tracker = null;
    isShedding = false;
    monitor.routes.forEach(route -> monitor.setLimited(route, false));
  }
}
