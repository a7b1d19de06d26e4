package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Admits a request on arrival if its predicted wait fits its priority's share of its remaining
 * time; see {@link QueueDelayLimit}. Use one controller for each FIFO resource. Thread-safe.
 *
 * <p>The prediction is {@code waiting * serviceTime / running}. All three are measured from the
 * permits, so the controller is told neither the capacity nor the number of workers. Latency
 * without a queue is never taken for overload.
 */
public final class AdmissionController implements AdmissionStatistics {
  /** How often a service that is too slow for every deadline is measured again. */
  private static final long PROBE_INTERVAL_NANOS = 50_000_000;

  /** The mean service times that a request's deadline must leave for its own service. */
  private static final double SERVICE_MARGIN = 1.5;

  /** The same if it must wait first, when the prediction of a short queue adds its error. */
  private static final double QUEUED_SERVICE_MARGIN = 2.2;

  /** The standard errors of the predicted wait that a deadline must leave, up to a share of it. */
  private static final double ERROR_MARGIN = 4;

  private static final double MAX_ERROR_SHARE = 0.35;

  /**
   * A retry of this priority counts as a hedge, whose first attempt may be answered too. So does a
   * critical retry, which has no rank to tell the two apart.
   */
  private static final Priority HEDGE_PRIORITY = Priority.ofRank(0);

  private final QueueDelayLimit limit;
  private final QueueTracker queue;
  private final ShedPolicy policy;
  private final DownstreamMonitor downstream;
  private final CostProbe criticalProbe;
  private final CostProbe otherProbe;
  private final Map<ShedReason, Long> shedCounts = new EnumMap<>(ShedReason.class);
  private long admittedCount;
  private volatile Mode mode = Mode.ENFORCE;

  /** Creates a controller with the default limit and the system clock. */
  public AdmissionController() {
    this(QueueDelayLimit.DEFAULT, NanoClock.SYSTEM);
  }

  /** Creates a controller that measures service times on {@code clock}. */
  public AdmissionController(QueueDelayLimit limit, NanoClock clock) {
    this.limit = limit;
    this.queue = new QueueTracker(clock);
    this.criticalProbe = new CostProbe(queue, /* isCritical= */ true, clock);
    this.otherProbe = new CostProbe(queue, /* isCritical= */ false, clock);
    this.policy = new ShedPolicy(limit, clock);
    this.downstream = new DownstreamMonitor(limit.promptShedTime().toNanos());
  }

  /** Decides on a first attempt, without blocking. Close the permit on every path. */
  public Permit acquire(Priority priority, Deadline deadline) {
    return acquire(new RequestContext(deadline, priority, /* isRetry= */ false), Long.MAX_VALUE);
  }

  /** Decides on a request that is of no use after a wait of over {@code maxWaitNanos}. */
  public synchronized Permit acquire(RequestContext context, long maxWaitNanos) {
    Mode currentMode = mode;
    boolean isExempt = currentMode == Mode.OFF || context.priority().equals(Priority.EXEMPT);
    ShedReason reason = isExempt ? null : findShedReason(context, maxWaitNanos);
    boolean isProbe =
        reason == ShedReason.DEADLINE_UNREACHABLE && tryStartProbe(context.priority());
    if (reason != null && !isProbe) {
      shedCounts.merge(reason, 1L, Long::sum);
      if (currentMode == Mode.ENFORCE) {
        return new UntrackedPermit(reason);
      }
    }
    return grantPermit(context.priority(), isProbe && currentMode == Mode.ENFORCE);
  }

  private boolean tryStartProbe(Priority priority) {
    return getProbe(priority).tryStartProbe()
        || (queue.waiting.count == 0
            && (queue.running.count == 0 || queue.getStallNanos() > PROBE_INTERVAL_NANOS));
  }

  private CostProbe getProbe(Priority priority) {
    return priority.isCritical() ? criticalProbe : otherProbe;
  }

  private Permit grantPermit(Priority priority, boolean isProbe) {
    admittedCount++;
    if (!isProbe) {
      getProbe(priority).recordAdmission();
    }
    queue.waiting.addRequests(priority.isCritical(), 1);
    return new TrackedPermit(priority.isCritical(), isProbe);
  }

