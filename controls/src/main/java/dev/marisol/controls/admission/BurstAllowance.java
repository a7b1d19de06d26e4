package dev.marisol.controls.admission;

/**
 * Lets a partition that has kept up with its arrivals queue through a short stall. Not thread-safe.
 *
 * <p>An {@link AdmissionController} extrapolates from the latest completions, so it takes a pause
 * of the JVM or a pool that is briefly full for a lasting slowdown. Until a request has in fact
 * waited long, this class predicts from the throughput of the last seconds instead. See
 * journal/adaptive-limit.md.
 */
final class BurstAllowance {
  private static final double THROUGHPUT_WINDOW_NANOS = 2e9;

  /** The share of the timeout that both the oldest and the predicted wait may reach. */
  private static final double MAX_WAIT_SHARE = 0.25;

  /** Each completion's weight decays with the time constant {@link #THROUGHPUT_WINDOW_NANOS}. */
  private double completionWeight;

  private long lastCompletionNanos;
  private long queueStartNanos;

  void recordCompletion(long nowNanos) {
    completionWeight = getCompletionWeight(nowNanos) + 1;
    lastCompletionNanos = nowNanos;
  }

  void recordFirstWaiter(long nowNanos) {
    queueStartNanos = nowNanos;
  }

  /**
   * Returns whether a request with {@code timeoutNanos} may join a queue of {@code waitingCount}. A
   * queue that has not been empty for a whole timeout is an overload.
   */
  boolean allowsWaiter(int waitingCount, long oldestWaitNanos, long timeoutNanos, long nowNanos) {
    double predictedWaitNanos =
        (waitingCount + 1) * THROUGHPUT_WINDOW_NANOS / getCompletionWeight(nowNanos);
    return waitingCount > 0
        && nowNanos - queueStartNanos <= timeoutNanos
        && Math.max((double) oldestWaitNanos, predictedWaitNanos) <= MAX_WAIT_SHARE * timeoutNanos;
  }

  private double getCompletionWeight(long nowNanos) {
    return completionWeight == 0
        ? 0
        : completionWeight
            * StrictMath.exp((lastCompletionNanos - nowNanos) / THROUGHPUT_WINDOW_NANOS);
  }
}
