package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestFuture;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.admission.LimitEstimator.Decision;
import dev.marisol.controls.admission.Sample.Outcome;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Moves the requests of a {@link WorkerGate} from waiting to running to released, within the limit
 * of a {@link LimitEstimator}. A free slot goes to the highest priority, and among equals to the
 * route with the fewest running requests. Thread-safe. Futures are completed outside the lock,
 * since they run callers' code.
 */
final class GateQueue {
  /** Further names share the default route. */
  private static final int MAX_ROUTE_COUNT = 256;

  /** The rest of {@code maxWaitingCount} is reserved for critical requests. */
  static final double ORDINARY_QUEUE_SHARE = 0.8;

  /** A queue that drains this fast is a burst, and may exceed {@code maxWaitingCount}. */
  static final long MAX_BURST_DELAY_NANOS = 50_000_000;

  /** A waiting request must have this many times the mean latency left. */
  private static final double LATENCY_MARGIN = 1.15;

  /** An unproven limit delays requests only while at most this share of the threads is busy. */
  private static final double MAX_DELAY_THREAD_SHARE = 0.6;

  /** Bounds every wait, in case running requests never end. */
  static final long MAX_WAIT_NANOS = 30_000_000_000L;

  /** Outlasts a round of {@link LimitTracker} at a limit that critical requests fill alone. */
  private static final long MAX_STARVATION_NANOS = 3_000_000_000L;

  /** A request without a deadline is assumed to have at least this many baselines. */
  private static final int TIMEOUT_BASELINES = 20;

  /**
   * A caller's short timeout counts as at least this many baselines. At most half of a healthy
   * route's requests take that long, whatever their distribution, which opens no breaker.
   */
  private static final int MIN_TIMEOUT_BASELINES = 2;

  /** A timeout is short only beside a longer one that another request had within this time. */
  private static final long TIMEOUT_MEMORY_NANOS = 10_000_000_000L;

  /** A delayed request checks this many times in its timeout whether it must start. */
  private static final int DELAY_STEP_COUNT = 16;

  /** While requests wait, the estimator is updated this often, even if nothing else happens. */
  private static final long UPDATE_PERIOD_NANOS = 10_000_000;

  final Scheduler scheduler;
  final InnerGateChecks innerChecks;
  private final ConcurrencyLimit bounds;
  private final int maxWaitingCount;
  private final QueueDelayLimit delayLimit;
  private final long defaultTimeoutNanos;
  private final GateSettings settings;
  private final LimitEstimator estimator;
  private final ServerGuard serverGuard;
  private final ColdStart coldStart = new ColdStart();
  private final PermitLoans loans = new PermitLoans();
  private final CallbackRunner callbacks;
  private final RetryingLock lock = new RetryingLock();
  private final Map<String, RouteQueue> routes = new LinkedHashMap<>();
  private final List<RouteLoad> loads = new ArrayList<>();
  private final Set<RouteQueue> waitingRoutes = new LinkedHashSet<>();
  private final Map<ShedReason, Long> shedCounts = new EnumMap<>(ShedReason.class);

  /** Tells the waiters that were decided under the lock. */
  private List<Runnable> notifications = new ArrayList<>();

  private long admittedCount;
  private long lastStartNanos;

  /** The longest timeout of a request that has started recently, and when that was. */
  private long maxTimeoutNanos;

  private long maxTimeoutStartNanos;

  /** The rank of the last waiter that started. */
  private int lastRank;

  /** When a waiter that {@linkplain GatePermit#isUnsheddable cannot be shed} last started. */
  private long unsheddableStartNanos;

  private int runningCount;
  private int waitingCount;
  private boolean isUpdateScheduled;

