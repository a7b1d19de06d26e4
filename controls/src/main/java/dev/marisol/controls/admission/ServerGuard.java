package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.LimitEstimator.Decision;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Protects the server in front of a gate, from the figures of a {@link ServerQueueTimer}. The gate
 * cannot bound the queue for the server's threads, but refusals are fast and drain it. The gate's
 * lock guards it.
 */
final class ServerGuard {
  /** The rest of the wait budget is for the wait in the kernel, which is not measured. */
  private static final double MEASURED_WAIT_SHARE = 0.7;

  private final QueueDelayLimit delayLimit;
  private final Collection<RouteQueue> routes;
  private final WaitBudget budget;

  /** {@code routes} is a live view of the gate's routes. */
  ServerGuard(QueueDelayLimit delayLimit, Collection<RouteQueue> routes, long nowNanos) {
    this.delayLimit = delayLimit;
    this.routes = routes;
    this.budget = new WaitBudget(delayLimit, MEASURED_WAIT_SHARE, nowNanos);
  }

  @Nullable ShedReason findShedReason(
      AdmissionRequest request, RouteQueue route, Decision decision, long nowNanos) {
    RequestContext context = request.context();
    if (request.serverQueueNanos() > 0) {
      if (!budget.tryAdmit(
          (double) request.serverQueueNanos(),
          0,
          0,
          context.priority(),
          request.getDeadlineOnArrival(),
          nowNanos)) {
        return ShedReason.QUEUE_DELAY;
      }
    }
    return request.isServerFull() && isBlockingServer(request, route, decision, nowNanos)
        ? ShedReason.QUEUE_FULL
        : null;
  }

  /**
   * Returns whether {@code route} should leave the server's last threads to the other routes. It
   * must hold many threads, and be overloaded or stalled. A route that is merely slow may use all.
   */
  private boolean isBlockingServer(
      AdmissionRequest request, RouteQueue route, Decision decision, long nowNanos) {
    RequestContext context = request.context();
    double stallNanos =
        delayLimit.getLimitNanos(Priority.CRITICAL, context.deadline(), Double.POSITIVE_INFINITY);
    RouteLoad load = route.load;
    double delayNanos = Math.max(load.getMeanAgeNanos(), (double) load.getStallNanos(nowNanos));
    boolean isStalled =
        delayNanos > Math.max(stallNanos, load.baselineNanos)
            || load.runningCount > 2 * load.countedCount + 8;
    return (decision == Decision.QUEUE || route.getWaitingCount() > 0 || isStalled)
        && routes.stream().allMatch(other -> countThreads(other) <= 2 * countThreads(route));
  }

  private static int countThreads(RouteQueue route) {
    return route.load.runningCount + route.getWaitingCount();
  }
}
