package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.Timer;
import dev.marisol.controls.admission.GatePermit.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link WorkerGate}: it moves requests from waiting to running to released.
 * Thread-safe. Futures are completed outside its lock, since they run callers' code.
 */
final class GateQueue {
  /** The rest of {@code maxWaitingCount} is reserved for critical requests. */
  private static final double ORDINARY_QUEUE_SHARE = 0.8;

  /** A queue that drains this fast is a burst, and may exceed {@code maxWaitingCount}. */
  private static final long MAX_BURST_DELAY_NANOS = 50_000_000;

  /** Of the limit for a burst. The rest is for the wait in the kernel, which is not measured. */
  private static final double SERVER_QUEUE_SHARE = 0.7;

  /** A shorter delay of a suspension is not worth a timer. */
  private static final long MIN_SUSPENSION_DELAY_NANOS = 2_000_000;

  private static final int MEAN_WINDOW_SIZE = 8;

  /** An overload has ended once its routes have not been shed for this long. */
  private static final long OVERLOAD_END_NANOS = 250_000_000;

  /** Bounds every wait, in case running requests never end. */
  static final long MAX_WAIT_NANOS = 30_000_000_000L;

  final Scheduler scheduler;
  private final ConcurrencyLimit bounds;
  private final int maxWaitingCount;
  private final QueueDelayLimit delayLimit;
  private final PartitionTable partitions;
  private final AdaptiveLimit limit;
  private final ShedPolicy serverQueuePolicy;
  private final CallbackRunner callbacks;
  private final Map<ShedReason, Long> shedCounts = new EnumMap<>(ShedReason.class);
  private final RetryingLock lock = new RetryingLock();

  /**
   * Requests that the queue refused under a provisional limit, in arrival order. The newest takes a
   * worker that no waiter needs. All start if the limit is refuted, and are shed if it is
   * confirmed.
   */
  private final Deque<GatePermit> deferredPermits = new ArrayDeque<>();

  private long admittedCount;
  private int runningCount;

  GateQueue(
      ConcurrencyLimit bounds,
      int maxWaitingCount,
      QueueDelayLimit delayLimit,
      Scheduler scheduler) {
    this.bounds = bounds;
    this.maxWaitingCount = maxWaitingCount;
    this.delayLimit = delayLimit;
    this.scheduler = scheduler;
    this.partitions =
        new PartitionTable(
            bounds,
            () ->
                new Partition(
                    new AdmissionController(delayLimit, scheduler), scheduler.nanoTime()));
    this.limit = new AdaptiveLimit(bounds, partitions::recordOverload, scheduler.nanoTime());
    this.serverQueuePolicy = new ShedPolicy(delayLimit, scheduler);
    this.callbacks = new CallbackRunner(scheduler);
  }

  CompletableFuture<Permit> submitRequest(AdmissionRequest request) {
    return lock.callLocked(() -> decideRequest(request));
  }

  /**
   * Lifts a limit that holds back what may be long polls, if it was found without them and no other
   * route needs it any more. They would keep it in use, and so from expiring.
   */
  private void suspendUnrelatedLimit(Partition partition) {
    updateState(
        () -> {
          if (isLimitUnrelated(partition, scheduler.nanoTime())) {
            limit.suspendLimit();
          }
        });
  }

  private boolean isLimitUnrelated(Partition partition, long nowNanos) {
    return limit.isLowered()
        && partition.wasAbsentFromOverload
        && partition.startsLongWaits(nowNanos)
        && !partitions.hasShedOtherRoute(partition, nowNanos - OVERLOAD_END_NANOS);
  }

  /** Like {@link #submitRequest}, but refuses the request only once its wait has expired. */
  CompletableFuture<Permit> enqueueRequest(AdmissionRequest request) {
    return lock.callLocked(
        () -> {
          Partition partition = partitions.getPartition(request.partition());
          Permit granted =
              partition.controller.grantPermit(request.context().priority(), /* isProbe= */ false);
          return startOrEnqueue(
              new GatePermit(this, partition, granted, request, scheduler.nanoTime()));
        });
  }

