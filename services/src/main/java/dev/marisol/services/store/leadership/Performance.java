package dev.marisol.services.store.leadership;

/**
 * What callers would get from a replica if it led.
 *
 * @param serviceNanos the geometric mean of the time that a query holds a worker
 * @param failureShare the share of requests that it fails
 * @param delayNanos the latency of its replication, plus any of the callers' links to it
 */
record Performance(double serviceNanos, double failureShare, double delayNanos) {
  /** Beyond this utilization a queue is bounded by admission, and not by chance. */
  private static final double MAX_QUEUEING_UTILIZATION = 0.9;

  /**
   * Returns the score: the expected time to a successful answer. An attempt takes {@code service /
   * (1 - utilization) + delay}. One that fails, or exceeds the capacity, costs a caller's timeout.
   *
   * @param queriesPerWorkerNano the offered load, divided by the number of workers
   * @param meanRatio the ratio of the arithmetic to the geometric mean of service times
   */
  double computeScoreNanos(double queriesPerWorkerNano, double meanRatio, long timeoutNanos) {
    double meanNanos = meanRatio * serviceNanos;
    double utilization = queriesPerWorkerNano * meanNanos;
    double successShare = (1 - failureShare) / Math.max(1, utilization);
    double latencyNanos =
        meanNanos / (1 - Math.min(utilization, MAX_QUEUEING_UTILIZATION)) + delayNanos;
    return (latencyNanos + (1 - successShare) * (double) timeoutNanos) / successShare;
  }

  /** Returns the lower value of each component. */
  Performance takeBest(Performance other) {
    return new Performance(
        Math.min(serviceNanos, other.serviceNanos),
        Math.min(failureShare, other.failureShare),
        Math.min(delayNanos, other.delayNanos));
  }
}
