package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueTracker.Snapshot;
import dev.marisol.controls.cache.RefillLimiter;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits a request on arrival if its predicted queue delay is within the limit for its priority and
 * it can still meet its deadline. Use one controller for each FIFO resource. Thread-safe.
 *
 * <p>The prediction is {@code waiting * serviceTime / running}. All three are measured from the
 * permits, so the controller is told neither the capacity nor the number of workers. Latency
 * without a queue is never taken for overload, and there is no latency baseline that could drift.
 *
 * <p>A burst may queue for as long as deadlines allow. Once it has filled that queue it is an
 * overload, and the limit falls to that of the {@link QueueDelayLimit}.
 */
public final class AdmissionController implements AdmissionStatistics {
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

  /** In an overload, the limit falls by this many seconds per second. */
  private static final double DRAIN_RATE = 0.25;

  /** Within this many service times, their spread does not average out. */
  private static final double FEW_SERVICE_TIMES = 10;

  /**
   * A queue that fills within this many service times may hide a slowdown that no sample shows yet.
   */
  private static final double CONFIRMATION_SERVICE_TIMES = 4;

  /** Time spent downstream counts this many times, since it may grow while a request waits here. */
  private static final double DOWNSTREAM_MARGIN = 8;

  private static final long DOWNSTREAM_WINDOW_NANOS = 500_000_000;

  /** How often a service that is too slow for every deadline is measured again. */
  private static final long PROBE_INTERVAL_NANOS = 50_000_000;

  private final QueueDelayLimit limit;
  private final QueueTracker queue;
  private final OverloadEpisode rankedOverload;
  private final OverloadEpisode criticalOverload;
  private final OverloadEpisode downstreamOverload;
  private final RecentMaximum downstreamNanos;
  private final Map<ShedReason, LongAdder> shedCounts = new EnumMap<>(ShedReason.class);
  private volatile Mode mode = Mode.ENFORCE;

  /** Creates a controller with the default limit and the system clock. */
  public AdmissionController() {
    this(QueueDelayLimit.DEFAULT, NanoClock.SYSTEM);
  }

  /** Creates a controller that measures service times on {@code clock}. */
  public AdmissionController(QueueDelayLimit limit, NanoClock clock) {
    this.limit = limit;
    this.queue = new QueueTracker(clock);
    this.rankedOverload = new OverloadEpisode(clock);
    this.criticalOverload = new OverloadEpisode(clock);
    this.downstreamOverload = new OverloadEpisode(clock);
    this.downstreamNanos = new RecentMaximum(clock, DOWNSTREAM_WINDOW_NANOS);
    for (ShedReason reason : ShedReason.values()) {
      shedCounts.put(reason, new LongAdder());
    }
  }

  /** Decides on one request, without blocking. Close the permit on every path. */
  public Permit acquire(Priority priority, Deadline deadline) {
    Mode currentMode = mode;
    Snapshot snapshot = queue.takeSnapshot();
    ShedReason reason =
        currentMode == Mode.OFF || priority.equals(Priority.EXEMPT)
            ? null
            : findShedReason(priority, deadline, snapshot);
    boolean isProbe = reason == ShedReason.DEADLINE_UNREACHABLE && isProbeDue(snapshot);
    if (reason != null && !isProbe) {
      Permit refusal = recordShed(reason);
      if (currentMode == Mode.ENFORCE) {
        return refusal;
      }
    }
    return queue.grantPermit(priority, isProbe && currentMode == Mode.ENFORCE);
  }

  /** Counts one shed and returns its refusal. */
  private Permit recordShed(ShedReason reason) {
    getShedCounter(reason).increment();
    return new UntrackedPermit(reason);
  }

