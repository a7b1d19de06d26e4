package dev.marisol.controls.admission;

import dev.marisol.controls.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The observe-only mode of a gate. Every request runs at once, while a shadow of it passes through
 * the queue, to be counted as admitted or shed. Thread-safe.
 *
 * <p>A request that starts within the limit runs as it would if the limit were enforced, so its
 * shadow holds a worker until it ends. Any other may be slowed by contention that the limit would
 * prevent, so its shadow holds a worker for its partition's mean service time.
 */
final class ShadowAdmission {
  private final GateQueue queue;
  private final Scheduler scheduler;
  private final AtomicInteger inFlightCount = new AtomicInteger();

  ShadowAdmission(GateQueue queue, Scheduler scheduler) {
    this.queue = queue;
    this.scheduler = scheduler;
  }

  /** Returns a granted permit. */
  Permit observeRequest(AdmissionRequest request) {
    boolean isWithinLimit = inFlightCount.incrementAndGet() <= queue.getLimit();
    CompletableFuture<Permit> decision = queue.submitRequest(request);
    if (decision.getNow(null) instanceof GatePermit shadow
        && (isWithinLimit || getServiceTimeNanos(shadow) == 0)) {
      return new NotifyingPermit(shadow, inFlightCount::decrementAndGet);
    }
    var unused = decision.thenAccept(this::simulateService);
    return new NotifyingPermit(UntrackedPermit.GRANTED, inFlightCount::decrementAndGet);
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