  GateQueue(GateSettings settings, Scheduler scheduler) {
    this.settings = settings;
    this.bounds = settings.bounds();
    this.maxWaitingCount = settings.maxWaitingCount();
    this.delayLimit = settings.delayLimit();
    this.defaultTimeoutNanos = delayLimit.defaultTimeout().toNanos();
    this.scheduler = scheduler;
    this.innerChecks = new InnerGateChecks(scheduler);
    long nowNanos = scheduler.nanoTime();
    this.estimator = bounds.isFixed() ? bounds::max : new AdaptiveLimit(bounds, loads, nowNanos);
    this.serverGuard = new ServerGuard(delayLimit, routes.values(), nowNanos);
    this.unsheddableStartNanos = nowNanos;
    this.callbacks = new CallbackRunner(scheduler);
  }

  /**
   * Returns a started permit or a refusal. If the request must wait, it returns a waiting permit
   * with a {@link GatePermit#decision}, or null if {@code mayWait} is false.
   */
  @Nullable Permit submitRequest(
      AdmissionRequest request, CurrentPermit.@Nullable Task submitter, boolean mayWait) {
    lock.lock();
    try {
      long nowNanos = scheduler.nanoTime();
      updateQueue(nowNanos);
      GatePermit permit =
          new GatePermit(this, findRoute(request, nowNanos), request, submitter, nowNanos);
      coldStart.recordArrival(request, runningCount, nowNanos);
      Decision decision = decideStart(permit, nowNanos);
      ShedReason reason = findShedReason(permit, decision, nowNanos);
      if (reason != null) {
        return recordShed(reason);
      }
      if (decision == Decision.DELAY && request.busyThreadShare() > MAX_DELAY_THREAD_SHARE) {
        endDelays(nowNanos);
        decision = Decision.START;
      } else if (decision == Decision.DELAY && mustStart(permit, nowNanos)) {
        decision = Decision.START;
      }
      if (decision == Decision.START || permit.lender != null) {
        startPermit(permit, nowNanos);
        admittedCount += permit.lender == null ? 1 : 0;
      } else if (mayWait) {
        addWaiter(permit, decision);
      } else {
        return null;
      }
      return permit;
    } finally {
      unlockAndNotify();
    }
  }

  /** Returns the refusal that {@code request} would get now, and counts it, or else null. */
  @Nullable Permit findRefusal(AdmissionRequest request) {
    lock.lock();
    try {
      long nowNanos = scheduler.nanoTime();
      updateQueue(nowNanos);
      GatePermit permit =
          new GatePermit(this, findRoute(request, nowNanos), request, null, nowNanos);
      Decision decision = decideStart(permit, nowNanos);
      // Best-effort work would wait behind all others, but it returns with a higher rank.
      ShedReason reason =
          decision != Decision.START && request.context().priority().isBestEffort()
              ? ShedReason.QUEUE_DELAY
              : findShedReason(permit, decision, nowNanos);
      return reason == null ? null : recordShed(reason);
    } finally {
      unlockAndNotify();
    }
  }

  /** Starts the request at once, and counts it as shed if enforcement would probably shed it. */
  Permit observeRequest(AdmissionRequest request) {
    lock.lock();
    try {
      long nowNanos = scheduler.nanoTime();
      updateQueue(nowNanos);
      RouteQueue route = findRoute(request, nowNanos);
      ShedReason reason = route.shedEstimate.decideRequest(request, route, runningCount, nowNanos);
      if (reason == null) {
        admittedCount++;
      } else {
        shedCounts.merge(reason, 1L, Long::sum);
      }
      GatePermit permit = new GatePermit(this, route, request, null, nowNanos);
      startPermit(permit, nowNanos);
      return permit;
    } finally {
      unlockAndNotify();
    }
  }

  private RouteQueue findRoute(AdmissionRequest request, long nowNanos) {
    RouteQueue known = routes.get(request.partition());
    if (known != null) {
      return known;
    }
    return routes.computeIfAbsent(
        routes.size() < MAX_ROUTE_COUNT ? request.partition() : AdmissionRequest.DEFAULT_PARTITION,
        name -> {
          RouteQueue route = new RouteQueue(settings, nowNanos);
          loads.add(route.load);
          return route;
        });
  }