  /**
   * Reports what became of a request after it had released its permit, on a server that then calls
   * another. Queue delays add up over tiers, so this controller shortens its queue while the next
   * tier is slow, and keeps it within {@link QueueDelayLimit#promptShedTime} while that tier sheds.
   */
  public void recordDownstreamCall(long latencyNanos, boolean wasShed) {
    downstreamNanos.recordValue(latencyNanos);
    if (wasShed) {
      downstreamOverload.recordFullQueue();
    }
  }

  /**
   * Returns whether a waiting request should give way to a critical one that was refused. It should
   * if its own refusal is still prompt.
   */
  public boolean isDisplaceable(Priority priority, Deadline deadline) {
    return !priority.isCritical() && !limit.isOverdue(priority, deadline);
  }

  private @Nullable ShedReason findShedReason(
      Priority priority, Deadline deadline, Snapshot snapshot) {
    long remainingNanos = deadline.getRemainingNanos();
    if (remainingNanos <= 0) {
      return ShedReason.DEADLINE_EXPIRED;
    }
    if (getServiceAllowanceNanos(snapshot) > remainingNanos) {
      return ShedReason.DEADLINE_UNREACHABLE;
    }
    if (!snapshot.mustWait()) {
      rankedOverload.recordIdleWorker();
      criticalOverload.recordIdleWorker();
      return null;
    }
    double intervalNanos = snapshot.estimateIntervalNanos();
    double delayNanos = (snapshot.waitingCount() + 1) * intervalNanos;
    if (snapshot.waitingCount() == 0) {
      // The next worker is free within a few intervals, and within one service.
      double longestWaitNanos = SERVICE_MARGIN * delayNanos * Math.min(2, snapshot.runningCount());
      return longestWaitNanos + getServiceAllowanceNanos(snapshot) > remainingNanos
          ? ShedReason.QUEUE_DELAY
          : null;
    }
    double feasibleNanos = getFeasibleWaitNanos(deadline, snapshot);
    double limitNanos = getLimitNanos(priority, deadline, feasibleNanos, snapshot);
    // Overdue work of lower priority may fill the queue past a critical request's limit.
    double countedNanos =
        priority.isCritical() ? snapshot.criticalWaitingCount() * intervalNanos : delayNanos;
    // Callers withhold what is over the limit, so a full queue is seen as an almost full one.
    if (countedNanos > 0.9 * limitNanos && !priority.equals(Priority.BACKGROUND)) {
      getOverload(priority).recordFullQueue();
    }
    return countedNanos > limitNanos || delayNanos > feasibleNanos ? ShedReason.QUEUE_DELAY : null;
  }

  private static double getServiceAllowanceNanos(Snapshot snapshot) {
    return SERVICE_MARGIN * (1 + snapshot.service().uncertainty()) * snapshot.service().meanNanos();
  }

  /** Returns the longest predicted wait after which a request still meets {@code deadline}. */
  private double getFeasibleWaitNanos(Deadline deadline, Snapshot snapshot) {
    long remainingNanos =
        deadline.getTimeoutNanos() == Deadline.NEVER
            ? limit.defaultTimeout().toNanos()
            : deadline.getRemainingNanos();
    double slackNanos =
        Math.max(
            0,
            remainingNanos
                - getServiceAllowanceNanos(snapshot)
                - snapshot.getMeanIntervalNanos() / 2);
    double serviceNanos = snapshot.service().meanNanos();
    if (slackNanos < FEW_SERVICE_TIMES * serviceNanos) {
      slackNanos -=
          Math.min(slackNanos / 3, 2 * snapshot.service().relativeVariance() * serviceNanos);
    }
    // Few requests take as long downstream as the slowest, and the others must keep the workers
    // busy.
    return Math.max(slackNanos / 8, slackNanos - downstreamNanos.getValue())
        / (QUEUE_MARGIN + UNCERTAIN_QUEUE_MARGIN * snapshot.service().uncertainty());
  }

