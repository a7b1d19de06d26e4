package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.Sample.Outcome;

/**
 * Decides how many requests may run. It sees only running requests and their outcomes; {@link
 * GateQueue} decides which waiting request is next and which is shed. The queue calls every method
 * under its lock, and itself enforces {@link ConcurrencyLimit#max}. The default methods are those
 * of a fixed limit.
 */
interface LimitEstimator {
  /** What happens to a request that wants to start now. */
  enum Decision {
    /** It starts. */
    START,
    /** The limit is unproven, so the request waits while it has time to spare, and then starts. */
    DELAY,
    /** It waits until the decision changes or its deadline passes, and is not shed on arrival. */
    HOLD,
    /** It waits for a free slot, or is shed if that would take too long. */
    QUEUE
  }

  /** Returns the current limit. */
  int getLimit();

  /** Returns the decision for the next request of {@code route}. */
  default Decision decideStart(RouteLoad route, Priority priority, long timeoutNanos) {
    return Decision.START;
  }

  /** Returns how much of {@code timeoutNanos} a delayed request must have left when it starts. */
  default double getReservedNanos(RouteLoad route, long timeoutNanos) {
    return timeoutNanos;
  }

  /** Records that the request of {@code sample} has started. */
  default void recordStart(Sample sample) {}

  /** Records that it has ended, with the outcome that its caller reported. */
  default void recordEnd(Sample sample, Outcome outcome, long nowNanos) {}

  /** Frees the slot of a running request or takes it back, until the next update. */
  default void setCounted(Sample sample, boolean isCounted) {}

  /** Records that {@code route} has filled the server, so that a limit on trial must hold. */
  default void recordFullServer(RouteLoad route) {}

  /** Re-evaluates the limit: on every arrival and release, and periodically while requests wait. */
  default void updateLimit(long nowNanos) {}

  /** Returns how long {@link #updateLimit} does nothing after an update. */
  default long getUpdateIntervalNanos() {
    return 0;
  }
}
