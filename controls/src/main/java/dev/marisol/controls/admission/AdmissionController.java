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
  /** How often a service that is too slow for every deadline is measured again. */
  private static final long PROBE_INTERVAL_NANOS = 50_000_000;

  private final QueueDelayLimit limit;
  private final QueueTracker queue;
  private final ShedPolicy policy;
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
    this.policy = new ShedPolicy(limit, clock);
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
            : policy.findShedReason(priority, deadline, snapshot);
    boolean isProbe = reason == ShedReason.DEADLINE_UNREACHABLE && isProbeDue(snapshot);
    if (reason != null && !isProbe) {
      Permit refusal = recordShed(reason);
      if (currentMode == Mode.ENFORCE) {
        return refusal;
      }
    }
    return queue.grantPermit(priority, isProbe && currentMode == Mode.ENFORCE);
  }

  /** Grants a permit without a decision, for a gate that overrides a refusal. */
  Permit grantPermit(Priority priority) {
    return queue.grantPermit(priority, /* isProbe= */ false);
  }

  /** Counts one shed and returns its refusal. */
  private Permit recordShed(ShedReason reason) {
    getShedCounter(reason).increment();
    return new UntrackedPermit(reason);
  }

  /**
   * Reports what became of a request after it had released its permit, on a server that then calls
   * another. Queue delays add up over tiers, so this controller shortens its queue while the next
   * tier is slow, and keeps it within {@link QueueDelayLimit#promptShedTime} while that tier
   * refuses requests, for whatever reason.
   */
  public void recordDownstreamCall(long latencyNanos, boolean wasRefused) {
    policy.recordDownstreamCall(latencyNanos, wasRefused);
  }

  /**
   * For the next second, lets work that is not critical wait at most {@link
   * QueueDelayLimit#promptShedTime}.
   */
  public void shortenQueue() {
    policy.shortenQueue();
  }

  /**
   * Returns whether a waiting request should give way to a critical one that was refused. It should
   * if its own refusal is still prompt.
   */
  public boolean isDisplaceable(Priority priority, Deadline deadline) {
    return !priority.isCritical() && !limit.isOverdue(priority, deadline);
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
    return (long) queue.takeSnapshot().estimateQueueDelayNanos();
  }

  /** Returns the part of {@link #getQueueDelayNanos} that is due to critical work. */
  public long getCriticalQueueDelayNanos() {
    return (long) queue.takeSnapshot().estimateCriticalDelayNanos();
  }

  /**
   * Returns the value to report to a caller's {@link RefillLimiter}: the queue delay, scaled so
   * that it reaches the limits of the plain {@link QueueDelayLimit} when the queue reaches this
   * controller's current ones.
   */
  public long getBacklogNanos() {
    return getBacklogNanos(Deadline.NONE);
  }

  /**
   * As {@link #getBacklogNanos()}, for a server that shortens the deadline of a new request to
   * {@code deadline}.
   */
  public long getBacklogNanos(Deadline deadline) {
    return policy.getBacklogNanos(deadline, queue.takeSnapshot());
  }

  @Override
  public long getServiceTimeNanos() {
    return (long) queue.takeSnapshot().getRunningServiceNanos();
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