  /** No caller has the returned future yet, so completing it under the lock runs no callback. */
  private CompletableFuture<Permit> decideRequest(AdmissionRequest request) {
    long nowNanos = scheduler.nanoTime();
    RequestContext context = request.context();
    Partition partition = partitions.getPartition(request.partition());
    partition.setPriority(context.priority());
    AdmissionRequest serverRequest = findServerRequest(request);
    partition.recordServerLoad(serverRequest.busyThreadShare());
    // A thread pool bounds a cold server already, and waiters would use up its threads.
    if (serverRequest.busyThreadShare() == 0
        && limit.tryBeginSlowStart(
            request.serverQueueNanos(), partitions.getWorkerCount(), nowNanos)) {
      scheduler.schedule(SlowStart.DURATION_NANOS, this::endSlowStart);
    }
    if (!isServerQueueShort(request)) {
      return refuseRequest(ShedReason.QUEUE_DELAY);
    }
    if (serverRequest.isServerFull()
        && isBlockingServer(partition, context, serverRequest, nowNanos)) {
      long serviceNanos = partition.controller.getServiceTimeNanos();
      if (serviceNanos > 0
          && serviceNanos < delayLimit.defaultTimeout().toNanos() / 2
          && partition.mayBeContended(nowNanos)
          && partitions.getWorkerCount() > partitions.getHungCount()) {
        limit.recordFullServer(partition, partitions.getWorkerCount(), nowNanos);
      }
      return refuseRequest(ShedReason.QUEUE_FULL);
    }
    if (partition.slowdownDetector.isStalled(context.deadline().getTimeoutNanos(), nowNanos)) {
      return refuseRequest(ShedReason.DEADLINE_UNREACHABLE);
    }
    if (!limit.isProvisional()
        && partitions.displacesHigherPriority(partition, context, nowNanos)) {
      return refuseRequest(ShedReason.QUEUE_DELAY);
    }
    boolean canStart = canStart(partition);
    if (!canStart) {
      partition.limitedNanos = nowNanos;
      if (isLimitUnrelated(partition, nowNanos)) {
        // The waiters that this starts must be told outside the lock.
        scheduler.schedule(0, () -> suspendUnrelatedLimit(partition));
      }
      if (!bounds.isFixed()
          && partitions.isBelowMaximum()
          && partition.isProbeDue(nowNanos)
          && !context.deadline().isExpired()) {
        // The controller would take a probe's start for the end of the stall.
        GatePermit probe =
            new GatePermit(this, partition, UntrackedPermit.GRANTED, request, nowNanos);
        startPermit(probe);
        return CompletableFuture.completedFuture(probe);
      }
      if (partitions.getWorkerCount() > partition.runningPermits.size()) {
        partition.controller.shareWorkers();
      }
      if (isQueueFull(partition, context.priority())) {
        partition.controller.recordFullQueue(context.priority(), context.deadline());
        return deferOrRefuse(request, partition, ShedReason.QUEUE_FULL);
      }
    }
    Permit controllerPermit =
        canStart && !context.deadline().isExpired()
            ? partition.controller.grantPermit(context.priority(), /* isProbe= */ false)
            : partition.controller.acquire(context, Long.MAX_VALUE);
    ShedReason reason = controllerPermit.getShedReason();
    if (reason != null) {
      return deferOrRefuse(request, partition, reason);
    }
    return startOrEnqueue(new GatePermit(this, partition, controllerPermit, request, nowNanos));
  }

  private boolean canStart(Partition partition) {
    return partition.waiters.isEmpty() && partitions.hasFreeWorker(partition, limit.getLimit());
  }

  private CompletableFuture<Permit> startOrEnqueue(GatePermit permit) {
    if (canStart(permit.partition)) {
      startPermit(permit);
      permit.decision.complete(permit);
    } else {
      partitions.addWaiter(permit);
      startWait(permit);
    }
    return permit.decision;
  }

