package dev.marisol.runtime.simulated;

import dev.marisol.runtime.fault.CpuQuota;

/** The CPU account of one simulated process. Its loops each have a core, and share its limit. */
final class SimulatedCpu {
  private final EventScheduler scheduler;
  private final CpuModel model;
  private final CpuQuota quota;
  private long usedNanos;
  private long throttlingNanos;

  /** Whether the current event is work of this process, and not of the runner that calls it. */
  private boolean isOnLoop;

  SimulatedCpu(EventScheduler scheduler, CpuModel model) {
    this.scheduler = scheduler;
    this.model = model;
    quota = new CpuQuota(scheduler.nanoTime());
  }

  void setLimit(double cores) {
    quota.setLimit(cores, scheduler.nanoTime());
  }

  void setOnLoop(boolean newIsOnLoop) {
    isOnLoop = newIsOnLoop;
  }

  long getUsedNanos() {
    return usedNanos;
  }

  /** Returns the used time without that of being stopped, which all threads of a process share. */
  long getWorkNanos() {
    return usedNanos - throttlingNanos;
  }

  /** Returns the number of simulated requests that stand for {@code realCount} real ones. */
  int scaleRequestCount(int realCount) {
    return (int) Math.max(1, Math.round(realCount / model.requestWeight()));
  }

  void chargeOverhead(CpuModel.Overhead overhead) {
    chargeTime(model.overheadNanos().applyAsLong(overhead));
  }

  /** Advances the clock of the running task by {@code durationNanos}, at the process's expense. */
  void chargeTime(long durationNanos) {
    if (isOnLoop) {
      scheduler.blockTask(durationNanos);
    }
    usedNanos += durationNanos;
    boolean wasThrottled = quota.isThrottled();
    quota.recordUse(durationNanos, scheduler.nanoTime());
    if (quota.isThrottled() && !wasThrottled) {
      long earlierUsedNanos = usedNanos;
      chargeOverhead(CpuModel.Overhead.THROTTLING);
      throttlingNanos += usedNanos - earlierUsedNanos;
    }
  }

  /** Returns the earliest time at which the process may run. */
  long getRunnableNanos() {
    if (quota.isThrottled()) {
      quota.recordUse(0, scheduler.nanoTime());
    }
    return quota.isThrottled() ? quota.getResumeNanos() : scheduler.nanoTime();
  }
}
