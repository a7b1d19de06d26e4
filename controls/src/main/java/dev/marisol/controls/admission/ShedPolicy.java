package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueTracker.Snapshot;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Computes the longest queue that a request may join, for an {@link AdmissionController}. It issues
 * no permit. Thread-safe.
 */
final class ShedPolicy {
  /** Allowance for the spread of service times around a mean that is known exactly. */
  private static final double SERVICE_MARGIN = 1.5;

  /** Allowance for a queue delay that is predicted from such a mean. */
  private static final double QUEUE_MARGIN = 1.1;

  /** The same, added, for one that is predicted from the first and fastest sample of a slowdown. */
  private static final double UNCERTAIN_QUEUE_MARGIN = 2.4;

  /**
   * The share of the longest feasible wait that ranked work leaves to overdue and critical work.
   */
  private static final double RESERVED_SHARE = 0.25;

  /** In an overload, the limit falls by up to this many seconds per second. */
  private static final double DRAIN_RATE = 0.25;

  /** The standard deviations of a request's wait and service that its deadline must leave. */
  private static final double SPREAD_MARGIN = 2;

  /**
   * A queue that fills within this many service times may hide a slowdown that no sample shows yet.
   */
  private static final double CONFIRMATION_SERVICE_TIMES = 4;

  /**
   * A rise of the time spent downstream counts this many times, since it may go on while a request
   * waits here.
   */
  private static final double DOWNSTREAM_MARGIN = 8;

  private static final long WINDOW_NANOS = 500_000_000;

  private final QueueDelayLimit limit;
  private final OverloadEpisode rankedOverload;
  private final OverloadEpisode criticalOverload;
  private final OverloadEpisode shortQueueEpisode;
  private final RecentMaximum downstreamNanos;

  /** Is 1 while critical work has recently been shed. */
  private final RecentMaximum criticalSheds;

  /** The value of {@link #downstreamNanos} when the present queue formed. */
  private volatile long baseDownstreamNanos;

  ShedPolicy(QueueDelayLimit limit, NanoClock clock) {
    this.limit = limit;
    this.criticalSheds = new RecentMaximum(clock, WINDOW_NANOS);
    this.rankedOverload = new OverloadEpisode(clock);
    this.criticalOverload = new OverloadEpisode(clock);
    this.shortQueueEpisode = new OverloadEpisode(clock);
    this.downstreamNanos = new RecentMaximum(clock, WINDOW_NANOS);
  }

  /** See {@link AdmissionController#recordDownstreamCall}. */
  void recordDownstreamCall(long latencyNanos, boolean wasRefused) {
    downstreamNanos.recordValue(latencyNanos);
    if (wasRefused) {
      shortenQueue();
    }
  }

  /** See {@link AdmissionController#shortenQueue}. */
  void shortenQueue() {
    shortQueueEpisode.recordFullQueue();
  }

  /** See {@link AdmissionController#getBacklogNanos(Deadline)}. */
  long getBacklogNanos(Deadline deadline, Snapshot snapshot) {
    if (snapshot.waitingCount() == 0) {
      return 0;
    }
    double delayNanos = snapshot.estimateQueueDelayNanos();
    double feasibleNanos = getFeasibleWaitNanos(Priority.NORMAL, deadline, snapshot);
    ToDoubleFunction<Priority> scaleDelay =
        priority ->
            delayNanos
                * limit.getLimitNanos(priority, Deadline.NONE, 0)
                / Math.max(
                    Math.max(1, snapshot.getMeanIntervalNanos()),
                    getLimitNanos(priority, deadline, feasibleNanos, snapshot));
    double rankedFloorNanos =
        QueueDelayLimit.LOWEST_RANK_SHARE * limit.getBaseNanos(Deadline.NONE, 0);
    return (long)
        Math.max(
            Math.min(scaleDelay.applyAsDouble(Priority.BACKGROUND), rankedFloorNanos),
            scaleDelay.applyAsDouble(Priority.NORMAL));
  }

  /** Returns null to admit the request. */
  @Nullable ShedReason findShedReason(Priority priority, Deadline deadline, Snapshot snapshot) {
    // Even an idle worker is then soon needed for critical work.
    if (priority.equals(Priority.BACKGROUND) && criticalSheds.getValue() > 0) {
      return ShedReason.QUEUE_DELAY;
    }
    ShedReason reason = checkLimits(priority, deadline, snapshot);
    if (reason == ShedReason.QUEUE_DELAY && priority.isCritical()) {
      criticalSheds.recordValue(1);
    }
    return reason;
  }