  private CompletableFuture<Permit> deferOrRefuse(
      AdmissionRequest request, Partition partition, ShedReason reason) {
    partition.shedNanos = scheduler.nanoTime();
    int requestCount =
        partitions.getWorkerCount() + partitions.getWaitingCount() + deferredPermits.size();
    if (!limit.isProvisional()
        || requestCount >= limit.getFallbackLimit()
        || findServerRequest(request).isServerFull()
        || request.context().deadline().isExpired()) {
      return refuseRequest(reason);
    }
    GatePermit permit =
        new GatePermit(this, partition, new UntrackedPermit(reason), request, scheduler.nanoTime());
    deferredPermits.add(permit);
    startWait(permit);
    return permit.decision;
  }

  /** An inner gate takes the state of the server from the request that an adapter admitted. */
  private static AdmissionRequest findServerRequest(AdmissionRequest request) {
    return request.busyThreadShare() > 0
        ? request
        : Objects.requireNonNullElse(CurrentPermit.findRequest(), request);
  }

  void releasePermit(GatePermit permit, boolean isMeasured) {
    updateState(
        () -> {
          if (permit.state != State.RUNNING) {
            return;
          }
          permit.state = State.RELEASED;
          partitions.setRunning(permit, false);
          partitions.setHung(permit, false);
          runningCount--;
          permit.partition.openCount--;
          LatencySample sample = Objects.requireNonNull(permit.sample);
          sample.isIgnored |= !isMeasured;
          boolean wasPending = sample.isPending;
          permit.partition.slowdownDetector.recordEnd(sample);
          if (isMeasured) {
            recordCompletion(permit, sample, wasPending);
          } else {
            permit.controllerPermit.discard();
          }
        });
  }

  private void recordCompletion(GatePermit permit, LatencySample sample, boolean wasPending) {
    Partition partition = permit.partition;
    long nowNanos = scheduler.nanoTime();
    long elapsedNanos = nowNanos - sample.startNanos;
    sample.latencyNanos = sample.getAgeNanos(nowNanos);
    partition.previousServiceNanos = partition.controller.getServiceTimeNanos();
    if (partition.recordCompletion(elapsedNanos, limit.isProvisional(), nowNanos)) {
      sample.isIgnored = partition.isMixed();
      permit.controllerPermit.discard();
    } else {
      permit.controllerPermit.close();
    }
    partition.peakLatency.addSample(elapsedNanos, nowNanos);
    if (sample.hasPaused) {
      partition.unsuspendedNanos +=
          (sample.latencyNanos - partition.unsuspendedNanos) / MEAN_WINDOW_SIZE;
    }
    releaseHungWorkers(sample, nowNanos);
    if (wasPending && !sample.isIgnored && !bounds.isFixed()) {
      double pendingShare =
          (double) partition.slowdownDetector.getPendingCount() / Math.max(1, partition.openCount);
      limit.recordContention(
          partition.lateQueueDetector.recordCompletion(sample, pendingShare, nowNanos), nowNanos);
    }
    limit.recordCompletion(sample, partitions.getWorkerCount(), nowNanos);
  }

  /**
   * Takes out of an adaptive limit the requests that were long overdue when {@code completed}
   * started. It has overtaken them, so they are in no queue that the limit could shorten.
   */
  private void releaseHungWorkers(LatencySample completed, long nowNanos) {
    Partition partition = completed.partition;
    while (!bounds.isFixed() && !partition.runningPermits.isEmpty()) {
      GatePermit oldest = partition.runningPermits.iterator().next();
      long leadNanos = completed.startNanos - Objects.requireNonNull(oldest.sample).startNanos;
      if (!partition.exceedsHangTimeout(leadNanos, nowNanos)) {
        return;
      }
      partitions.setRunning(oldest, false);
      partitions.setHung(oldest, true);
      oldest.controllerPermit.discard();
    }
  }

  void markAsynchronous(GatePermit permit) {
    lock.callLocked(() -> Objects.requireNonNull(permit.sample).isAsynchronous = true);
  }

  /** Returns the routes that may be long polls. */
  List<String> findLongWaitRoutes() {
    return lock.callLocked(() -> partitions.findLongWaitRoutes(scheduler.nanoTime()));
  }

