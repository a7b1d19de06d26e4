package dev.marisol.controls.admission;

import org.jspecify.annotations.Nullable;

/**
 * Estimates in observe-only mode how long a request of one route would wait under enforcement.
 * Every request runs in that mode, so the estimate keeps the queue that the gate would have. That
 * queue drains at the route's real throughput while the route is congested, and otherwise as fast
 * as a configured maximum allows. The gate's lock guards it.
 */
final class ShedEstimate {
  /** The weight of the latest interval in {@link #successIntervalNanos}. */
  private static final double INTERVAL_WEIGHT = 1.0 / 64;

  /** A longer wait for a server thread shows congestion of the routes that hold many threads. */
  private static final long MAX_SERVER_QUEUE_NANOS = 20_000_000;

  private final GateSettings settings;
  private double waitNanos;
  private double intervalNanos;
  private long unmeasuredCount;
  private double successIntervalNanos;
  private long successNanos;
  private long arrivalNanos;

  ShedEstimate(GateSettings settings, long nowNanos) {
    this.settings = settings;
    successNanos = nowNanos;
    arrivalNanos = nowNanos;
  }

  /**
   * Returns why enforcement would probably shed {@code request}, which reaches the gate now, or
   * null.
   */
  @Nullable ShedReason decideRequest(
      AdmissionRequest request, RouteQueue route, int gateRunningCount, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - request.serverQueueNanos() - arrivalNanos);
    arrivalNanos += elapsedNanos;
    waitNanos = Math.max(0, waitNanos - elapsedNanos);
    if (request.context().deadline().getRemainingNanos() <= -request.serverQueueNanos()) {
      return ShedReason.DEADLINE_EXPIRED;
    }
    double fullNanos = GateQueue.ORDINARY_QUEUE_SHARE * settings.maxWaitingCount() * intervalNanos;
    if (waitNanos > Math.max((double) GateQueue.MAX_BURST_DELAY_NANOS, fullNanos)) {
      route.budget.recordShed(nowNanos);
      return ShedReason.QUEUE_FULL;
    }
    if (!route.budget.tryAdmit(
        waitNanos,
        intervalNanos,
        route.latencyNanos,
        request.context().priority(),
        request.getDeadlineOnArrival(),
        nowNanos)) {
      return ShedReason.QUEUE_DELAY;
    }
    recordAdmission(request, route, gateRunningCount);
    return null;
  }

  private void recordAdmission(AdmissionRequest request, RouteQueue route, int gateRunningCount) {
    int maxLimit = settings.bounds().max();
    boolean isCongested =
        route.load.getExcessCount() > 0
            || route.load.breaker.isOpen()
            || (request.serverQueueNanos() > MAX_SERVER_QUEUE_NANOS
                && 4 * route.load.runningCount >= gateRunningCount);
    intervalNanos = Math.max(route.latencyNanos / maxLimit, isCongested ? successIntervalNanos : 0);
    // The requests that were admitted before the first ended count once their latency is known.
    unmeasuredCount++;
    if (route.latencyNanos > 0) {
      waitNanos += Math.max(1, unmeasuredCount - maxLimit) * intervalNanos;
      unmeasuredCount = 0;
    }
  }

  void recordSuccess(long nowNanos) {
    successIntervalNanos += INTERVAL_WEIGHT * (nowNanos - successNanos - successIntervalNanos);
    successNanos = nowNanos;
  }
}