  private @Nullable ShedReason checkLimits(
      Priority priority, Deadline deadline, Snapshot snapshot) {
    long remainingNanos = deadline.getRemainingNanos();
    if (remainingNanos <= 0) {
      return ShedReason.DEADLINE_EXPIRED;
    }
    if (getServiceAllowanceNanos(priority, snapshot) > remainingNanos) {
      return ShedReason.DEADLINE_UNREACHABLE;
    }
    if (!snapshot.mustWait()) {
      rankedOverload.recordIdleWorker();
      criticalOverload.recordIdleWorker();
      return null;
    }
    double delayNanos = snapshot.estimateQueueDelayNanos() + snapshot.estimateIntervalNanos();
    if (snapshot.waitingCount() == 0) {
      baseDownstreamNanos = downstreamNanos.getValue();
      // The next worker is free within a few intervals, and within one service.
      double longestWaitNanos = SERVICE_MARGIN * delayNanos * Math.min(2, snapshot.runningCount());
      return longestWaitNanos + getServiceAllowanceNanos(priority, snapshot) > remainingNanos
          ? ShedReason.QUEUE_DELAY
          : null;
    }
    double feasibleNanos = getFeasibleWaitNanos(priority, deadline, snapshot);
    double limitNanos = getLimitNanos(priority, deadline, feasibleNanos, snapshot);
    // Overdue work of lower priority may fill the queue past a critical request's limit.
    double countedNanos =
        priority.isCritical() ? snapshot.estimateCriticalDelayNanos() : delayNanos;
    // Callers withhold what is over the limit, so a full queue is seen as an almost full one.
    if (countedNanos > 0.9 * limitNanos && !priority.equals(Priority.BACKGROUND)) {
      getOverload(priority).recordFullQueue();
    }
    return countedNanos > limitNanos || delayNanos > feasibleNanos ? ShedReason.QUEUE_DELAY : null;
  }

  private static double getServiceAllowanceNanos(Priority priority, Snapshot snapshot) {
    return SERVICE_MARGIN
        * (1 + snapshot.service().uncertainty())
        * snapshot.getServiceNanos(priority);
  }

  /** Returns the longest predicted wait after which a request still meets {@code deadline}. */
  private double getFeasibleWaitNanos(Priority priority, Deadline deadline, Snapshot snapshot) {
    long remainingNanos =
        deadline.getTimeoutNanos() == Deadline.NEVER
            ? limit.defaultTimeout().toNanos()
            : deadline.getRemainingNanos();
    double slackNanos =
        Math.max(
            0,
            remainingNanos
                - getServiceAllowanceNanos(priority, snapshot)
                - snapshot.getMeanIntervalNanos() / 2);
    slackNanos -= getSpreadAllowanceNanos(priority, slackNanos, snapshot);
    // Few requests take as long downstream as the slowest, and the others must keep the workers
    // busy.
    return Math.max(slackNanos / 8, slackNanos - downstreamNanos.getValue())
        / (QUEUE_MARGIN + UNCERTAIN_QUEUE_MARGIN * snapshot.service().uncertainty());
  }

  /**
   * Returns what the spread of service times needs of {@code slackNanos}, beyond the fixed margins.
   */
  private static double getSpreadAllowanceNanos(
      Priority priority, double slackNanos, Snapshot snapshot) {
    double serviceNanos = snapshot.getServiceNanos(priority);
    double deviationNanos =
        Math.sqrt(
            snapshot.service().relativeVariance()
                * (slackNanos * snapshot.getQueueIntervalNanos() + serviceNanos * serviceNanos));
    double fixedNanos = (1 - 1 / QUEUE_MARGIN) * slackNanos + (SERVICE_MARGIN - 1) * serviceNanos;
    return Math.min(slackNanos / 2, Math.max(0, SPREAD_MARGIN * deviationNanos - fixedNanos));
  }

  private double getLimitNanos(
      Priority priority, Deadline deadline, double feasibleNanos, Snapshot snapshot) {
    double share = QueueDelayLimit.getShare(priority);
    double overloadLimitNanos =
        limit.getLimitNanos(priority, deadline, snapshot.getQueueIntervalNanos());
    OverloadEpisode overload = getOverload(priority);
    // Draining sheds work too, so a slight overload is not drained faster than it filled the queue.
    double drainRate =
        priority.isCritical()
            ? DRAIN_RATE
            : Math.min(DRAIN_RATE, feasibleNanos / Math.max(1, overload.getGrowthNanos()));
    double drainedNanos = share * drainRate * overload.getDurationNanos();
    if (limit.isOverdue(priority, deadline)) {
      double maxNanos = feasibleNanos * (1 - RESERVED_SHARE * (1 - share));
      return Math.min(maxNanos, Math.max(overloadLimitNanos, maxNanos - drainedNanos));
    }
    double maxNanos = share * feasibleNanos * (priority.isCritical() ? 1 : 1 - RESERVED_SHARE);
    boolean mayBeBurst =
        !priority.equals(Priority.BACKGROUND)
            && !snapshot.isStalled()
            && overload.getGrowthNanos()
                > CONFIRMATION_SERVICE_TIMES * snapshot.service().meanNanos();
    long nextTierNanos = downstreamNanos.getValue();
    double reservedNanos =
        nextTierNanos + (DOWNSTREAM_MARGIN - 1) * Math.max(0, nextTierNanos - baseDownstreamNanos);
    double burstLimitNanos = mayBeBurst ? maxNanos - drainedNanos - share * reservedNanos : 0;
    if (priority.isCritical()) {
      return Math.min(maxNanos, Math.max(overloadLimitNanos, burstLimitNanos));
    }
    double promptNanos = Math.min(overloadLimitNanos, share * limit.promptShedTime().toNanos());
    if (shortQueueEpisode.getDurationNanos() > 0) {
      return Math.min(maxNanos, promptNanos);
    }
    double minNanos =
        Math.max(
            promptNanos, share * limit.getMinBaseNanos(deadline, snapshot.getQueueIntervalNanos()));
    return Math.min(
        maxNanos,
        Math.max(minNanos, Math.max(overloadLimitNanos - nextTierNanos, burstLimitNanos)));
  }

  /** Critical work keeps its allowance for bursts while only ranked work exceeds the capacity. */
  private OverloadEpisode getOverload(Priority priority) {
    return priority.isCritical() ? criticalOverload : rankedOverload;
  }
}
