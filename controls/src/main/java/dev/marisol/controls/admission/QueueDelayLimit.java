package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.time.Duration;

/**
 * How long a queue each priority may join. A server and its callers share one value. Immutable.
 *
 * <p>The queue stays FIFO, so an admitted request is never overtaken, and under overload it settles
 * at the length at which the admitted priorities just fill the capacity.
 *
 * <p>A burst may use most of the remaining time: {@link #getMaxWaitNanos}. In a lasting overload
 * the limit falls to {@link #getLimitNanos}, a share of the base limit {@code timeout /
 * slowdownTolerance}. What is admitted then still meets its deadline if the service becomes almost
 * that many times slower.
 *
 * @param defaultTimeout the timeout assumed for a request without a deadline, and the most that the
 *     base limit is taken from
 * @param slowdownTolerance at least 1; a higher value means shorter queues and earlier sheds
 * @param promptShedTime the age past which a refusal no longer counts as prompt. An older request,
 *     delayed by a pause or a failover, may use most of its remaining time, so that it is answered
 *     instead
 */
public record QueueDelayLimit(
    Duration defaultTimeout, double slowdownTolerance, Duration promptShedTime) {
  /** A 1 s timeout, a tolerance of 7 and prompt sheds within 20 ms. */
  public static final QueueDelayLimit DEFAULT =
      new QueueDelayLimit(Duration.ofSeconds(1), 7, Duration.ofMillis(20));

  /** Of the remaining time. The rest is for errors of the prediction. */
  private static final double CRITICAL_BURST_SHARE = 0.85;

  private static final Priority HIGHEST_RANK = Priority.ofRank(1);

  /**
   * Of the timeout. Otherwise a queue that outlasts the callers' hedge delay doubles its own load.
   */
  static final double RETRY_SHARE = 0.25;

  /** Random arrivals at 80% utilization fill a queue this long about once in 100,000 requests. */
  private static final int MIN_QUEUE_LENGTH = 28;

  /** Of the remaining time, so that best-effort work leaves room for a burst of other work. */
  private static final double MAX_BEST_EFFORT_SHARE = 0.4;

  /**
   * Of the base limit, by {@link Priority#getDemotion()} from 1. By default the first is 250 ms,
   * and the others fall from 60 to 14 ms, below that of every rank.
   */
  private static final double[] DEMOTED_SHARES = {
    1.75, 0.42, 0.36, 0.31, 0.27, 0.23, 0.2, 0.17, 0.15, 0.13, 0.11, 0.1
  };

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

  /**
   * Returns the longest predicted wait that {@code priority} may ever join with {@code deadline}:
   * 85% of the remaining time for critical work, and 63% to 78% for ranked work.
   */
  public long getMaxWaitNanos(Priority priority, Deadline deadline) {
    return (long) getMaxWaitNanos(priority, deadline, 0, Long.MAX_VALUE);
  }

  /** The same, with {@code reservedNanos} less time, and for waits of at most {@code maxNanos}. */
  double getMaxWaitNanos(
      Priority priority, Deadline deadline, double reservedNanos, long maxNanos) {
    long remainingNanos =
        deadline.getTimeoutNanos() == Deadline.NEVER
            ? defaultTimeout.toNanos()
            : deadline.getRemainingNanos();
    // Normal work may use all of maxNanos, and lower ranks less.
    double slackNanos =
        Math.max(
            0, Math.min(remainingNanos - reservedNanos, maxNanos / getBurstShare(Priority.NORMAL)));
    if (priority.isBestEffort()) {
      double share = Math.min(MAX_BEST_EFFORT_SHARE, getShare(priority));
      return Math.min(share * slackNanos, getLimitNanos(priority, deadline, 0));
    }
    // A request that is too old to refuse in time has at least the highest rank.
    Priority effective =
        isOverdue(priority, deadline) && !priority.isCritical() ? HIGHEST_RANK : priority;
    return Math.min((double) maxNanos, getBurstShare(effective) * slackNanos);
  }

  private static double getBurstShare(Priority priority) {
    return CRITICAL_BURST_SHARE * Math.sqrt(getShare(priority));
  }

  /** Returns the further limit that holds for a retry or hedge, or infinity for a first attempt. */
  double getMaxRetryWaitNanos(RequestContext context) {
    long timeoutNanos = context.deadline().getTimeoutNanos();
    return context.isRetry()
        ? RETRY_SHARE * (timeoutNanos == Deadline.NEVER ? defaultTimeout.toNanos() : timeoutNanos)
        : Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the limit in a lasting overload, on a server that finishes a request every {@code
   * intervalNanos}: the base limit for critical work, 55% to 85% of it for ranked work, and 20% for
   * background work.
   */
  public double getLimitNanos(Priority priority, Deadline deadline, double intervalNanos) {
    double timeoutNanos = (double) Math.min(deadline.getTimeoutNanos(), defaultTimeout.toNanos());
    double minNanos = Math.min(MIN_QUEUE_LENGTH * intervalNanos, timeoutNanos / 2);
    return getShare(priority) * Math.max(timeoutNanos / slowdownTolerance, minNanos);
  }

  /**
   * Returns whether it is too late to refuse a request promptly. Best-effort work never is, since
   * it must not fill the queue.
   */
  public boolean isOverdue(Priority priority, Deadline deadline) {
    return !priority.isBestEffort() && deadline.getElapsedNanos() > promptShedTime.toNanos();
  }

  static double getShare(Priority priority) {
    if (priority.equals(Priority.BACKGROUND)) {
      return 0.2;
    }
    if (priority.isDemoted()) {
      return DEMOTED_SHARES[priority.getDemotion() - 1];
    }
    return priority.isCritical() ? 1 : 0.55 + 0.3 * priority.level() / Priority.CRITICAL.level();
  }
}