  private Decision decideStart(GatePermit permit, long nowNanos) {
    // No route may take the last tenth of a fixed limit from the others.
    int reservedCount =
        bounds.isFixed() && bounds.max() > 1 && routes.size() > 1
            ? Math.max(1, bounds.max() / 10)
            : 0;
    if (getSlotCount() >= bounds.max()
        || (reservedCount > 0 && permit.route.load.runningCount >= bounds.max() - reservedCount)) {
      return Decision.QUEUE;
    }
    Decision decision =
        estimator.decideStart(
            permit.route.load, permit.getContext().priority(), getMeasuredTimeoutNanos(permit));
    if (decision != Decision.START && isCheapBesideWaiters(permit, nowNanos)) {
      return Decision.START;
    }
    return decision != Decision.QUEUE
            && !bounds.isFixed()
            && coldStart.isHolding(runningCount, nowNanos)
        ? Decision.HOLD
        : decision;
  }

  private @Nullable ShedReason findShedReason(GatePermit permit, Decision decision, long nowNanos) {
    Priority priority = permit.getContext().priority();
    Deadline deadline = permit.getContext().deadline();
    if (deadline.isExpired()) {
      return ShedReason.DEADLINE_EXPIRED;
    }
    RouteQueue route = permit.route;
    if (permit.submitter != null
        && (loans.tryBorrow(permit, canExceedLimit(), /* isStalled= */ false)
            || (decision != Decision.START && loans.isFirstTask(permit)))) {
      return null; // Its submitter has been admitted, and may wait for it.
    }
    ShedReason serverReason = serverGuard.findShedReason(permit.request, route, decision, nowNanos);
    if (serverReason == ShedReason.QUEUE_FULL
        || (decision == Decision.HOLD && coldStart.isHolding(runningCount, nowNanos))) {
      estimator.recordFullServer(route.load);
    }
    if (serverReason != null || decision != Decision.QUEUE) {
      return serverReason;
    }
    double waitNanos = route.predictWaitNanos(permit.rank, nowNanos);
    double queueShare = priority.isCritical() ? 1 : ORDINARY_QUEUE_SHARE;
    if (waitingCount >= queueShare * maxWaitingCount
        && (route.latencyNanos == 0 || waitNanos > MAX_BURST_DELAY_NANOS)) {
      route.budget.recordShed(nowNanos);
      return ShedReason.QUEUE_FULL;
    }
    if (permit.isUnsheddable()) {
      return null; // It would use the pool anyway, and then ahead of the critical waiters.
    }
    if (route.getWaitingCount() == 0 && route.load.runningCount == 0) {
      return null; // The route gets the next free slot, and nothing else would measure it again.
    }
    ShedReason reason =
        !route.budget.tryAdmit(
                waitNanos,
                route.getStartIntervalNanos(),
                route.latencyNanos,
                priority,
                deadline,
                nowNanos)
            ? ShedReason.QUEUE_DELAY
            : waitNanos + LATENCY_MARGIN * route.latencyNanos > deadline.getRemainingNanos()
                ? ShedReason.DEADLINE_UNREACHABLE
                : null;
    return mayWaitUntilDeadline(permit, nowNanos) ? null : reason;
  }

  private boolean mayWaitUntilDeadline(GatePermit permit, long nowNanos) {
    return permit.route.budget.getOverloadNanos(nowNanos) < settings.longQueueNanos()
        && permit.rank > Priority.BACKGROUND.level();
  }

  private Permit recordShed(ShedReason reason) {
    shedCounts.merge(reason, 1L, Long::sum);
    return new UntrackedPermit(reason);
  }

  private int getSlotCount() {
    return runningCount - loans.getLoanCount();
  }

  private boolean canExceedLimit() {
    return !bounds.isFixed() && runningCount < bounds.max();
  }