  /** Returns whether a limit is known, or a route not in {@code excludedRoutes} is delayed. */
  boolean mayBeOverloaded(Set<String> excludedRoutes) {
    return lock.callLocked(
        () ->
            limit.getLimit() < bounds.initial()
                || partitions.hasDelayedRoute(excludedRoutes, scheduler.nanoTime()));
  }

  /** Frees the workers of up to {@code maxCount} of the oldest requests of {@code route}. */
  void suspendRequests(String route, int maxCount) {
    updateState(
        () -> {
          for (GatePermit permit :
              partitions.getPartition(route).runningPermits.stream().limit(maxCount).toList()) {
            Objects.requireNonNull(permit.sample).isIgnored = true;
            permit.controllerPermit.discard();
            permit.suspensionCount++;
            partitions.setRunning(permit, false);
          }
        });
  }

  /** Returns how many requests of {@code route} have started and not ended. */
  int getOpenCount(String route) {
    return lock.callLocked(() -> partitions.getPartition(route).openCount);
  }

  /** Returns how many of those are suspended. */
  int getSuspendedCount(String route) {
    return lock.callLocked(
        () -> {
          Partition partition = partitions.getPartition(route);
          return partition.openCount
              - partition.runningPermits.size()
              - partition.hungPermits.size();
        });
  }

  /** Returns whether {@code route} has been measured, and its requests do not wait long. */
  boolean isFastRoute(String route) {
    return lock.callLocked(
        () -> {
          Partition partition = partitions.getPartition(route);
          long serviceNanos = partition.controller.getServiceTimeNanos();
          return serviceNanos > 0
              && serviceNanos < Partition.LONG_WAIT_NANOS
              && !partition.hasLongWaits(scheduler.nanoTime());
        });
  }

  /** Returns the time since a request of {@code route} last started, or since its first arrived. */
  long getNanosSinceStart(String route) {
    return lock.callLocked(
        () -> scheduler.nanoTime() - partitions.getPartition(route).lastStartNanos);
  }

  /** Returns the mean service time of the route, or 0 if that may be a wait for an event. */
  long getWorkNanos(GatePermit permit) {
    return lock.callLocked(
        () ->
            Objects.requireNonNull(permit.sample).isAsynchronous
                ? 0
                : permit.partition.controller.getServiceTimeNanos());
  }

  /**
   * Excludes the time until the result is closed from the latency of {@code permit}, and frees its
   * worker. That is delayed by the time that such requests run outside their suspensions. Otherwise
   * one worker would admit the whole queue, which then runs at once.
   */
  Permit suspendPermit(GatePermit permit) {
    LatencySample sample = Objects.requireNonNull(permit.sample);
    long delayNanos =
        lock.callLocked(
            () -> {
              if (!canSuspend(permit)) {
                return -1L;
              }
              sample.startPause(scheduler.nanoTime());
              return permit.partition.unsuspendedNanos;
            });
    if (delayNanos < 0) {
      return UntrackedPermit.GRANTED;
    }
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    suspendUntilDone(permit, end, delayNanos, scheduler);
    return new NotifyingPermit(
        UntrackedPermit.GRANTED,
        () -> {
          updateState(() -> sample.endPause(scheduler.nanoTime()));
          end.complete(true);
        });
  }

  /** Frees the worker of {@code permit} from {@code delayNanos} on until {@code end} completes. */
  void suspendUntilDone(
      GatePermit permit, CompletableFuture<?> end, long delayNanos, Scheduler timers) {
    Runnable suspension =
        () -> {
          addSuspensions(permit, 1);
          var unused = end.whenComplete((value, failure) -> addSuspensions(permit, -1));
        };
    if (delayNanos < MIN_SUSPENSION_DELAY_NANOS) {
      suspension.run();
    } else {
      Timer timer = timers.schedule(delayNanos, suspension);
      var unused = end.whenComplete((value, failure) -> timer.cancel());
    }
  }

  private boolean canSuspend(GatePermit permit) {
    return permit.state == State.RUNNING
        && !bounds.isFixed()
        && !permit.partition.hungPermits.contains(permit);
  }

