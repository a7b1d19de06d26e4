package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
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
  private static final double ORDINARY_QUEUE_SHARE = 0.8;

  /** A queue that drains this fast is a burst, and may exceed {@code maxWaitingCount}. */
  private static final long MAX_BURST_DELAY_NANOS = 50_000_000;

  /** A route that is this many times faster than another delays it little. */
  private static final int CHEAP_ROUTE_RATIO = 10;

  /** Bounds every wait, in case running requests never end. */
  private static final long MAX_WAIT_NANOS = 30_000_000_000L;

  /** A request without a deadline occupies its slot for at least this long. */
  private static final long MIN_HANG_NANOS = 10_000_000_000L;

  /** While requests wait, the estimator is updated this often, even if nothing else happens. */
  private static final long UPDATE_PERIOD_NANOS = 10_000_000;

  final Scheduler scheduler;
  private final ConcurrencyLimit bounds;
  private final int maxWaitingCount;
  private final QueueDelayLimit delayLimit;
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
  private int runningCount;
  private int waitingCount;
  private boolean isUpdateScheduled;

  GateQueue(
      ConcurrencyLimit bounds,
      int maxWaitingCount,
      QueueDelayLimit delayLimit,
      Scheduler scheduler) {
    this.bounds = bounds;
    this.maxWaitingCount = maxWaitingCount;
    this.delayLimit = delayLimit;
    this.scheduler = scheduler;
    long nowNanos = scheduler.nanoTime();
    this.estimator =
        bounds.isFixed()
            ? new FixedLimit(bounds.max())
            : new AdaptiveLimit(bounds, delayLimit.defaultTimeout().toNanos(), loads, nowNanos);
    this.serverGuard = new ServerGuard(delayLimit, routes.values(), nowNanos);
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
      if (decision == Decision.START || loans.tryBorrow(permit)) {
        startPermit(permit, nowNanos);
        admittedCount++;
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

  /** Starts the request at once, and counts it as shed if enforcement would probably shed it. */
  Permit observeRequest(AdmissionRequest request) {
    lock.lock();
    try {
      long nowNanos = scheduler.nanoTime();
      updateQueue(nowNanos);
      RouteQueue route = findRoute(request, nowNanos);
      RequestContext context = request.context();
      double waitNanos = route.shedEstimate.predictWaitNanos(request, nowNanos);
      if (context.deadline().getRemainingNanos() <= -request.serverQueueNanos()) {
        shedCounts.merge(ShedReason.DEADLINE_EXPIRED, 1L, Long::sum);
      } else if (route.budget.tryAdmit(
          waitNanos, 0, context.priority(), request.getDeadlineOnArrival(), nowNanos)) {
        route.shedEstimate.recordAdmission(request, route, runningCount, bounds.max());
        admittedCount++;
      } else {
        shedCounts.merge(ShedReason.QUEUE_DELAY, 1L, Long::sum);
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
          RouteQueue route = new RouteQueue(delayLimit, nowNanos);
          loads.add(route.load);
          return route;
        });
  }

  /** A task does not wait for an adaptive limit, which its waiting submitter may fill. */
  private Decision decideStart(GatePermit permit, long nowNanos) {
    if (runningCount - loans.getLoanCount() >= bounds.max()) {
      return Decision.QUEUE;
    }
    if (permit.rank == GatePermit.TASK_RANK) {
      return Decision.START;
    }
    Decision decision = estimator.decideStart(permit.route.load, permit.getContext().priority());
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
    if (permit.rank == GatePermit.TASK_RANK) {
      return null; // Its submitter has been admitted, and may wait for it.
    }
    ShedReason serverReason = serverGuard.findShedReason(permit.request, route, decision, nowNanos);
    if (serverReason == ShedReason.QUEUE_FULL) {
      estimator.recordFullServer();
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
    if (route.getWaitingCount() == 0 && route.load.runningCount == 0) {
      return null; // The route gets the next free slot, and nothing else would measure it again.
    }
    if (!route.budget.tryAdmit(
        waitNanos, route.getStartIntervalNanos(), priority, deadline, nowNanos)) {
      return ShedReason.QUEUE_DELAY;
    }
    return waitNanos + route.latencyNanos > deadline.getRemainingNanos()
        ? ShedReason.DEADLINE_UNREACHABLE
        : null;
  }

  private Permit recordShed(ShedReason reason) {
    shedCounts.merge(reason, 1L, Long::sum);
    return new UntrackedPermit(reason);
  }

  private void startPermit(GatePermit permit, long nowNanos) {
    Deadline deadline = permit.getContext().deadline();
    boolean hasDeadline = deadline.getTimeoutNanos() != Deadline.NEVER;
    long timeoutNanos = getTimeoutNanos(permit);
    Sample sample =
        new Sample(
            permit.route.load,
            nowNanos,
            hasDeadline ? timeoutNanos : Math.max(MIN_HANG_NANOS, timeoutNanos),
            hasDeadline);
    permit.sample = sample;
    permit.route.load.runningCount++;
    runningCount++;
    estimator.recordStart(sample);
  }

  private long getTimeoutNanos(GatePermit permit) {
    long timeoutNanos = permit.getContext().deadline().getTimeoutNanos();
    return timeoutNanos != Deadline.NEVER
        ? timeoutNanos
        : Math.max(delayLimit.defaultTimeout().toNanos(), permit.route.load.getHangNanos());
  }

  void releasePermit(GatePermit permit, Outcome outcome) {
    updateState(
        nowNanos -> {
          Sample sample = permit.sample;
          if (sample == null || permit.isReleased) {
            return;
          }
          permit.isReleased = true;
          permit.pausedPermit.resume();
          permit.route.load.runningCount--;
          runningCount--;
          loans.endLoans(permit);
          coldStart.recordEnd();
          long latencyNanos = sample.end(outcome, nowNanos);
          if (sample.outcome == Outcome.SUCCESS && !(sample.isOverdue && sample.isAsynchronous)) {
            permit.route.recordLatency(latencyNanos);
          }
          if (outcome == Outcome.SUCCESS) {
            permit.route.shedEstimate.recordSuccess(nowNanos);
          }
          estimator.recordEnd(sample);
        });
  }

  /** Adds {@code change}, 1 or -1, to the open scopes in which {@code permit} is lent. */
  void addLendCount(GatePermit permit, int change) {
    updateState(nowNanos -> permit.lendCount += change);
  }

  void markAsynchronous(GatePermit permit) {
    updateState(nowNanos -> Objects.requireNonNull(permit.sample).markAsynchronous());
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
      permit.timer =
          scheduler.schedule(
              getMaxDelayNanos(permit), () -> updateState(nowNanos -> endDelay(permit, nowNanos)));
    } else {
      scheduleExpiry(permit, permit.arrivalNanos);
    }
    scheduleUpdate();
  }

  /** Returns a delay that a healthy service can absorb: a quarter of the time left, at most. */
  private long getMaxDelayNanos(GatePermit permit) {
    double remainingNanos =
        (double)
            Math.min(getTimeoutNanos(permit), permit.getContext().deadline().getRemainingNanos());
    double spareNanos = remainingNanos - 2 * permit.route.load.baselineNanos;
    return (long)
        Math.max(0, Math.min(spareNanos, (1 - LimitTrial.HEALTHY_TIMEOUT_SHARE) * remainingNanos));
  }

  private void endDelay(GatePermit permit, long nowNanos) {
    if (!permit.isWaiting) {
      return;
    }
    Decision decision = decideStart(permit, nowNanos);
    if (decision == Decision.QUEUE || decision == Decision.HOLD) {
      scheduleExpiry(permit, nowNanos);
      return;
    }
    // While the service answers quickly, the request can wait for half of its time.
    long waitNanos = nowNanos - permit.arrivalNanos;
    long timeoutNanos = getTimeoutNanos(permit);
    long remainingNanos =
        Math.min(timeoutNanos - waitNanos, permit.getContext().deadline().getRemainingNanos());
    long stepNanos = timeoutNanos / 16;
    if (remainingNanos - stepNanos
        > Math.max(timeoutNanos / 2.0, 2.5 * estimator.getTrialLatencyNanos())) {
      permit.timer =
          scheduler.schedule(
              stepNanos, () -> updateState(laterNanos -> endDelay(permit, laterNanos)));
    } else {
      startWaiter(permit, nowNanos);
    }
  }

  private void scheduleExpiry(GatePermit permit, long nowNanos) {
    Deadline deadline = permit.getContext().deadline();
    permit.timer =
        scheduler.schedule(
            Math.min(
                MAX_WAIT_NANOS - (nowNanos - permit.arrivalNanos), deadline.getRemainingNanos()),
            () ->
                updateState(
                    unused ->
                        shedWaiter(
                            permit,
                            deadline.isExpired()
                                ? ShedReason.DEADLINE_EXPIRED
                                : ShedReason.QUEUE_DELAY)));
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
    startPermit(permit, nowNanos);
    admittedCount++;
    notifications.add(
        () -> {
          if (!Objects.requireNonNull(permit.decision).complete(permit)) {
            permit.discard(); // The caller cancelled after the start.
          }
        });
  }

  /** Updates the limit, and starts the waiters for which it has room. */
  private void updateQueue(long nowNanos) {
    estimator.updateLimit(nowNanos);
    for (GatePermit next = findNextWaiter(nowNanos);
        next != null;
        next = findNextWaiter(nowNanos)) {
      long remainingNanos = next.getContext().deadline().getRemainingNanos();
      if (remainingNanos <= 0) {
        shedWaiter(next, ShedReason.DEADLINE_EXPIRED);
      } else if (next.lender == null
          && remainingNanos
              < Math.min(next.route.latencyNanos, (double) (nowNanos - next.arrivalNanos))) {
        shedWaiter(next, ShedReason.DEADLINE_UNREACHABLE);
      } else {
        startWaiter(next, nowNanos);
        shedOvertakenWaiters(next.rank, nowNanos);
      }
      if (next.sample == null) {
        loans.endLoans(next);
      }
    }
  }

  private @Nullable GatePermit findNextWaiter(long nowNanos) {
    if (waitingCount == 0) {
      return null;
    }
    GatePermit best = null;
    for (RouteQueue route : waitingRoutes) {
      GatePermit candidate = route.getNextWaiter();
      if ((best == null || precedes(candidate, best))
          && decideStart(candidate, nowNanos) == Decision.START) {
        best = candidate;
      }
    }
    return best != null ? best : loans.findBorrower(runningCount, bounds.max(), nowNanos);
  }

  private static boolean precedes(GatePermit first, GatePermit second) {
    if (isCheapBeside(first, second) != isCheapBeside(second, first)) {
      return isCheapBeside(first, second);
    }
    if (first.rank != second.rank) {
      return first.rank > second.rank;
    }
    return first.route.load.runningCount != second.route.load.runningCount
        ? first.route.load.runningCount < second.route.load.runningCount
        : first.arrivalNanos - second.arrivalNanos < 0;
  }

  /**
   * Returns whether {@code permit} may take one slot before {@code other}, whatever their ranks.
   */
  private static boolean isCheapBeside(GatePermit permit, GatePermit other) {
    return permit.rank != Priority.BACKGROUND.level()
        && permit.route.load.runningCount == 0
        && CHEAP_ROUTE_RATIO * permit.route.latencyNanos < other.route.latencyNanos;
  }

  /** Sheds the waiters below {@code rank} that higher ranks have kept waiting for too long. */
  private void shedOvertakenWaiters(int rank, long nowNanos) {
    for (RouteQueue route : List.copyOf(waitingRoutes)) {
      while (route.getWaitingCount() > 0) {
        GatePermit lowest = route.getLowestWaiter();
        RequestContext context = lowest.getContext();
        if (lowest.rank >= rank
            || rank == GatePermit.TASK_RANK
            || nowNanos - lowest.arrivalNanos
                <= delayLimit.getMaxWaitNanos(context.priority(), context.deadline())
            || decideStart(lowest, nowNanos) != Decision.QUEUE) {
          break;
        }
        shedWaiter(lowest, ShedReason.QUEUE_DELAY);
      }
    }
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
    return lock.callLocked(() -> runningCount);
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
            Objects.requireNonNull(permit.sample).isAsynchronous
                ? 0
                : (long) permit.route.latencyNanos);
  }
}
