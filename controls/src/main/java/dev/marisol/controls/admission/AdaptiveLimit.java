package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Finds limits from latencies and outcomes. docs/library-gate.md has a worked example, and
 * journal/gate-second-design.md the measurements behind each rule.
 *
 * <ol>
 *   <li>There is no limit until twice as many requests run as the throughput needs.
 *   <li>The delayed routes then form a {@link RouteGroup}, and a {@link LimitTrial} halves their
 *       concurrency. If latency does not fall, the service is healthy and has a new baseline.
 *   <li>If latency falls, a {@link LimitTracker} adjusts the limit, and the queue sheds the excess.
 *   <li>Independently, a route whose {@link FailureBreaker} is open runs only a few probes.
 * </ol>
 */
final class AdaptiveLimit implements LimitEstimator {
  /** Random arrivals cause a smaller excess of running requests. */
  static final int MIN_EXCESS_COUNT = 8;

  /** The probes of all failing routes together, unless their usual concurrency allows more. */
  private static final int PROBE_COUNT = 4;

  /** A request is hung once one that started this much later, or ten baselines, has succeeded. */
  private static final long MIN_HANG_NANOS = 1_000_000_000;

  private static final int HANG_BASELINES = 10;

  /** Without a deadline, a request is overdue after this many baselines and the longest wait. */
  private static final int OVERDUE_BASELINES = 100;

  private static final int RECENT_COUNT = 512;
  private static final long MIN_UPDATE_NANOS = 2_000_000;
  private static final long MAX_UPDATE_NANOS = 250_000_000;
  private static final int UPDATES_PER_LATENCY = 16;

  /** An update visits every running request and route, so its interval grows by this for each. */
  private static final long UPDATE_NANOS_PER_VISIT = 2_000;

  private final ConcurrencyLimit bounds;
  private final List<RouteLoad> routes;
  private final List<RouteGroup> groups = new ArrayList<>();

  /** With a configured initial limit there is always one group, of every route. */
  private final boolean isAlwaysLimited;

  /** The running requests, in start order. An update removes those that have ended. */
  private final List<Sample> running = new ArrayList<>();

  /** A ring buffer of the last requests that started, including those that have ended. */
  private final Sample[] recent = new Sample[RECENT_COUNT];

  private int recentIndex;

  /** Whether other requests than background work are delayed. That work then does not start. */
  private boolean isForegroundDelayed;

  private int failingRouteCount;
  private long updateNanos;
  private long hangProbeNanos;
  private long minIntervalNanos = MIN_UPDATE_NANOS;
  private long updateIntervalNanos = MIN_UPDATE_NANOS;

  /** {@code routes} is a live view of the gate's routes. */
  AdaptiveLimit(ConcurrencyLimit bounds, List<RouteLoad> routes, long nowNanos) {
    this.bounds = bounds;
    this.routes = routes;
    this.isAlwaysLimited = bounds.initial() < bounds.max();
    this.updateNanos = nowNanos;
    this.hangProbeNanos = nowNanos;
    if (isAlwaysLimited) {
      groups.add(new RouteGroup(bounds, bounds.initial(), nowNanos));
    }
  }

  @Override
  public int getLimit() {
    if (groups.isEmpty() && failingRouteCount == 0) {
      return bounds.max();
    }
    int probeLimit =
        routes.stream()
            .filter(route -> route.breaker.isOpen())
            .mapToInt(route -> getProbeLimit(route, route.timeoutNanos))
            .sum();
    return Math.min(
        bounds.max(), probeLimit + groups.stream().mapToInt(RouteGroup::getLimit).sum());
  }

