package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.admission.GatePermit.State;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The state of a {@link WorkerGate}: it moves requests from waiting to running to released.
 * Thread-safe. Futures are completed outside its lock, since they run callers' code.
 */
final class GateQueue {
  /** The rest of {@code maxWaitingCount} is reserved for critical requests. */
  private static final double ORDINARY_QUEUE_SHARE = 0.8;

  /** A queue that drains this fast is a burst, and may exceed {@code maxWaitingCount}. */
  private static final long MAX_BURST_DELAY_NANOS = 50_000_000;

  private final ConcurrencyLimit bounds;
  private final int maxWaitingCount;
  private final long defaultTimeoutNanos;
  private final Scheduler scheduler;
  private final PartitionTable partitions;
  private final LimitEstimator estimator;
  private final ThroughputSampler sampler;
  private final ServerQueueMonitor serverQueue;
  private final CallbackRunner callbacks;
  private final Map<ShedReason, Long> shedCounts = new EnumMap<>(ShedReason.class);
  private long admittedCount;

  GateQueue(
      ConcurrencyLimit bounds,
      int maxWaitingCount,
      QueueDelayLimit delayLimit,
      Scheduler scheduler) {
    this.bounds = bounds;
    this.maxWaitingCount = maxWaitingCount;
    this.defaultTimeoutNanos = delayLimit.defaultTimeout().toNanos();
    this.scheduler = scheduler;
    this.partitions =
        new PartitionTable(bounds, () -> new AdmissionController(delayLimit, scheduler));
    this.estimator = new LimitEstimator(bounds);
    this.sampler = new ThroughputSampler(estimator, partitions, scheduler.nanoTime());
    this.serverQueue = new ServerQueueMonitor(delayLimit);
    this.callbacks = new CallbackRunner(scheduler);
  }

  /** No caller has the returned future yet, so completing it under the lock runs no callback. */
  synchronized CompletableFuture<Permit> submitRequest(AdmissionRequest request) {
    long nowNanos = scheduler.nanoTime();
    RequestContext context = request.context();
    Partition partition = partitions.getPartition(request.partition());
    partition.setPriority(context.priority());
    if (!serverQueue.tryAdmit(request, nowNanos)) {
      return refuseRequest(partition, ShedReason.QUEUE_DELAY);
    }
    boolean canStart =
        partition.waiters.isEmpty() && partitions.hasFreeWorker(partition, estimator.getLimit());
    if (!canStart && isQueueFull(partition, context.priority())) {
      return refuseRequest(partition, ShedReason.QUEUE_FULL);
    }
    Permit controllerPermit = partition.controller.acquire(context.priority(), context.deadline());
    // The controller does not know the limit, so it predicts a wait for a worker that was just
    // added.
    if (controllerPermit.getShedReason() == ShedReason.QUEUE_DELAY
        && (canStart || isBurst(partition, context, nowNanos))) {
      controllerPermit = partition.controller.grantPermit(context.priority());
    }
    ShedReason reason = controllerPermit.getShedReason();
    if (reason != null) {
      return refuseRequest(partition, reason);
    }
    GatePermit permit =
        new GatePermit(this, partition, controllerPermit, context.deadline(), nowNanos);
    partition.recordDecision(/* isShed= */ false);
    if (canStart) {
      startPermit(permit);
      permit.decision.complete(permit);
    } else {
      enqueuePermit(permit);
    }
    return permit.decision;
  }

  void releasePermit(GatePermit permit, boolean isMeasured) {
    updateState(
        () -> {
          if (permit.state != State.RUNNING) {
            return;
          }
          permit.state = State.RELEASED;
          partitions.addWorkers(permit.partition, permit.suspensionCount == 0 ? -1 : 0);
          if (isMeasured) {
            permit.controllerPermit.close();
            long nowNanos = scheduler.nanoTime();
            permit.partition.burstAllowance.recordCompletion(nowNanos);
            sampler.recordCompletion(permit, nowNanos);
          } else {
            permit.controllerPermit.discard();
          }
        });
  }

  /**
   * Adds {@code count}, 1 or -1, to the suspensions of {@code permit}. It takes its worker back
   * without waiting, which a fixed limit does not allow.
   */
  void addSuspensions(GatePermit permit, int count) {
    updateState(
        () -> {
          if (permit.state == State.RUNNING && !bounds.isFixed()) {
            int previousCount = permit.suspensionCount;
            permit.suspensionCount += count;
            partitions.addWorkers(
                permit.partition,
                Integer.signum(previousCount) - Integer.signum(permit.suspensionCount));
          }
        });
  }

