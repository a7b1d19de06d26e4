package dev.marisol.controls.admission;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import org.jspecify.annotations.Nullable;

/**
 * Issues the permits of one FIFO resource and measures its queue from them. It makes no decision.
 * Thread-safe.
 */
final class QueueTracker {
  /** {@code criticalWaitingCount} is part of {@code waitingCount}. */
  record Counts(int waitingCount, int criticalWaitingCount, int runningCount) {}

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

  synchronized Counts getCounts() {
    return new Counts(waitingCount, criticalWaitingCount, runningCount);
  }

  synchronized long getGrantedCount() {
    return grantedCount;
  }

  /** Returns the mean service time, or 0 before the first sample. */
  double getServiceTimeNanos() {
    return serviceTime.getMeanNanos();
  }

  /** Returns the time since a request last started or completed, which reveals a stall. */
  synchronized long getNanosSinceProgress() {
    return clock.nanoTime() - progressNanos;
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