  @Override
  public Decision decideStart(RouteLoad route, Priority priority, long timeoutNanos) {
    route.isBackground = priority.equals(Priority.BACKGROUND);
    Decision decision;
    if (route.breaker.isOpen()) {
      decision =
          route.countedCount < getProbeLimit(route, timeoutNanos) ? Decision.START : Decision.QUEUE;
    } else if (route.isBackground && isForegroundDelayed) {
      return Decision.QUEUE;
    } else {
      if (isAlwaysLimited) {
        groups.get(0).setMember(route, true);
      }
      decision = route.group == null ? Decision.START : route.group.decideStart(route);
    }
    return decision != Decision.START && isHangProbeDue(route) ? Decision.START : decision;
  }

  /**
   * If every slot may be held by a hung request, only a new request can show that. The routes share
   * one such probe per interval, since one for each would keep an overloaded service from draining.
   */
  private boolean isHangProbeDue(RouteLoad route) {
    return route.countedCount > 0
        && updateNanos - hangProbeNanos >= MIN_HANG_NANOS
        && updateNanos - route.lastStartNanos > getHangNanos(route)
        && route.getStallNanos(updateNanos) > getHangNanos(route);
  }

  /** Returns the usual concurrency, unless timeouts at it would be over 1/8 of the usual rate. */
  private int getProbeLimit(RouteLoad route, long timeoutNanos) {
    int share = Math.max(bounds.min(), PROBE_COUNT / Math.max(1, failingRouteCount));
    return Math.max(
        share, (int) Math.min(1.25 * route.usualConcurrency, route.usualRate * timeoutNanos / 8));
  }

  private static double getHangNanos(RouteLoad route) {
    return route.baselineNanos == 0
        ? GateQueue.MAX_WAIT_NANOS
        : Math.max(MIN_HANG_NANOS, HANG_BASELINES * route.baselineNanos);
  }

  @Override
  public double getReservedNanos(RouteLoad route, long timeoutNanos) {
    LimitTrial trial = route.group == null ? null : route.group.getTrial();
    if (trial == null) {
      return timeoutNanos;
    }
    // The latency may still be rising. A service that declares its healthy latency expects that.
    double reservedNanos =
        Math.min(
            Math.max(
                (route.healthyShare.isPresent() ? 0.7 : 0.5) * timeoutNanos,
                trial.getMaxLatencyNanos()),
            route.getHealthyShare() * timeoutNanos);
    return Math.max(reservedNanos, 2 * route.baselineNanos);
  }

  @Override
  public void recordStart(Sample sample) {
    RouteLoad route = sample.route;
    if (isHangProbeDue(route)) {
      hangProbeNanos = updateNanos;
    }
    setCounted(sample, true);
    shortenUpdateInterval(route.baselineNanos);
    running.add(sample);
    recent[recentIndex] = sample;
    recentIndex = (recentIndex + 1) % RECENT_COUNT;
    if (route.group != null) {
      route.group.recordStart(sample);
    }
    route.recordStart(sample, running.size());
  }

  @Override
  public void recordEnd(Sample sample, Outcome outcome, long nowNanos) {
    RouteLoad route = sample.route;
    // An error that comes as fast as an answer is no sign of a queue.
    double slowNanos = Math.min((double) sample.timeoutNanos, 1.5 * route.baselineNanos);
    boolean isFailure =
        outcome == Outcome.ERROR
            && sample.activeNanos > Math.max(Sample.MIN_FAILURE_NANOS, slowNanos);
    if (sample.outcome == Outcome.PENDING) {
      sample.outcome = outcome == Outcome.ERROR && !isFailure ? Outcome.IGNORED : outcome;
      setCounted(sample, false);
      route.recordOutcome(sample, nowNanos);
    } else if (isFailure) {
      sample.outcome = Outcome.ERROR;
    }
    if (isFailure) {
      route.breaker.recordFailure(sample);
    }
    boolean isLateAnswer = sample.isOverdue && sample.mayBeLongPoll && outcome == Outcome.SUCCESS;
    if (route.recordLateness(sample, isLateAnswer, nowNanos)
        && route.breaker.recordLongPoll(nowNanos)) {
      route.setBaseline(Math.max(route.baselineNanos, (double) sample.activeNanos));
      if (route.group != null) {
        route.group.setMember(route, false);
      }
    }
  }