  private void startPermit(GatePermit permit, long nowNanos) {
    RouteLoad load = permit.route.load;
    boolean hasDeadline = permit.getContext().deadline().getTimeoutNanos() != Deadline.NEVER;
    long timeoutNanos = getTimeoutNanos(permit);
    if (timeoutNanos >= maxTimeoutNanos || nowNanos - maxTimeoutStartNanos > TIMEOUT_MEMORY_NANOS) {
      maxTimeoutNanos = timeoutNanos;
      maxTimeoutStartNanos = nowNanos;
    }
    Sample sample = new Sample(load, nowNanos, getMeasuredTimeoutNanos(permit), hasDeadline);
    permit.sample = sample;
    load.runningCount++;
    runningCount++;
    lastStartNanos = permit.lender == null ? nowNanos : lastStartNanos;
    estimator.recordStart(sample);
    load.lastStartNanos = nowNanos;
    load.recordTimeout(sample, timeoutNanos);
  }

  private long getTimeoutNanos(GatePermit permit) {
    long timeoutNanos = permit.getContext().deadline().getTimeoutNanos();
    return timeoutNanos != Deadline.NEVER
        ? timeoutNanos
        : Math.max(
            defaultTimeoutNanos, (long) (TIMEOUT_BASELINES * permit.route.load.baselineNanos));
  }

  /**
   * Returns the timeout by which a request counts as late in the measurements, which all callers
   * share. One caller's shorter timeout must not make the route's usual latency a failure.
   */
  private long getMeasuredTimeoutNanos(GatePermit permit) {
    long healthyNanos = (long) (MIN_TIMEOUT_BASELINES * permit.route.load.baselineNanos);
    return Math.max(getTimeoutNanos(permit), Math.min(maxTimeoutNanos, healthyNanos));
  }

  void releasePermit(GatePermit permit, Outcome outcome) {
    updateState(
        nowNanos -> {
          Sample sample = permit.sample;
          if (sample == null || permit.isReleased) {
            return;
          }
          permit.isReleased = true;
          GatePermit outer = permit.pausedPermit;
          if (outer != null) {
            notifications.add(() -> outer.queue.setSuspended(outer, false));
          }
          permit.route.load.runningCount--;
          runningCount--;
          loans.endLoans(permit);
          coldStart.recordEnd();
          if (sample.outcome == Outcome.PENDING) {
            sample.measureActiveTime(nowNanos);
          }
          if (outcome == Outcome.SUCCESS) {
            permit.route.shedEstimate.recordSuccess(nowNanos);
            if (sample.outcome == Outcome.PENDING && !sample.isOverdue && !sample.isHung) {
              permit.route.recordLatency(sample.activeNanos);
            }
          }
          estimator.recordEnd(sample, outcome, nowNanos);
        });
  }

  /** Adds {@code change}, 1 or -1, to the open scopes in which {@code permit} is lent. */
  void addLendCount(GatePermit permit, int change) {
    updateState(nowNanos -> permit.lendCount += change);
  }

  void markAsynchronous(GatePermit permit) {
    updateState(nowNanos -> Objects.requireNonNull(permit.sample).mayBeLongPoll = true);
  }

  /** Pauses or resumes {@code permit}, and frees or retakes its slot at once. */
  void setSuspended(GatePermit permit, boolean isSuspended) {
    Sample sample = Objects.requireNonNull(permit.sample);
    updateState(
        nowNanos -> {
          if (isSuspended) {
            sample.beginPause(nowNanos);
          } else {
            sample.endPause(nowNanos);
          }
          estimator.setCounted(sample, !isSuspended && sample.outcome == Outcome.PENDING);
        });
  }

  private void addWaiter(GatePermit permit, Decision decision) {
    permit.isWaiting = true;
    permit.route.addWaiter(permit);
    loans.addWaiter(permit);
    waitingRoutes.add(permit.route);
    waitingCount++;
    permit.decision = new RequestFuture<>();
    var unused = permit.decision.exceptionally(cancellation -> cancelWaiter(permit));
    if (decision == Decision.DELAY) {
      scheduleDelayStep(permit, getSpareNanos(permit, permit.arrivalNanos));
    } else {
      scheduleExpiry(permit, permit.arrivalNanos);
    }
    scheduleUpdate();
  }