  synchronized int getLimit() {
    return estimator.getLimit();
  }

  synchronized long getAdmittedCount() {
    return admittedCount;
  }

  synchronized long getShedCount(ShedReason reason) {
    return shedCounts.getOrDefault(reason, 0L);
  }

  synchronized List<AdmissionController> getControllers() {
    return partitions.getControllers();
  }

  private boolean isBurst(Partition partition, RequestContext context, long nowNanos) {
    return !context.priority().equals(Priority.BACKGROUND)
        && partition.burstAllowance.allowsWaiter(
            partition.waiters.size(),
            partition.getOldestWaitNanos(nowNanos),
            Math.min(context.deadline().getRemainingNanos(), defaultTimeoutNanos),
            nowNanos);
  }

  private boolean isQueueFull(Partition partition, Priority priority) {
    double share = priority.isCritical() ? 1 : ORDINARY_QUEUE_SHARE;
    return partitions.getWaitingCount() >= share * maxWaitingCount
        && (partition.controller.getServiceTimeNanos() == 0
            || partition.controller.getQueueDelayNanos() > MAX_BURST_DELAY_NANOS);
  }

  private CompletableFuture<Permit> refuseRequest(Partition partition, ShedReason reason) {
    if (reason != ShedReason.DEADLINE_EXPIRED) {
      partition.recordDecision(/* isShed= */ true);
      sampler.recordShed(partition);
    }
    return CompletableFuture.completedFuture(recordShed(reason));
  }

  private Permit recordShed(ShedReason reason) {
    shedCounts.merge(reason, 1L, Long::sum);
    return new UntrackedPermit(reason);
  }

  private void startPermit(GatePermit permit) {
    permit.state = State.RUNNING;
    permit.controllerPermit.start();
    partitions.addWorkers(permit.partition, 1);
    permit.startNanos = scheduler.nanoTime();
    permit.startConcurrency = partitions.getWorkerCount();
    admittedCount++;
  }

  private void enqueuePermit(GatePermit permit) {
    partitions.addWaiter(permit);
    if (permit.deadline.getTimeoutNanos() != Deadline.NEVER) {
      permit.expiryTimer =
          scheduler.schedule(permit.deadline.getRemainingNanos(), () -> expirePermit(permit));
    }
    var unused = permit.decision.whenComplete((result, failure) -> removeWaiter(permit));
  }

  private void dequeuePermit(GatePermit permit) {
    partitions.removeWaiter(permit);
    if (permit.expiryTimer != null) {
      permit.expiryTimer.cancel();
    }
  }

  /** Returns whether {@code permit} was still waiting. */
  private synchronized boolean removeWaiter(GatePermit permit) {
    if (permit.state != State.WAITING) {
      return false;
    }
    dequeuePermit(permit);
    permit.state = State.RELEASED;
    permit.controllerPermit.discard();
    return true;
  }

  private void expirePermit(GatePermit permit) {
    Permit refusal;
    synchronized (this) {
      if (!removeWaiter(permit)) {
        return;
      }
      refusal = recordShed(ShedReason.DEADLINE_EXPIRED);
    }
    permit.decision.complete(refusal);
  }

  /** Runs {@code update} under the lock, and then grants the workers that are free. */
  private void updateState(Runnable update) {
    List<Runnable> notifications = new ArrayList<>();
    synchronized (this) {
      update.run();
      for (GatePermit next = partitions.findNextWaiter(estimator.getLimit());
          next != null;
          next = partitions.findNextWaiter(estimator.getLimit())) {
        notifications.add(decideWaiter(next));
      }
    }
    notifications.forEach(callbacks::runCallback);
  }

  /** Starts or refuses {@code permit}, and returns the task that tells its caller. */
  private Runnable decideWaiter(GatePermit permit) {
    if (permit.deadline.isExpired()) {
      removeWaiter(permit);
      Permit refusal = recordShed(ShedReason.DEADLINE_EXPIRED);
      return () -> permit.decision.complete(refusal);
    }
    dequeuePermit(permit);
    startPermit(permit);
    return () -> {
      if (!permit.decision.complete(permit)) {
        permit.discard(); // The caller cancelled after the grant.
      }
    };
  }
}
