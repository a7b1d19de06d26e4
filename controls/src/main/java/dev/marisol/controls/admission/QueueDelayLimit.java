package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import java.time.Duration;

/**
 * How long a queue each priority may join in a lasting overload. A server and its callers share one
 * value. Immutable.
 *
 * <p>The base limit is {@code timeout / slowdownTolerance}: a request admitted at the limit still
 * meets its deadline if the service then becomes almost that many times slower. Critical work gets
 * the whole base limit, ranked work 55% to 85% of it, and background work 20%. The queue stays
 * FIFO, so an admitted request is never overtaken, and under overload it settles at the length at
 * which the admitted priorities just fill the capacity.
 *
 * @param defaultTimeout the timeout assumed for a request without a deadline, and the most that the
 *     base limit is taken from
 * @param slowdownTolerance at least 1; a higher value means shorter queues and earlier sheds
 * @param promptShedTime the age past which a refusal no longer counts as prompt. An older request,
 *     delayed by a pause or a failover, gets three times its limit, so that it is answered instead
 */
public record QueueDelayLimit(
    Duration defaultTimeout, double slowdownTolerance, Duration promptShedTime) {
  /** A 1 s timeout, a tolerance of 7 and prompt sheds within 20 ms. */
  public static final QueueDelayLimit DEFAULT =
      new QueueDelayLimit(Duration.ofSeconds(1), 7, Duration.ofMillis(20));

  static final double OVERDUE_FACTOR = 3;
  static final double LOWEST_RANK_SHARE = 0.55;

  /** Random arrivals at 80% utilization fill a queue this long about once in 100,000 requests. */
  private static final int MIN_QUEUE_LENGTH = 28;

  /** Validates the components. */
  public QueueDelayLimit {
    if (defaultTimeout.isNegative() || defaultTimeout.isZero()) {
      throw new IllegalArgumentException("defaultTimeout must be positive, got " + defaultTimeout);
    }
    if (!(slowdownTolerance >= 1)) {
      throw new IllegalArgumentException(
          "slowdownTolerance must be at least 1, got " + slowdownTolerance);
    }
    if (promptShedTime.isNegative()) {
      throw new IllegalArgumentException(
          "promptShedTime must not be negative, got " + promptShedTime);
    }
  }

  /** Returns the longest predicted wait that {@code priority} may join with {@code deadline}. */
  public long getMaxWaitNanos(Priority priority, Deadline deadline) {
    return (long) getLimitNanos(priority, deadline, 0);
  }

  /** Returns the limit for a request, on a server that finishes one every {@code intervalNanos}. */
  public double getLimitNanos(Priority priority, Deadline deadline, double intervalNanos) {
    return getShare(priority)
        * getBaseNanos(deadline, intervalNanos)
        * (isOverdue(priority, deadline) ? OVERDUE_FACTOR : 1);
  }

  /**
   * Returns whether it is too late to refuse a request promptly. No caller waits for background
   * work.
   */
  public boolean isOverdue(Priority priority, Deadline deadline) {
    return !priority.equals(Priority.BACKGROUND)
        && deadline.getElapsedNanos() > promptShedTime.toNanos();
  }

  static double getShare(Priority priority) {
    if (priority.equals(Priority.BACKGROUND)) {
      return 0.2;
    }
    return priority.isCritical()
        ? 1
        : LOWEST_RANK_SHARE + 0.3 * priority.level() / Priority.CRITICAL.level();
  }

  double getBaseNanos(Deadline deadline, double intervalNanos) {
    return Math.max(
        getAllowedNanos(deadline) / slowdownTolerance, getMinBaseNanos(deadline, intervalNanos));
  }

  /** Returns the base limit that random arrivals need without any overload. */
  double getMinBaseNanos(Deadline deadline, double intervalNanos) {
    return Math.min(MIN_QUEUE_LENGTH * intervalNanos, getAllowedNanos(deadline) / 2.0);
  }

  private long getAllowedNanos(Deadline deadline) {
    return Math.min(deadline.getTimeoutNanos(), defaultTimeout.toNanos());
  }
}