  /** Returns how much longer a request can be delayed if the service is healthy. */
  private long getSpareNanos(GatePermit permit, long nowNanos) {
    long timeoutNanos = getTimeoutNanos(permit);
    long remainingNanos =
        Math.min(
            timeoutNanos - (nowNanos - permit.arrivalNanos),
            permit.getContext().deadline().getRemainingNanos());
    return Math.min(
        MAX_WAIT_NANOS - (nowNanos - permit.arrivalNanos),
        (long) (remainingNanos - estimator.getReservedNanos(permit.route.load, timeoutNanos)));
  }

  /** Returns whether a delay would make the request late, and it has a chance without one. */
  private boolean mustStart(GatePermit permit, long nowNanos) {
    return getSpareNanos(permit, nowNanos) <= 0
        && permit.route.getWaitingCount() == 0
        && permit.getContext().deadline().getRemainingNanos()
            > permit.route.load.baselineNanos / 100;
  }

  /** The spare time shrinks as running requests age, so it is computed again after each step. */
  private void scheduleDelayStep(GatePermit permit, long spareNanos) {
    long stepNanos = Math.max(1, Math.min(spareNanos, getTimeoutNanos(permit) / DELAY_STEP_COUNT));
    permit.timer =
        scheduler.schedule(
            stepNanos, () -> updateState(nowNanos -> endDelayStep(permit, nowNanos)));
  }

  private void endDelayStep(GatePermit permit, long nowNanos) {
    if (!permit.isWaiting) {
      return;
    }
    Decision decision = decideStart(permit, nowNanos);
    long spareNanos = getSpareNanos(permit, nowNanos);
    if (permit.getContext().deadline().isExpired()) {
      shedWaiter(permit, ShedReason.DEADLINE_EXPIRED);
    } else if (decision == Decision.QUEUE || decision == Decision.HOLD) {
      scheduleExpiry(permit, nowNanos);
    } else if (decision == Decision.DELAY && spareNanos > 0) {
      scheduleDelayStep(permit, spareNanos);
    } else {
      startWaiter(permit, nowNanos);
    }
  }

  /** Delayed requests hold threads, so they start before a healthy service runs out of those. */
  private void endDelays(long nowNanos) {
    for (RouteQueue route : List.copyOf(waitingRoutes)) {
      while (route.getWaitingCount() > 0
          && decideStart(route.getLowestWaiter(), nowNanos) == Decision.DELAY) {
        startWaiter(route.getLowestWaiter(), nowNanos);
      }
    }
  }

  private void scheduleExpiry(GatePermit permit, long nowNanos) {
    long delayNanos =
        Math.min(
            MAX_WAIT_NANOS - (nowNanos - permit.arrivalNanos),
            permit.getContext().deadline().getRemainingNanos());
    permit.timer =
        scheduler.schedule(
            delayNanos, () -> updateState(laterNanos -> endWait(permit, laterNanos)));
  }

  /** An unproven limit sheds only a request whose deadline has passed. */
  private void endWait(GatePermit permit, long nowNanos) {
    if (permit.getContext().deadline().isExpired()) {
      shedWaiter(permit, ShedReason.DEADLINE_EXPIRED);
    } else if (permit.isWaiting && decideStart(permit, nowNanos) != Decision.QUEUE) {
      startWaiter(permit, nowNanos);
    } else {
      shedWaiter(permit, ShedReason.QUEUE_DELAY);
    }
  }

  private void scheduleUpdate() {
    if (!isUpdateScheduled && waitingCount > 0 && (!bounds.isFixed() || loans.hasWaiters())) {
      isUpdateScheduled = true;
      scheduler.schedule(
          Math.max(UPDATE_PERIOD_NANOS, estimator.getUpdateIntervalNanos()),
          () ->
              updateState(
                  nowNanos -> {
                    isUpdateScheduled = false;
                    scheduleUpdate();
                  }));
    }
  }

  private Permit cancelWaiter(GatePermit permit) {
    updateState(nowNanos -> removeWaiter(permit));
    return permit;
  }

