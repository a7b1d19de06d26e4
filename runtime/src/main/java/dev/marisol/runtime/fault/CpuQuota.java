package dev.marisol.runtime.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The CPU time that a limited process may still use: a token bucket that fills at the limit. A
 * process that empties it is throttled until it holds one time slice. Real and simulated processes
 * follow this same rule. See journal/cpu-limits.md.
 */
public final class CpuQuota {
  /** The bucket holds the quota of this period, which is that of a Linux control group. */
  public static final long BURST_PERIOD_NANOS = MILLISECONDS.toNanos(100);

  private static final long SLICE_PERIOD_NANOS = MILLISECONDS.toNanos(20);

  /** Linux's own slice on a contended core. Stopping a process more often costs it too much. */
  private static final long MIN_SLICE_NANOS = MILLISECONDS.toNanos(3);

  /** Stands for an infinite limit, and keeps the arithmetic finite. */
  private static final double MAX_CORES = 1e6;

  private double cores = MAX_CORES;
  private double balanceNanos = getBurstNanos();
  private long updatedNanos;
  private boolean isThrottled;

  /** Creates a quota without a limit. */
  public CpuQuota(long nowNanos) {
    updatedNanos = nowNanos;
  }

  /**
   * Sets the limit from {@code nowNanos} on. A higher one, which may be infinite, fills the bucket.
   */
  public void setLimit(double newCores, long nowNanos) {
    recordUse(0, nowNanos);
    double previousCores = cores;
    cores = Math.min(newCores, MAX_CORES);
    if (cores > previousCores) {
      balanceNanos = getBurstNanos();
    }
    recordUse(0, nowNanos);
  }

  /** Records the CPU time that the process has used between the last call and {@code nowNanos}. */
  public void recordUse(long usedNanos, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - updatedNanos);
    updatedNanos += elapsedNanos;
    balanceNanos = Math.min(getBurstNanos(), balanceNanos + cores * elapsedNanos - usedNanos);
    isThrottled = balanceNanos < (isThrottled ? getSliceNanos() : 0);
  }

  public boolean isThrottled() {
    return isThrottled;
  }

  /** Returns when a throttled process may run again. */
  public long getResumeNanos() {
    return updatedNanos + 1 + (long) Math.max(0, (getSliceNanos() - balanceNanos) / cores);
  }

  /** Returns the CPU time that the process may use at once. */
  public long getBalanceNanos() {
    return (long) balanceNanos;
  }

  private double getBurstNanos() {
    return cores * BURST_PERIOD_NANOS;
  }

  private double getSliceNanos() {
    return Math.min(
        getBurstNanos(), Math.max((double) MIN_SLICE_NANOS, cores * SLICE_PERIOD_NANOS));
  }
}
