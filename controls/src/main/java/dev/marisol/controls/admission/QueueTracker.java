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
   */
  record Snapshot(
      int waitingCount,
      int criticalWaitingCount,
      int runningCount,
      boolean mustWait,
      long stallNanos,
      ServiceTimeEstimator.Estimate service) {
    /**
     * A gap this many times the mean interval between regular completions is taken as a slowdown.
     */
    private static final double STALL_RATIO = 3;

    double getMeanIntervalNanos() {
      return service.meanNanos() / Math.max(1, runningCount);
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
  private final NanoClock clock;
  private int waitingCount;
  private int criticalWaitingCount;
  private int runningCount;
  private int maxRunningCount;
  private long grantedCount;
  private long progressNanos;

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
        waitingCount > 0 || (runningCount > 0 && runningCount == maxRunningCount),
        runningCount == 0 ? 0 : clock.nanoTime() - progressNanos,
        serviceTime.getEstimate());
  }

  synchronized long getGrantedCount() {
    return grantedCount;
  }

  private void addWaiting(Priority priority, int count) {
    waitingCount += count;
    criticalWaitingCount += priority.isCritical() ? count : 0;
  }

  private synchronized void startPermit(TrackedPermit permit) {
    if (permit.state == State.WAITING) {
      progressNanos = clock.nanoTime();
      permit.state = State.RUNNING;
      permit.startNanos = progressNanos;
      addWaiting(permit.priority, -1);
      runningCount++;
      maxRunningCount = Math.max(maxRunningCount, runningCount);
    }
  }

  private synchronized void releasePermit(TrackedPermit permit, boolean isMeasured) {
    if (permit.state == State.WAITING) {
      addWaiting(permit.priority, -1);
    } else if (permit.state == State.RUNNING) {
      runningCount--;
      if (isMeasured) {
        progressNanos = clock.nanoTime();
        serviceTime.addSample(permit.startNanos, progressNanos);
      }
    }
    permit.state = State.RELEASED;
  }

  private final class TrackedPermit implements Permit {
    private final Priority priority;
    private final boolean isProbe;
    private State state = State.WAITING;
    private long startNanos;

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