  /** Returns whether {@code permit} was still waiting. */
  private boolean removeWaiter(GatePermit permit) {
    if (!permit.isWaiting) {
      return false;
    }
    permit.isWaiting = false;
    permit.route.removeWaiter(permit);
    loans.removeWaiter(permit);
    if (permit.route.getWaitingCount() == 0) {
      waitingRoutes.remove(permit.route);
    }
    waitingCount--;
    Objects.requireNonNull(permit.timer).cancel();
    return true;
  }

  private void shedWaiter(GatePermit permit, ShedReason reason) {
    if (removeWaiter(permit)) {
      Permit refusal = recordShed(reason);
      notifications.add(() -> Objects.requireNonNull(permit.decision).complete(refusal));
    }
  }

  private void startWaiter(GatePermit permit, long nowNanos) {
    removeWaiter(permit);
    lastRank = permit.rank;
    unsheddableStartNanos = permit.isUnsheddable() ? nowNanos : unsheddableStartNanos;
    startPermit(permit, nowNanos);
    admittedCount += permit.lender == null ? 1 : 0;
    notifications.add(
        () -> {
          if (!Objects.requireNonNull(permit.decision).complete(permit)) {
            permit.discard(); // The caller cancelled after the start.
          }
        });
  }

  /**
   * Updates the limit, sheds the waiters that it leaves no time, and starts those that it admits.
   */
  private void updateQueue(long nowNanos) {
    estimator.updateLimit(nowNanos);
    while (waitingCount > 0) {
      GatePermit next = findNextWaiter(nowNanos);
      if (next == null) {
        return;
      }
      if (next.getContext().deadline().isExpired()) {
        shedWaiter(next, ShedReason.DEADLINE_EXPIRED);
        loans.endLoans(next);
      } else {
        startWaiter(next, nowNanos);
      }
    }
  }

  private @Nullable GatePermit findNextWaiter(long nowNanos) {
    GatePermit best = null;
    for (RouteQueue route : List.copyOf(waitingRoutes)) {
      shedHopelessWaiters(route, nowNanos);
      GatePermit candidate = route.getWaitingCount() == 0 ? null : route.getNextWaiter(nowNanos);
      if (candidate != null
          && (best == null || precedes(candidate, best, nowNanos))
          && decideStart(candidate, nowNanos) == Decision.START) {
        best = candidate;
      }
    }
    return best != null ? best : loans.findBorrower(canExceedLimit(), lastStartNanos, nowNanos);
  }

  /**
   * Sheds the waiters of a proven limit that cannot finish in time, have been overtaken for too
   * long, or joined a queue beyond its bound while the limit was unproven.
   */
  private void shedHopelessWaiters(RouteQueue route, long nowNanos) {
    while (route.getWaitingCount() > 0) {
      GatePermit lowest = route.getLowestWaiter();
      ShedReason reason = findWaiterShedReason(lowest, nowNanos);
      if (reason == null || lowest.submitter != null || !isProven(lowest)) {
        return;
      }
      shedWaiter(lowest, reason);
    }
  }

  private @Nullable ShedReason findWaiterShedReason(GatePermit permit, long nowNanos) {
    RouteQueue route = permit.route;
    Deadline deadline = permit.getContext().deadline();
    long waitNanos = nowNanos - permit.arrivalNanos;
    if (permit.isUnsheddable()) {
      // A refusal lets it pass the limit, which is right only if critical requests starve its kind.
      return Math.min(waitNanos, nowNanos - unsheddableStartNanos) > MAX_STARVATION_NANOS
          ? ShedReason.QUEUE_DELAY
          : null;
    }
    if (mayWaitUntilDeadline(permit, nowNanos)) {
      // The mean latency may still include a stall that has ended. A fifth of the time is left for
      // delays that the gate does not see, since a full queue gives every request the longest wait.
      double neededNanos =
          2 * Math.min(route.latencyNanos, 2 * route.load.baselineNanos) + waitNanos / 4.0;
      return deadline.getRemainingNanos() < neededNanos ? ShedReason.DEADLINE_UNREACHABLE : null;
    }
    double neededNanos = Math.min(LATENCY_MARGIN * route.latencyNanos, 4.0 * waitNanos);
    if (deadline.getRemainingNanos()
        < Math.max(neededNanos, (double) route.load.getStallNanos(nowNanos))) {
      return ShedReason.DEADLINE_UNREACHABLE;
    }
    if (permit.rank < lastRank
        && waitNanos > delayLimit.getMaxWaitNanos(permit.getContext().priority(), deadline)) {
      return ShedReason.QUEUE_DELAY;
    }
    return waitingCount > maxWaitingCount
            && route.getWaitingCount() * route.getStartIntervalNanos() > 2 * MAX_BURST_DELAY_NANOS
        ? ShedReason.QUEUE_FULL
        : null;
  }

