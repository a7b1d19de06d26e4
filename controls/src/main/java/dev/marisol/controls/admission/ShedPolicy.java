package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import java.util.Arrays;

/**
 * Decides whether a request may join a queue with a given wait. Not thread-safe.
 *
 * <p>The limit is {@code share(priority) * slack - drainRate * overloadDuration}, and at least that
 * of a lasting overload. The slack is the remaining time less the request's own service. An
 * overload begins when the queue reaches the limit, so a burst that fits the deadlines loses
 * nothing. A shed does not lower the limits of requests with a much longer timeout, unless it is of
 * critical requests that are a fifth of all arrivals.
 */
final class ShedPolicy {
  /** In an overload, the limit falls by up to this many seconds per second. */
  private static final double DRAIN_RATE = 0.2;

  /** Callers withhold what is over the limit, so a full queue is seen as an almost full one. */
  private static final double FULL_SHARE = 0.9;

  private static final long OVERLOAD_GAP_NANOS = 1_000_000_000;
  private static final long CROWDING_GAP_NANOS = 300_000_000;

  /** The ratio of the timeouts of two adjacent levels of an {@link Episode}. */
  private static final double LEVEL_RATIO = 1.25;

  /** Critical requests that are this share of the arrivals are not one client's exception. */
  private static final double PREVALENT_SHARE = 0.2;

  private static final int MAX_ARRIVAL_COUNT = 1024;

  private final QueueDelayLimit limit;
  private final Episode rankedOverload;

  /** Critical work keeps its allowance for bursts while only ranked work exceeds the capacity. */
  private final Episode criticalOverload;

  private final Episode downstreamOverload;
  private final Episode criticalDownstreamOverload;
  private final Episode criticalRetryRefusals;
  private final Episode hedgeOverload;
  private final Episode crowding;

  /** By level, the critical requests among the last {@link #arrivalCount}. */
  private final int[] criticalCounts = new int[Episode.LEVEL_COUNT];

  private int arrivalCount;

  ShedPolicy(QueueDelayLimit limit, NanoClock clock) {
    this.limit = limit;
    this.rankedOverload = new Episode(clock, OVERLOAD_GAP_NANOS);
    this.criticalOverload = new Episode(clock, OVERLOAD_GAP_NANOS);
    this.downstreamOverload = new Episode(clock, OVERLOAD_GAP_NANOS);
    this.criticalDownstreamOverload = new Episode(clock, OVERLOAD_GAP_NANOS);
    this.criticalRetryRefusals = new Episode(clock, OVERLOAD_GAP_NANOS);
    this.hedgeOverload = new Episode(clock, CROWDING_GAP_NANOS);
    this.crowding = new Episode(clock, CROWDING_GAP_NANOS);
  }

  void recordArrival(Priority priority, Deadline deadline) {
    if (priority.isCritical()) {
      criticalCounts[getLevel(deadline)]++;
    }
    if (++arrivalCount == MAX_ARRIVAL_COUNT) {
      arrivalCount /= 2;
      Arrays.setAll(criticalCounts, level -> criticalCounts[level] / 2);
    }
  }

  void recordDownstreamOverload(Deadline deadline) {
    downstreamOverload.recordEvent(getLevel(deadline));
  }

  /** Records that the next server refused critical work, as it does sooner for a retry. */
  void recordCriticalRefusal(Deadline deadline, boolean isRetry) {
    (isRetry ? criticalRetryRefusals : criticalDownstreamOverload).recordEvent(getLevel(deadline));
  }

  boolean isCriticalRetryRefused(Deadline deadline) {
    return criticalRetryRefusals.isActive(getLevel(deadline));
  }

  /** Records that a critical request was refused only because other work was waiting. */
  void recordCrowding(Deadline deadline) {
    crowding.recordEvent(getDisplacedLevel(deadline));
  }

  boolean isCrowded(Deadline deadline) {
    return crowding.isActive(getLevel(deadline));
  }

