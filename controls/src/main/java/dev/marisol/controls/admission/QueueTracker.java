package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import org.jspecify.annotations.Nullable;

/**
 * Issues the permits of one FIFO resource and measures its queue from them. It makes no decision.
 * Thread-safe.
 */
final class QueueTracker {
  /**
   * The queue at one instant.
   *
   * @param criticalWaitingCount part of {@code waitingCount}
   * @param mustWait whether a new request finds others waiting, or as many running as ever did
   * @param stallNanos the time since a request last started or completed, or 0 if none is running
   * @param service the service time of work that is not critical
   * @param criticalCost the service time of critical work, as a multiple of that
   */
  record Snapshot(
      int waitingCount,
      int criticalWaitingCount,
      int runningCount,
      int criticalRunningCount,
      boolean mustWait,
      long stallNanos,
      ServiceTimeEstimator.Estimate service,
      double criticalCost) {
    /**
     * A gap this many times the mean interval between regular completions is taken as a slowdown.
     */
    private static final double STALL_RATIO = 3;

    double getServiceNanos(Priority priority) {
      return service.meanNanos() * (priority.isCritical() ? criticalCost : 1);
    }

    /** Returns the mean service time of the running requests. */
    double getRunningServiceNanos() {
      return service.meanNanos() * getMeanCost(criticalRunningCount, runningCount);
    }

    double getMeanIntervalNanos() {
      return getRunningServiceNanos() / Math.max(1, runningCount);
    }

    /**
     * Returns the predicted time to start {@code count} requests, {@code criticalCount} of them
     * critical.
     */
    private double estimateDelayNanos(int criticalCount, int count) {
      return count
          * estimateIntervalNanos()
          * getMeanCost(criticalCount, count)
          / getMeanCost(criticalRunningCount, runningCount);
    }

    double estimateQueueDelayNanos() {
      return estimateDelayNanos(criticalWaitingCount, waitingCount);
    }

    double estimateCriticalDelayNanos() {
      return estimateDelayNanos(criticalWaitingCount, criticalWaitingCount);
    }

    private double getMeanCost(int criticalCount, int count) {
      return 1 + (criticalCost - 1) * criticalCount / Math.max(1, count);
    }

    /** Returns the mean interval between completions, for the mix of work that is here now. */
    double getQueueIntervalNanos() {
      return service.meanNanos()
          * getMeanCost(criticalRunningCount + criticalWaitingCount, runningCount + waitingCount)
          / Math.max(1, runningCount);
    }

    /** Returns whether the service may have slowed by a factor that the mean does not show yet. */
    boolean isStalled() {
      return estimateIntervalNanos() > 2 * getMeanIntervalNanos();
    }

    /** Returns the interval between completions, raised while the next one is overdue. */
    double estimateIntervalNanos() {
      return Math.max(
          getMeanIntervalNanos(), stallNanos / (STALL_RATIO * (1 + service.relativeVariance())));
    }
  }

  private enum State {
    WAITING,
    RUNNING,
    RELEASED
  }

  private final ServiceTimeEstimator serviceTime = new ServiceTimeEstimator();
  private final CostRatioEstimator criticalCost = new CostRatioEstimator();
  private final NanoClock clock;
  private int waitingCount;
  private int criticalWaitingCount;
  private int runningCount;
  private int criticalRunningCount;
  private int maxRunningCount;
  private long grantedCount;
  private long progressNanos;
  private @Nullable TrackedPermit unpairedPermit;

  QueueTracker(NanoClock clock) {
    this.clock = clock;
  }

  /** Returns a new permit in the waiting state. */
  synchronized Permit grantPermit(Priority priority, boolean isProbe) {
    grantedCount++;
    addWaiting(priority, 1);
    return new TrackedPermit(priority, isProbe);
  }

  synchronized Snapshot takeSnapshot() {
    return new Snapshot(
        waitingCount,
        criticalWaitingCount,
        runningCount,
        criticalRunningCount,
        waitingCount > 0 || (runningCount > 0 && runningCount == maxRunningCount),
        runningCount == 0 ? 0 : clock.nanoTime() - progressNanos,
        serviceTime.getEstimate(),
        criticalCost.getRatio());
  }

  synchronized long getGrantedCount() {
    return grantedCount;
  }

  private void addWaiting(Priority priority, int count) {
    waitingCount += count;
    criticalWaitingCount += priority.isCritical() ? count : 0;
  }

  private void addRunning(Priority priority, int count) {
    runningCount += count;
    criticalRunningCount += priority.isCritical() ? count : 0;
  }

  /** Pairs consecutive requests if exactly one of them is critical. */
  private void pairPermit(TrackedPermit permit) {
    if (unpairedPermit == null
        || unpairedPermit.priority.isCritical() == permit.priority.isCritical()) {
      unpairedPermit = permit;
    } else {
      permit.partner = unpairedPermit;
      unpairedPermit.partner = permit;
      unpairedPermit = null;
    }
  }

  private void recordService(TrackedPermit permit) {
    boolean isCritical = permit.priority.isCritical();
    permit.serviceNanos = Math.max(1, progressNanos - permit.startNanos);
    serviceTime.addSample(
        permit.serviceNanos / (isCritical ? criticalCost.getRatio() : 1), progressNanos);
    long partnerNanos = permit.partner == null ? 0 : permit.partner.serviceNanos;
    if (partnerNanos > 0) {
      criticalCost.addPair(
          isCritical ? permit.serviceNanos : partnerNanos,
          isCritical ? partnerNanos : permit.serviceNanos);
    }
  }

  private synchronized void startPermit(TrackedPermit permit) {
    if (permit.state == State.WAITING) {
      progressNanos = clock.nanoTime();
      permit.state = State.RUNNING;
      permit.startNanos = progressNanos;
      addWaiting(permit.priority, -1);
      addRunning(permit.priority, 1);
      pairPermit(permit);
      maxRunningCount = Math.max(maxRunningCount, runningCount);
    }
  }

  private synchronized void releasePermit(TrackedPermit permit, boolean isMeasured) {
    if (permit.state == State.WAITING) {
      addWaiting(permit.priority, -1);
    } else if (permit.state == State.RUNNING) {
      addRunning(permit.priority, -1);
      if (isMeasured) {
        progressNanos = clock.nanoTime();
        recordService(permit);
      }
    }
    permit.state = State.RELEASED;
  }

  private final class TrackedPermit implements Permit {
    private final Priority priority;
    private final boolean isProbe;
    private State state = State.WAITING;
    private long startNanos;
    private long serviceNanos;
    private @Nullable TrackedPermit partner;

    TrackedPermit(Priority priority, boolean isProbe) {
      this.priority = priority;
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
      startPermit(this);
    }

    @Override
    public void discard() {
      releasePermit(this, /* isMeasured= */ false);
    }

    @Override
    public void close() {
      releasePermit(this, /* isMeasured= */ true);
    }
  }
}