  private @Nullable ShedReason findShedReason(RequestContext context, long maxWaitNanos) {
    Priority priority = context.priority();
    Deadline deadline = context.deadline();
    long remainingNanos = deadline.getRemainingNanos();
    double slackNanos = getSlackNanos(priority, remainingNanos);
    if (slackNanos <= 0) {
      return remainingNanos <= 0 ? ShedReason.DEADLINE_EXPIRED : ShedReason.DEADLINE_UNREACHABLE;
    }
    policy.recordArrival(priority, deadline);
    // Even an idle worker is soon needed for critical work that is being shed.
    if (priority.isBestEffort() && policy.isCriticalOverloaded(deadline)) {
      return ShedReason.QUEUE_DELAY;
    }
    if (!queue.isBusy()) {
      return null;
    }
    if (!priority.isCritical()
        && policy.isCrowded(deadline)
        && !limit.isOverdue(priority, deadline)) {
      return ShedReason.QUEUE_DELAY;
    }
    double waitNanos = queue.predictDelayNanos() + queue.predictIntervalNanos();
    if (queue.waiting.count == 0) {
      // Refusing the first waiter would leave the next free worker idle. That worker is free within
      // a few intervals, and within one service.
      if (SERVICE_MARGIN * Math.min(2, queue.running.count) * waitNanos <= slackNanos) {
        return null;
      }
    }
    double burstLimitNanos = getBurstLimitNanos(priority, deadline, maxWaitNanos);
    if (context.isRetry()
        && (priority.equals(HEDGE_PRIORITY) || priority.isCritical())
        && !policy.tryAdmitHedge(
            deadline, waitNanos, getHedgeLimitNanos(context, burstLimitNanos, maxWaitNanos))) {
      return ShedReason.QUEUE_DELAY;
    }
    // Work of lower priority that is too old to refuse may fill the queue past a critical limit.
    double countedNanos = priority.isCritical() ? queue.predictCriticalDelayNanos() : waitNanos;
    if (waitNanos > burstLimitNanos) {
      policy.recordFullQueue(priority, deadline);
      if (priority.isCritical() && countedNanos + queue.predictIntervalNanos() <= burstLimitNanos) {
        policy.recordCrowding(deadline);
      }
      return ShedReason.QUEUE_DELAY;
    }
    return policy.tryAdmit(
                priority,
                deadline,
                countedNanos,
                burstLimitNanos,
                queue.getIntervalNanos(),
                queue.isChanging())
            && waitNanos <= limit.getMaxRetryWaitNanos(context)
        ? null
        : ShedReason.QUEUE_DELAY;
  }

  private double getHedgeLimitNanos(
      RequestContext context, double burstLimitNanos, long maxWaitNanos) {
    // The next server refuses a retry sooner than a first attempt, whatever its priority.
    boolean mayBeRefusedLate =
        context.priority().isCritical()
            && policy.isCriticalRetryRefused(context.deadline())
            && !limit.isOverdue(context.priority(), context.deadline());
    double maxLimitNanos =
        mayBeRefusedLate
            ? Math.min(burstLimitNanos, (double) limit.promptShedTime().toNanos())
            : burstLimitNanos;
    return Math.min(
        Math.min(
            limit.getMaxRetryWaitNanos(context)
                - QueueDelayLimit.RETRY_SHARE * getReservedNanos(context.priority()),
            QueueDelayLimit.RETRY_SHARE * (double) maxWaitNanos),
        policy.getLimitNanos(
            context.priority(),
            context.deadline(),
            maxLimitNanos,
            queue.getIntervalNanos(),
            queue.isChanging()));
  }

  private double getReservedNanos(Priority priority) {
    return QUEUED_SERVICE_MARGIN * queue.getServiceNanos(priority.isCritical());
  }

  private double getSlackNanos(Priority priority, long remainingNanos) {
    return remainingNanos - SERVICE_MARGIN * queue.getServiceNanos(priority.isCritical());
  }

  private double getBurstLimitNanos(Priority priority, Deadline deadline, long maxWaitNanos) {
    double reservedNanos = getReservedNanos(priority);
    if (priority.isCritical()) {
      // It may always wait as long as a first waiter. Where a service takes most of the timeout,
      // priority would otherwise decide nothing.
      long remainingNanos = deadline.getRemainingNanos();
      reservedNanos =
          Math.min(
              reservedNanos,
              remainingNanos - getSlackNanos(priority, remainingNanos) / (2 * SERVICE_MARGIN));
    }
    // A short queue, or a mean from few samples, can be off by more than the share leaves.
    double errorShare = Math.min(MAX_ERROR_SHARE, ERROR_MARGIN * queue.getRelativeError());
    return Math.min(
        limit.getMaxWaitNanos(priority, deadline, reservedNanos, maxWaitNanos),
        Math.max(0, deadline.getRemainingNanos() - reservedNanos) / (1 + errorShare));
  }

