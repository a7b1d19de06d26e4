package dev.marisol.controls.admission;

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

  private double waitNanos;
  private double successIntervalNanos;
  private long successNanos;
  private long arrivalNanos;

  ShedEstimate(long nowNanos) {
    successNanos = nowNanos;
    arrivalNanos = nowNanos;
  }

  /** Returns the wait of {@code request}, which reaches the gate now. */
  double predictWaitNanos(AdmissionRequest request, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - request.serverQueueNanos() - arrivalNanos);
    arrivalNanos += elapsedNanos;
    waitNanos = Math.max(0, waitNanos - elapsedNanos);
    return waitNanos;
  }

  void recordAdmission(
      AdmissionRequest request, RouteQueue route, int gateRunningCount, int maxLimit) {
    boolean isCongested =
        route.load.getExcessCount() > 0
            || route.load.overdueCount > route.load.countedCount / 4
            || (request.serverQueueNanos() > MAX_SERVER_QUEUE_NANOS
                && 4 * route.load.runningCount >= gateRunningCount);
    waitNanos += Math.max(route.latencyNanos / maxLimit, isCongested ? successIntervalNanos : 0);
  }

  void recordSuccess(long nowNanos) {
    successIntervalNanos += INTERVAL_WEIGHT * (nowNanos - successNanos - successIntervalNanos);
    successNanos = nowNanos;
  }
}