  @Override
  public void setCounted(Sample sample, boolean isCounted) {
    if (sample.isCounted != isCounted) {
      int change = isCounted ? 1 : -1;
      sample.isCounted = isCounted;
      sample.route.countedCount += change;
      if (sample.route.group != null) {
        sample.route.group.addCount(sample.route, change);
      }
    }
  }

  @Override
  public void recordFullServer(RouteLoad route) {
    RouteGroup group = route.group;
    if (group != null && group.getTrial() == null && group.getCount() < group.getLimit()) {
      group.beginTrial(listRecentSamples(), updateNanos);
    }
    if (group != null && group.getTrial() != null) {
      group.getTrial().enforceLimit();
    }
  }

  @Override
  public long getUpdateIntervalNanos() {
    return updateIntervalNanos;
  }

  @Override
  public void updateLimit(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < updateIntervalNanos) {
      return;
    }
    updateNanos = nowNanos;
    measureRequests();
    for (RouteGroup group : List.copyOf(groups)) {
      if (!isAlwaysLimited && !group.routes.isEmpty()) {
        group.selectRoutes(routes, group.getTrial() != null, nowNanos);
      }
      boolean wasInTrial = group.getTrial() != null;
      if (!group.updateLimit(nowNanos) || group.routes.isEmpty()) {
        endGroup(group, wasInTrial);
      }
    }
    routes.forEach(this::updateBreaker);
    boolean isTrialDue = findDelays();
    routes.forEach(route -> route.advanceTime(elapsedNanos, nowNanos));
    if (isTrialDue && !isAlwaysLimited) {
      RouteGroup group = new RouteGroup(bounds, bounds.max(), nowNanos);
      group.selectRoutes(routes, /* isInTrial= */ true, nowNanos);
      group.beginTrial(listRecentSamples(), nowNanos);
      groups.add(group);
    }
  }

  /** Updates {@link #isForegroundDelayed}, and returns whether the unlimited routes are delayed. */
  private boolean findDelays() {
    double excessCount = 0;
    double foregroundExcessCount = 0;
    double knownLimitShare = 0;
    double usualCount = 0;
    for (RouteLoad route : routes) {
      foregroundExcessCount += route.isBackground ? 0 : route.getExcessCount();
      if (route.group == null && !route.breaker.isOpen()) {
        excessCount += route.getExcessCount();
        usualCount += route.usualConcurrency;
        knownLimitShare += route.getKnownLimitShare();
      }
    }
    isForegroundDelayed = foregroundExcessCount > MIN_EXCESS_COUNT;
    // At a known low concurrency, random arrivals cause less: two standard deviations.
    double randomCount = usualCount == 0 ? MIN_EXCESS_COUNT : 3 + 2 * Math.sqrt(usualCount);
    return excessCount > Math.min(MIN_EXCESS_COUNT, randomCount) || knownLimitShare > 1;
  }

  private void endGroup(RouteGroup group, boolean wasInTrial) {
    if (!isAlwaysLimited || wasInTrial) {
      group.dissolve();
      groups.remove(group);
      if (isAlwaysLimited) {
        groups.add(new RouteGroup(bounds, bounds.initial(), updateNanos));
      }
    }
  }

  /** Updates the ages, and frees the slots of requests that are paused, hung or long polls. */
  private void measureRequests() {
    for (RouteLoad route : routes) {
      route.totalAgeNanos = 0;
      route.maxAgeNanos = 0;
      route.firstPendingSequence = route.startCount;
    }
    running.removeIf(sample -> sample.outcome != Outcome.PENDING);
    for (Sample sample : running) {
      RouteLoad route = sample.route;
      boolean isPaused = sample.measureActiveTime(updateNanos);
      if (sample.mayBeLongPoll && !sample.isOverdue && sample.activeNanos > Sample.MAX_POLL_NANOS) {
        sample.activeNanos = Sample.MAX_POLL_NANOS;
        recordEnd(sample, Outcome.SUCCESS, updateNanos);
        continue;
      }
      if (!sample.isOverdue && isOverdue(sample)) {
        sample.isOverdue = true;
        route.breaker.recordFailure(sample);
      }
      sample.isHung |=
          Math.min(sample.activeNanos, route.successStartNanos - sample.startNanos)
              > getHangNanos(route);
      setCounted(sample, !isPaused && !sample.isHung);
      // The breaker counts in start order, and a hung request without a deadline may never end.
      if (!isPaused && !sample.isOverdue && (sample.hasDeadline || !sample.isHung)) {
        route.firstPendingSequence = Math.min(route.firstPendingSequence, sample.sequence);
      }
      if (sample.isCounted) {
        route.totalAgeNanos += sample.activeNanos;
        route.maxAgeNanos = Math.max(route.maxAgeNanos, sample.activeNanos);
      }
    }
    minIntervalNanos = MIN_UPDATE_NANOS + UPDATE_NANOS_PER_VISIT * (running.size() + routes.size());
    updateIntervalNanos = Math.max(minIntervalNanos, MAX_UPDATE_NANOS);
    for (RouteLoad route : routes) {
      if (route.countedCount > 0) {
        shortenUpdateInterval(Math.max(route.baselineNanos, route.getMeanAgeNanos() / 4));
      }
    }
  }

  /** Lets updates follow a route whose requests take {@code latencyNanos}. */
  private void shortenUpdateInterval(double latencyNanos) {
    long intervalNanos = Math.max(minIntervalNanos, (long) (latencyNanos / UPDATES_PER_LATENCY));
    updateIntervalNanos = Math.min(updateIntervalNanos, intervalNanos);
  }

  /** Without a deadline, only a request of a route that has stopped answering is overdue. */
  private boolean isOverdue(Sample sample) {
    RouteLoad route = sample.route;
    return !sample.mayBeLongPoll
        && (sample.hasDeadline
            ? sample.activeNanos > Math.max(Sample.MIN_FAILURE_NANOS, sample.timeoutNanos)
            : Math.min(sample.activeNanos, updateNanos - route.successNanos)
                > Math.max(GateQueue.MAX_WAIT_NANOS, OVERDUE_BASELINES * route.baselineNanos));
  }

  /** A failing route leaves its group. It resumes under a limit, since the overload may last. */
  private void updateBreaker(RouteLoad route) {
    boolean wasOpen = route.breaker.isOpen();
    route.breaker.countRequests(route.firstPendingSequence, updateNanos);
    if (route.breaker.isOpen() == wasOpen) {
      return;
    }
    failingRouteCount += wasOpen ? -1 : 1;
    if (!wasOpen) {
      route.drainMeter.reset(updateNanos);
    }
    if (route.group != null) {
      route.group.setMember(route, false);
    } else if (wasOpen && !isAlwaysLimited && !route.breaker.isPollRoute()) {
      double drainedCount = route.drainMeter.estimateConcurrency(updateNanos);
      int limit =
          Math.max(
              getProbeLimit(route, route.timeoutNanos) + 1,
              (int) Math.min(bounds.max(), Math.ceil(drainedCount)));
      RouteGroup group =
          groups.stream()
              .filter(other -> other.hasJustResumed(updateNanos))
              .findFirst()
              .orElse(null);
      if (group == null) {
        group = RouteGroup.createResumed(bounds, limit, updateNanos);
        groups.add(group);
      }
      group.setMember(route, true);
    }
  }

  /** Returns the last requests, including those that have ended, in start order. */
  private List<Sample> listRecentSamples() {
    return IntStream.range(0, RECENT_COUNT)
        .mapToObj(index -> recent[(recentIndex + index) % RECENT_COUNT])
        .filter(Objects::nonNull)
        .toList();
  }
}