  /**
   * Reports what became of a request after its wait here, on a server that then calls another.
   * While that one refuses requests, or has slowed since the queue here formed, work that is not
   * critical waits at most {@link QueueDelayLimit#promptShedTime}, so that its refusals are in
   * time.
   */
  public void recordDownstreamCall(long latencyNanos, boolean wasRefused) {
    recordDownstreamCall(RequestContext.DEFAULT, latencyNanos, wasRefused);
  }

  /**
   * The same for a request with {@code context}, which affects none with a longer timeout. While
   * critical first attempts are refused, the limit holds for critical work too.
   */
  public synchronized void recordDownstreamCall(
      RequestContext context, long latencyNanos, boolean wasRefused) {
    if (context.priority().isDemoted()) {
      return;
    }
    downstream.recordCall(latencyNanos, queue.waiting.count == 0);
    if (wasRefused || downstream.hasSlowed()) {
      policy.recordDownstreamOverload(context.deadline());
    }
    if (wasRefused && context.priority().isCritical()) {
      policy.recordCriticalRefusal(context.deadline(), context.isRetry());
    }
  }

  @Override
  public synchronized long getQueueDelayNanos() {
    return (long) queue.predictDelayNanos();
  }

  /**
   * Returns the value to report to a caller's {@code RefillLimiter}: the queue delay, scaled so
   * that it reaches {@link QueueDelayLimit#getLimitNanos} when the queue reaches this controller's
   * current limit.
   */
  public long getBacklogNanos() {
    return getBacklogNanos(Long.MAX_VALUE);
  }

  /** As {@link #getBacklogNanos()}, for a server that admits with {@code maxWaitNanos}. */
  public synchronized long getBacklogNanos(long maxWaitNanos) {
    if (queue.waiting.count == 0) {
      return 0;
    }
    // Background work is withheld at its own limit, however long a burst may queue.
    double lowestRankLimitNanos = limit.getLimitNanos(Priority.ofRank(0), Deadline.NONE, 0);
    return (long)
        Math.max(
            Math.min(scaleDelay(Priority.BACKGROUND, maxWaitNanos), lowestRankLimitNanos),
            scaleDelay(Priority.NORMAL, maxWaitNanos));
  }

  private double scaleDelay(Priority priority, long maxWaitNanos) {
    double intervalNanos = Math.max(1, queue.getIntervalNanos());
    double burstLimitNanos = getBurstLimitNanos(priority, Deadline.NONE, maxWaitNanos);
    double limitNanos =
        policy.getLimitNanos(
            priority, Deadline.NONE, burstLimitNanos, intervalNanos, queue.isChanging());
    return queue.predictDelayNanos()
        * limit.getLimitNanos(priority, Deadline.NONE, 0)
        / Math.max(intervalNanos, limitNanos);
  }

  @Override
  public synchronized long getServiceTimeNanos() {
    return (long) queue.getRunningServiceNanos();
  }

  @Override
  public synchronized int getWaitingCount() {
    return queue.waiting.count;
  }

  @Override
  public synchronized int getRunningCount() {
    return queue.running.count;
  }

  @Override
  public synchronized long getAdmittedCount() {
    return admittedCount;
  }

  @Override
  public synchronized long getShedCount(ShedReason reason) {
    return shedCounts.getOrDefault(reason, 0L);
  }

  @Override
  public Mode getMode() {
    return mode;
  }

  /** Changes the mode for requests that arrive from now on. */
  public void setMode(Mode mode) {
    this.mode = mode;
  }

  private final class TrackedPermit implements Permit {
    private final boolean isCritical;
    private final boolean isProbe;

    private boolean isReleased;

    /** Null while the request waits. */
    private QueueTracker.@Nullable Service service;

    TrackedPermit(boolean isCritical, boolean isProbe) {
      this.isCritical = isCritical;
      this.isProbe = isProbe;
    }

    @Override
    public @Nullable ShedReason getShedReason() {
      return null;
    }

    @Override
    public boolean isProbe() {
      return isProbe;
    }

    @Override
    public void start() {
      synchronized (AdmissionController.this) {
        if (!isReleased && service == null) {
          service = queue.recordStart(isCritical);
        }
      }
    }

    @Override
    public void discard() {
      releaseRequest(/* isMeasured= */ false);
    }

    @Override
    public void close() {
      releaseRequest(/* isMeasured= */ true);
    }

    private void releaseRequest(boolean isMeasured) {
      synchronized (AdmissionController.this) {
        if (isReleased) {
          return;
        }
        isReleased = true;
        if (service == null) {
          queue.waiting.addRequests(isCritical, -1);
        } else if (isMeasured) {
          queue.recordService(service);
        } else {
          queue.discardService(service);
        }
      }
    }
  }
}