  boolean isCriticalOverloaded(Deadline deadline) {
    return criticalOverload.isActive(getLevel(deadline));
  }

  /** Where critical work has no room, ranked work has none either. */
  void recordFullQueue(Priority priority, Deadline deadline) {
    if (!priority.isBestEffort()) {
      rankedOverload.recordEvent(
          priority.isCritical() ? getDisplacedLevel(deadline) : getLevel(deadline));
    }
    if (priority.isCritical()) {
      criticalOverload.recordEvent(getLevel(deadline));
    }
  }

  /**
   * Returns whether a hedge may join the queue. While hedges are shed, {@code limitNanos} falls to
   * zero, since their queue would delay first attempts and cause more hedges.
   */
  boolean tryAdmitHedge(Deadline deadline, double waitNanos, double limitNanos) {
    double drainedNanos = DRAIN_RATE * hedgeOverload.getDurationNanos(getLevel(deadline));
    if (waitNanos <= Math.max(0, limitNanos - drainedNanos)) {
      return true;
    }
    hedgeOverload.recordEvent(getLevel(deadline));
    return false;
  }

  /** Returns whether {@code waitNanos} is within {@link #getLimitNanos}, and notes an overload. */
  boolean tryAdmit(
      Priority priority,
      Deadline deadline,
      double waitNanos,
      double burstLimitNanos,
      double intervalNanos,
      boolean isChanging) {
    double limitNanos =
        getLimitNanos(priority, deadline, burstLimitNanos, intervalNanos, isChanging);
    if (waitNanos > FULL_SHARE * limitNanos && !isChanging) {
      recordFullQueue(priority, deadline);
    }
    return waitNanos <= limitNanos;
  }

  /**
   * Returns the longest wait for a server that finishes a request every {@code intervalNanos}.
   *
   * @param burstLimitNanos the limit outside an overload
   * @param isChanging whether the service may be slower than measured, which rules out a burst
   */
  double getLimitNanos(
      Priority priority,
      Deadline deadline,
      double burstLimitNanos,
      double intervalNanos,
      boolean isChanging) {
    if (limit.isOverdue(priority, deadline) || priority.isDemoted()) {
      return burstLimitNanos;
    }
    double share = QueueDelayLimit.getShare(priority);
    Episode refusals = priority.isCritical() ? criticalDownstreamOverload : downstreamOverload;
    if (refusals.isActive(getLevel(deadline))) {
      return Math.min(burstLimitNanos, share * limit.promptShedTime().toNanos());
    }
    double drainedNanos = DRAIN_RATE * getOverload(priority).getDurationNanos(getLevel(deadline));
    // The first term keeps the priorities apart where a short deadline bounds the queue.
    double overloadLimitNanos =
        Math.min(
            share * share * burstLimitNanos,
            limit.getLimitNanos(priority, deadline, intervalNanos));
    return isChanging
        ? overloadLimitNanos
        : Math.max(overloadLimitNanos, burstLimitNanos - drainedNanos);
  }

  /** Returns the first level whose ranked work must make room for a critical request. */
  private int getDisplacedLevel(Deadline deadline) {
    int level = getLevel(deadline);
    return Arrays.stream(criticalCounts, level, criticalCounts.length).sum()
            > PREVALENT_SHARE * arrivalCount
        ? 0
        : level;
  }

  private int getLevel(Deadline deadline) {
    int level = 0;
    for (double timeoutNanos = LEVEL_RATIO * (double) deadline.getTimeoutNanos();
        timeoutNanos < (double) limit.defaultTimeout().toNanos() && level < Episode.LEVEL_COUNT - 1;
        timeoutNanos *= LEVEL_RATIO) {
      level++;
    }
    return level;
  }

  private Episode getOverload(Priority priority) {
    return priority.isCritical() ? criticalOverload : rankedOverload;
  }
}
