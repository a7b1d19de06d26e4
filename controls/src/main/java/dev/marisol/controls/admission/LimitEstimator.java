package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;

/**
 * Decides how many requests may run. It sees only running requests and their outcomes; {@link
 * GateQueue} decides which waiting request is next and which is shed. The queue calls every method
 * under its lock.
 */
interface LimitEstimator {
  /** What happens to a request that wants to start now. */
  enum Decision {
    /** It starts. */
    START,
    /** The limit is unproven, so the request waits briefly and then starts. It is not shed. */
    DELAY,
    /** It waits until the decision changes or its deadline passes, and is not shed on arrival. */
    HOLD,
    /** It waits for a free slot, or is shed if that would take too long. */
    QUEUE
  }

  /** Returns the decision for the next request of {@code route}. */
  Decision decideStart(RouteLoad route, Priority priority);

  /** Records that the request of {@code sample} has started. */
  void recordStart(Sample sample);

  /** Records that the request of {@code sample} has ended, with the outcome that it now holds. */
  void recordEnd(Sample sample);

  /**
   * Re-evaluates the limit. The queue calls this on every arrival and release, and periodically
   * while requests wait.
   */
  void updateLimit(long nowNanos);

  /** Records that a request was shed because slow requests hold the server's threads. */
  void recordFullServer();

  /** Returns how long {@link #updateLimit} does nothing after an update. */
  long getUpdateIntervalNanos();

  /** Returns the latency that a delayed request can expect, or infinity if it is unknown. */
  double getTrialLatencyNanos();

  /** Returns the current limit. */
  int getLimit();
}