  private boolean isProven(GatePermit permit) {
    RouteLoad load = permit.route.load;
    return getSlotCount() >= bounds.max()
        || load.breaker.isOpen()
        || (load.group != null && load.group.isProven());
  }

  private static boolean precedes(GatePermit first, GatePermit second, long nowNanos) {
    boolean isFirstCheap = isCheapBeside(first, second.route, nowNanos);
    if (isFirstCheap != isCheapBeside(second, first.route, nowNanos)) {
      return isFirstCheap;
    }
    if (first.rank != second.rank) {
      return first.rank > second.rank;
    }
    return first.route.load.runningCount != second.route.load.runningCount
        ? first.route.load.runningCount < second.route.load.runningCount
        : first.route.load.lastStartNanos - second.route.load.lastStartNanos < 0;
  }

  /** Returns whether {@code permit} may take one slot before {@code other}, whatever its rank. */
  private static boolean isCheapBeside(GatePermit permit, RouteQueue other, long nowNanos) {
    return permit.rank > Priority.BACKGROUND.level()
        && permit.route.load.runningCount == 0
        && RouteGroup.CHEAP_RATIO * permit.route.getRecentLatencyNanos(nowNanos)
            <= Math.max(other.latencyNanos, (double) other.load.getStallNanos(nowNanos));
  }

  /** Such a request may exceed an adaptive limit, so that it does not wait for a slow one's end. */
  private boolean isCheapBesideWaiters(GatePermit permit, long nowNanos) {
    for (RouteQueue other : waitingRoutes) {
      if (other != permit.route) {
        return other.load.runningCount >= 2 * waitingRoutes.size()
            && isCheapBeside(permit, other, nowNanos);
      }
    }
    return false;
  }

  /** Runs {@code change} under the lock with the current time, and then fills the free slots. */
  private void updateState(LongConsumer change) {
    lock.lock();
    try {
      long nowNanos = scheduler.nanoTime();
      change.accept(nowNanos);
      updateQueue(nowNanos);
    } finally {
      unlockAndNotify();
    }
  }

  private void unlockAndNotify() {
    if (notifications.isEmpty()) {
      lock.unlock();
      return;
    }
    List<Runnable> pending = notifications;
    notifications = new ArrayList<>();
    lock.unlock();
    pending.forEach(callbacks::runCallback);
  }

  int getLimit() {
    return lock.callLocked(estimator::getLimit);
  }

  int getRunningCount() {
    return lock.callLocked(this::getSlotCount);
  }

  int getWaitingCount() {
    return lock.callLocked(() -> waitingCount);
  }

  long getAdmittedCount() {
    return lock.callLocked(() -> admittedCount);
  }

  long getShedCount(ShedReason reason) {
    return lock.callLocked(() -> shedCounts.getOrDefault(reason, 0L));
  }

  /** Returns the highest value of {@code getter} over the routes, or 0 without a route. */
  long findMaxNanos(ToDoubleFunction<RouteQueue> getter) {
    return lock.callLocked(
        () -> (long) routes.values().stream().mapToDouble(getter).max().orElse(0));
  }

  /** Returns the mean service time of the route, or 0 if {@code permit} may be a long poll. */
  long getWorkNanos(GatePermit permit) {
    return lock.callLocked(
        () ->
            Objects.requireNonNull(permit.sample).mayBeLongPoll
                ? 0
                : (long) permit.route.latencyNanos);
  }
}
