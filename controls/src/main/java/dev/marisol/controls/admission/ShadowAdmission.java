package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The observe-only mode of a gate. Every request runs at once, while a shadow of it passes through
 * the queue, to be counted as admitted or shed. Thread-safe.
 *
 * <p>Each real completion ends one shadow of its route, so the queue drains at the service's real
 * throughput and sheds what exceeds it. Real latencies would include the backlog that enforcement
 * prevents. Only where the configured maximum is the bottleneck does a shadow hold its worker for
 * its partition's mean service time.
 *
 * <p>The same holds for the wait for a server thread. A shadow waits only for the growth of the
 * real wait that the earlier sheds would not have removed.
 */
@SuppressWarnings("CollectionUndefinedEquality") // A CompletableFuture equals only itself.
final class ShadowAdmission {
  private final GateQueue queue;
  private final Scheduler scheduler;
  private final AtomicInteger inFlightCount = new AtomicInteger();
  private final RetryingLock lock = new RetryingLock();

  /** The decisions of the waiting and running shadows, in arrival order. No set is empty. */
  private final Map<String, Set<CompletableFuture<Permit>>> shadowsByRoute = new HashMap<>();

  /** The wait for a server thread: that of the last request, or -1, and that under enforcement. */
  private long realWaitNanos = -1;

  private long shadowWaitNanos;
  private long lastArrivalNanos;

  ShadowAdmission(GateQueue queue, Scheduler scheduler) {
    this.queue = queue;
    this.scheduler = scheduler;
  }

  /** Returns a granted permit. */
  Permit observeRequest(AdmissionRequest request) {
    boolean exceedsMaximum =
        inFlightCount.incrementAndGet() > queue.getMaxLimit()
            && queue.getLimit() == queue.getMaxLimit();
    CompletableFuture<Permit> decision = lock.callLocked(() -> submitShadow(request));
    GatePermit started = decision.getNow(null) instanceof GatePermit shadow ? shadow : null;
    if (exceedsMaximum && (started == null || getServiceTimeNanos(started) > 0)) {
      var unused = decision.thenAccept(this::simulateService);
      return new NotifyingPermit(UntrackedPermit.GRANTED, inFlightCount::decrementAndGet);
    }
    String route = request.partition();
    lock.callLocked(
        () -> shadowsByRoute.computeIfAbsent(route, name -> new LinkedHashSet<>()).add(decision));
    var unused = decision.thenApply(permit -> permit.isGranted() || removeShadow(route, decision));
    return new NotifyingPermit(
        started == null ? UntrackedPermit.GRANTED : started, () -> endShadow(route, decision));
  }

  private CompletableFuture<Permit> submitShadow(AdmissionRequest request) {
    if (request.serverQueueNanos() == 0 && !request.isServerFull()) {
      return queue.submitRequest(request);
    }
    long nowNanos = scheduler.nanoTime();
    long intervalNanos = realWaitNanos < 0 ? 0 : nowNanos - lastArrivalNanos;
    long growthNanos = realWaitNanos < 0 ? 0 : request.serverQueueNanos() - realWaitNanos;
    realWaitNanos = request.serverQueueNanos();
    lastArrivalNanos = nowNanos;
    shadowWaitNanos = Math.max(0, Math.min(realWaitNanos, shadowWaitNanos + growthNanos));
    RequestContext context = request.context();
    Deadline deadline = context.deadline();
    if (deadline.getTimeoutNanos() != Deadline.NEVER) {
      long elapsedNanos = deadline.getElapsedNanos() - (realWaitNanos - shadowWaitNanos);
      deadline =
          Deadline.of(scheduler, nowNanos - Math.max(0, elapsedNanos), deadline.getTimeoutNanos());
    }
    CompletableFuture<Permit> decision =
        queue.submitRequest(
            new AdmissionRequest(
                context.withDeadline(deadline),
                request.partition(),
                shadowWaitNanos,
                Math.min(AdmissionRequest.FULL_SHARE, request.busyThreadShare())));
    if (!decision.getNow(UntrackedPermit.GRANTED).isGranted()) {
      shadowWaitNanos -= intervalNanos;
    }
    return decision;
  }

  /** Ends a request's own shadow, or the oldest of its route if its own is not running. */
  private void endShadow(String route, CompletableFuture<Permit> ownDecision) {
    inFlightCount.decrementAndGet();
    CompletableFuture<Permit> decision =
        lock.callLocked(
            () -> {
              Set<CompletableFuture<Permit>> shadows = shadowsByRoute.get(route);
              CompletableFuture<Permit> ended =
                  shadows == null || (ownDecision.isDone() && shadows.contains(ownDecision))
                      ? ownDecision
                      : shadows.iterator().next();
              removeShadow(route, ended);
              return ended;
            });
    // A shadow that still waits has no service time to measure.
    var unused = decision.thenAccept(decision.isDone() ? Permit::close : Permit::discard);
  }

  private boolean removeShadow(String route, CompletableFuture<Permit> decision) {
    return lock.callLocked(
        () -> {
          Set<CompletableFuture<Permit>> shadows = shadowsByRoute.get(route);
          boolean isRemoved = shadows != null && shadows.remove(decision);
          shadowsByRoute.remove(route, Set.of());
          return isRemoved;
        });
  }

  private void simulateService(Permit permit) {
    if (permit instanceof GatePermit shadow) {
      scheduler.schedule(
          getServiceTimeNanos(shadow),
          () -> {
            // Not a service time sample: timer latency would accumulate in the mean.
            shadow.controllerPermit.discard();
            shadow.close();
          });
    }
  }

  private static long getServiceTimeNanos(GatePermit shadow) {
    return shadow.partition.controller.getServiceTimeNanos();
  }
}