  /** Includes suspended and hung requests. */
  int getRunningCount() {
    return lock.callLocked(() -> runningCount);
  }

  /**
   * Adds {@code count}, 1 or -1, to the suspensions of {@code permit}. It takes its worker back
   * without waiting, which a fixed limit does not allow.
   */
  private void addSuspensions(GatePermit permit, int count) {
    updateState(
        () -> {
          if (canSuspend(permit)) {
            permit.suspensionCount += count;
            partitions.setRunning(permit, permit.suspensionCount == 0);
          }
        });
  }

  boolean isFixed() {
    return bounds.isFixed();
  }

  int getMaxLimit() {
    return bounds.max();
  }

  int getLimit() {
    return lock.callLocked(limit::getLimit);
  }

  int getDeferredCount() {
    return lock.callLocked(deferredPermits::size);
  }

  long getAdmittedCount() {
    return lock.callLocked(() -> admittedCount);
  }

  long getShedCount(ShedReason reason) {
    return lock.callLocked(() -> shedCounts.getOrDefault(reason, 0L));
  }

  List<AdmissionController> getControllers() {
    return lock.callLocked(partitions::getControllers);
  }

  /** Refusals are fast, so they drain the server's queue, which the gate cannot bound. */
  private boolean isServerQueueShort(AdmissionRequest request) {
    RequestContext context = request.context();
    long timeoutNanos = context.deadline().getTimeoutNanos();
    if (request.serverQueueNanos() == 0 || timeoutNanos == 0) {
      return true;
    }
    Deadline deadlineOnArrival = Deadline.of(() -> 0, 0, timeoutNanos);
    return serverQueuePolicy.tryAdmit(
        context.priority(),
        deadlineOnArrival,
        (double) request.serverQueueNanos(),
        SERVER_QUEUE_SHARE * delayLimit.getMaxWaitNanos(context.priority(), deadlineOnArrival),
        0,
        /* isChanging= */ false);
  }

  /**
   * The server's last tenth of threads is kept from a route that holds many of them for unusually
   * long. A route that is always slow may use them all, until requests wait for a thread.
   */
  private boolean isBlockingServer(
      Partition partition, RequestContext context, AdmissionRequest serverRequest, long nowNanos) {
    long ageNanos = partition.getOldestAgeNanos(nowNanos);
    boolean hasThreadQueue =
        serverRequest.isServerExhausted()
            && serverRequest.serverQueueNanos() > delayLimit.promptShedTime().toNanos();
    return ageNanos
            > delayLimit.getLimitNanos(
                context.priority(), context.deadline(), Double.POSITIVE_INFINITY)
        && (hasThreadQueue || ageNanos > partition.getOverdueAgeNanos(nowNanos))
        && partitions.isAmongLargest(partition);
  }

  private boolean isQueueFull(Partition partition, Priority priority) {
    double share = priority.isCritical() ? 1 : ORDINARY_QUEUE_SHARE;
    return partitions.getWaitingCount() >= share * maxWaitingCount
        && (partition.controller.getServiceTimeNanos() == 0
            || partition.controller.getQueueDelayNanos() > MAX_BURST_DELAY_NANOS);
  }

  private CompletableFuture<Permit> refuseRequest(ShedReason reason) {
    return CompletableFuture.completedFuture(recordShed(reason));
  }

  private Permit recordShed(ShedReason reason) {
    shedCounts.merge(reason, 1L, Long::sum);
    return new UntrackedPermit(reason);
  }

  private void startPermit(GatePermit permit) {
    permit.state = State.RUNNING;
    permit.controllerPermit.start();
    partitions.setRunning(permit, true);
    permit.sample =
        new LatencySample(
            permit.partition,
            partitions.getWorkerCount(),
            scheduler.nanoTime(),
            permit.deadline.getTimeoutNanos());
    permit.partition.lastStartNanos = permit.sample.startNanos;
    permit.partition.slowdownDetector.recordStart(permit.sample);
    limit.recordStart(permit.sample);
    admittedCount++;
    runningCount++;
    permit.partition.openCount++;
  }