  private double getLimitNanos(
      Priority priority, Deadline deadline, double feasibleNanos, Snapshot snapshot) {
    double share = QueueDelayLimit.getShare(priority);
    double overloadLimitNanos =
        limit.getLimitNanos(priority, deadline, snapshot.getMeanIntervalNanos());
    OverloadEpisode overload = getOverload(priority);
    double drainedNanos = share * DRAIN_RATE * overload.getDurationNanos();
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
    double burstLimitNanos =
        mayBeBurst ? maxNanos - drainedNanos - share * DOWNSTREAM_MARGIN * nextTierNanos : 0;
    if (priority.isCritical()) {
      return Math.min(maxNanos, Math.max(overloadLimitNanos, burstLimitNanos));
    }
    double promptNanos = Math.min(overloadLimitNanos, share * limit.promptShedTime().toNanos());
    if (downstreamOverload.getDurationNanos() > 0) {
      return Math.min(maxNanos, promptNanos);
    }
    double minNanos =
        Math.max(
            promptNanos, share * limit.getMinBaseNanos(deadline, snapshot.getMeanIntervalNanos()));
    return Math.min(
        maxNanos,
        Math.max(minNanos, Math.max(overloadLimitNanos - nextTierNanos, burstLimitNanos)));
  }

  /** Critical work keeps its allowance for bursts while only ranked work exceeds the capacity. */
  private OverloadEpisode getOverload(Priority priority) {
    return priority.isCritical() ? criticalOverload : rankedOverload;
  }

  private static boolean isProbeDue(Snapshot snapshot) {
    return snapshot.waitingCount() == 0
        && (snapshot.runningCount() == 0 || snapshot.stallNanos() > PROBE_INTERVAL_NANOS);
  }

  private LongAdder getShedCounter(ShedReason reason) {
    return Objects.requireNonNull(shedCounts.get(reason));
  }

  @Override
  public long getQueueDelayNanos() {
    Snapshot snapshot = queue.takeSnapshot();
    return (long) (snapshot.waitingCount() * snapshot.estimateIntervalNanos());
  }

  /**
   * Returns the value to report to a caller's {@link RefillLimiter}: the queue delay, scaled so
   * that it reaches the limits of the plain {@link QueueDelayLimit} when the queue reaches this
   * controller's current ones.
   */
  public long getBacklogNanos() {
    Snapshot snapshot = queue.takeSnapshot();
    if (snapshot.waitingCount() == 0) {
      return 0;
    }
    double delayNanos = snapshot.waitingCount() * snapshot.estimateIntervalNanos();
    double feasibleNanos = getFeasibleWaitNanos(Deadline.NONE, snapshot);
    ToDoubleFunction<Priority> scaleDelay =
        priority ->
            delayNanos
                * limit.getLimitNanos(priority, Deadline.NONE, 0)
                / Math.max(
                    Math.max(1, snapshot.getMeanIntervalNanos()),
                    getLimitNanos(priority, Deadline.NONE, feasibleNanos, snapshot));
    double rankedFloorNanos =
        QueueDelayLimit.LOWEST_RANK_SHARE * limit.getBaseNanos(Deadline.NONE, 0);
    return (long)
        Math.max(
            Math.min(scaleDelay.applyAsDouble(Priority.BACKGROUND), rankedFloorNanos),
            scaleDelay.applyAsDouble(Priority.NORMAL));
  }

  @Override
  public long getServiceTimeNanos() {
    return (long) queue.takeSnapshot().service().meanNanos();
  }

  @Override
  public int getWaitingCount() {
    return queue.takeSnapshot().waitingCount();
  }

  @Override
  public int getRunningCount() {
    return queue.takeSnapshot().runningCount();
  }

  @Override
  public long getAdmittedCount() {
    return queue.getGrantedCount();
  }

  @Override
  public long getShedCount(ShedReason reason) {
    return getShedCounter(reason).sum();
  }

  @Override
  public Mode getMode() {
    return mode;
  }

  /** Changes the mode for requests that arrive from now on. */
  public void setMode(Mode mode) {
    this.mode = mode;
  }
}
