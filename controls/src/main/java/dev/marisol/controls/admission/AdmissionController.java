package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Mode;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.cache.RefillLimiter;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Admits a request on arrival if its predicted queue delay is within the limit for its priority and
 * it can still meet its deadline. Use one controller for each FIFO resource. Thread-safe.
 *
 * <p>The prediction is {@code waiting * serviceTime / running}. All three are measured from the
 * permits, so the controller is told neither the capacity nor the number of workers. Latency
 * without a queue is never taken for overload, and there is no latency baseline that could drift.
 */
public final class AdmissionController implements AdmissionStatistics {
  /** A gap this many times the mean interval between completions is taken as a slowdown. */
  private static final double STALL_RATIO = 3;

  /** Allowance for the spread of service times around their mean. */
  private static final double SERVICE_MARGIN = 1.5;

  /**
   * Allowance for a queue delay that is predicted from the first, fastest samples of a slowdown.
   */
  private static final double QUEUE_MARGIN = 2.5;

  /** How often a service that is too slow for every deadline is measured again. */
  private static final long PROBE_INTERVAL_NANOS = 50_000_000;

  private final QueueDelayLimit limit;
  private final QueueTracker queue;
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
    for (ShedReason reason : ShedReason.values()) {
      shedCounts.put(reason, new LongAdder());
    }
  }

  /** Decides on one request, without blocking. Close the permit on every path. */
  public Permit acquire(Priority priority, Deadline deadline) {
    Mode currentMode = mode;
    QueueTracker.Counts counts = queue.getCounts();
    ShedReason reason =
        currentMode == Mode.OFF || priority.equals(Priority.EXEMPT)
            ? null
            : findShedReason(priority, deadline, counts);
    boolean isProbe = reason == ShedReason.DEADLINE_UNREACHABLE && isProbeDue(counts);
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

  private @Nullable ShedReason findShedReason(
      Priority priority, Deadline deadline, QueueTracker.Counts counts) {
    long remainingNanos = deadline.getRemainingNanos();
    if (remainingNanos <= 0) {
      return ShedReason.DEADLINE_EXPIRED;
    }
    int waitingCount = counts.waitingCount();
    double delayNanos = 0;
    if (waitingCount > 0) {
      double intervalNanos = estimateIntervalNanos(counts);
      double limitNanos = limit.getLimitNanos(priority, deadline, getMeanIntervalNanos(counts));
      delayNanos = (waitingCount + 1) * intervalNanos;
      // Overdue work of lower priority may fill the queue past a critical request's limit.
      boolean isOverLimit =
          priority.isCritical()
              ? counts.criticalWaitingCount() * intervalNanos > limitNanos
                  || delayNanos > QueueDelayLimit.OVERDUE_FACTOR * limitNanos
              : delayNanos > limitNanos;
      if (isOverLimit) {
        return ShedReason.QUEUE_DELAY;
      }
    }
    return QUEUE_MARGIN * delayNanos + SERVICE_MARGIN * queue.getServiceTimeNanos() > remainingNanos
        ? ShedReason.DEADLINE_UNREACHABLE
        : null;
  }

  private boolean isProbeDue(QueueTracker.Counts counts) {
    return counts.waitingCount() == 0
        && (counts.runningCount() == 0 || queue.getNanosSinceProgress() > PROBE_INTERVAL_NANOS);
  }

  private double getMeanIntervalNanos(QueueTracker.Counts counts) {
    return queue.getServiceTimeNanos() / Math.max(1, counts.runningCount());
  }

  /** Returns the interval between completions, raised while the next one is overdue. */
  private double estimateIntervalNanos(QueueTracker.Counts counts) {
    double stallNanos = counts.runningCount() == 0 ? 0 : queue.getNanosSinceProgress();
    return Math.max(getMeanIntervalNanos(counts), stallNanos / STALL_RATIO);
  }

  private LongAdder getShedCounter(ShedReason reason) {
    return Objects.requireNonNull(shedCounts.get(reason));
  }

  @Override
  public long getQueueDelayNanos() {
    QueueTracker.Counts counts = queue.getCounts();
    int waitingCount = counts.waitingCount();
    return waitingCount == 0 ? 0 : (long) (waitingCount * estimateIntervalNanos(counts));
  }

  /**
   * Returns the value to report to a caller's {@link RefillLimiter}: the queue delay, scaled down
   * by as much as this controller has lengthened its limit for a slow service.
   */
  public long getBacklogNanos() {
    QueueTracker.Counts counts = queue.getCounts();
    int waitingCount = counts.waitingCount();
    if (waitingCount == 0) {
      return 0;
    }
    double intervalNanos = estimateIntervalNanos(counts);
    return (long)
        (waitingCount
            * intervalNanos
            * limit.getBaseNanos(Deadline.NONE, 0)
            / limit.getBaseNanos(Deadline.NONE, getMeanIntervalNanos(counts)));
  }

  @Override
  public long getServiceTimeNanos() {
    return (long) queue.getServiceTimeNanos();
  }

  @Override
  public int getWaitingCount() {
    return queue.getCounts().waitingCount();
  }

  @Override
  public int getRunningCount() {
    return queue.getCounts().runningCount();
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