  private void startWait(GatePermit permit) {
    permit.expiryTimer =
        scheduler.schedule(
            Math.min(MAX_WAIT_NANOS, permit.deadline.getRemainingNanos()),
            () -> expirePermit(permit));
    var unused =
        permit.decision.whenComplete(
            (result, failure) -> lock.callLocked(() -> removeWaiter(permit)));
  }

  private void dequeuePermit(GatePermit permit) {
    if (permit.controllerPermit.isGranted()) {
      partitions.removeWaiter(permit);
    } else if (deferredPermits.getLast() == permit) {
      deferredPermits.removeLast();
    } else {
      deferredPermits.remove(permit);
    }
    if (permit.expiryTimer != null) {
      permit.expiryTimer.cancel();
    }
  }

  /** Returns whether {@code permit} was still waiting. */
  private boolean removeWaiter(GatePermit permit) {
    if (permit.state != State.WAITING) {
      return false;
    }
    dequeuePermit(permit);
    permit.state = State.RELEASED;
    permit.controllerPermit.discard();
    return true;
  }

  private void endSlowStart() {
    updateState(() -> limit.endSlowStart(partitions.getWorkerCount(), scheduler.nanoTime()));
  }

  private void expirePermit(GatePermit permit) {
    updateState(() -> limit.recordExpiredWaiter(scheduler.nanoTime()));
    ShedReason reason =
        permit.deadline.isExpired() ? ShedReason.DEADLINE_EXPIRED : ShedReason.QUEUE_DELAY;
    Optional<Permit> refusal =
        lock.callLocked(
            () -> removeWaiter(permit) ? Optional.of(recordShed(reason)) : Optional.empty());
    refusal.ifPresent(permit.decision::complete);
  }

  /** Runs {@code update} under the lock, and then grants the workers that are free. */
  private void updateState(Runnable update) {
    lock.callLocked(
            () -> {
              update.run();
              return decideWaiters();
            })
        .forEach(callbacks::runCallback);
  }

  private List<Runnable> decideWaiters() {
    List<Runnable> notifications = new ArrayList<>();
    for (GatePermit next = findNextWaiter(); next != null; next = findNextWaiter()) {
      notifications.add(decideWaiter(next));
    }
    return notifications;
  }

  private @Nullable GatePermit findNextWaiter() {
    GatePermit next = partitions.findNextWaiter(limit.getLimit());
    if (next != null || deferredPermits.isEmpty()) {
      return next;
    }
    return isAtLimit() && limit.isProvisional() ? null : deferredPermits.getLast();
  }

  private boolean isAtLimit() {
    return partitions.getWorkerCount() >= limit.getLimit() || !partitions.isBelowMaximum();
  }

  /** Starts or refuses {@code permit}, and returns the task that tells its caller. */
  private Runnable decideWaiter(GatePermit permit) {
    if (permit.deadline.isExpired()) {
      return refuseWaiter(permit, ShedReason.DEADLINE_EXPIRED);
    }
    ShedReason deferredReason = permit.controllerPermit.getShedReason();
    if (deferredReason != null && isAtLimit()) {
      return refuseWaiter(permit, deferredReason);
    }
    dequeuePermit(permit);
    if (deferredReason != null) {
      permit.controllerPermit =
          permit.partition.controller.grantPermit(permit.priority, /* isProbe= */ false);
    }
    startPermit(permit);
    return () -> completeOrDiscard(permit.decision, permit);
  }

  /** Grants {@code permit}, which this queue did not issue. Call it without a lock. */
  void deliverPermit(CompletableFuture<Permit> decision, Permit permit) {
    callbacks.runCallback(() -> completeOrDiscard(decision, permit));
  }

  private static void completeOrDiscard(CompletableFuture<Permit> decision, Permit permit) {
    if (!decision.complete(permit)) {
      permit.discard(); // The caller cancelled, or got another permit, after the grant.
    }
  }

  private Runnable refuseWaiter(GatePermit permit, ShedReason reason) {
    removeWaiter(permit);
    Permit refusal = recordShed(reason);
    return () -> permit.decision.complete(refusal);
  }
}
