package dev.marisol.testbed.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.marisol.runtime.fault.CpuQuota;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Holds one process to a {@link CpuQuota} from outside, without privileges. It reads the CPU clock
 * of the whole process, and stops the process with SIGSTOP while the quota is used up. Thread-safe.
 */
final class CpuLimiter {
  private static final long MIN_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Bounds the checks of all processes together to 50,000 a second. */
  private static final long CHECK_INTERVAL_NANOS_PER_PROCESS = MICROSECONDS.toNanos(20);

  private final long pid;
  private final ScheduledExecutorService timer;
  private final long minCheckIntervalNanos;
  private @Nullable CpuQuota quota;
  private @Nullable Future<?> nextCheck;
  private long cpuNanos;
  private boolean isStopped;
  private boolean isPaused;

  /** {@code processCount} is the number of limiters that share {@code timer}. */
  CpuLimiter(long pid, ScheduledExecutorService timer, int processCount) {
    this.pid = pid;
    this.timer = timer;
    minCheckIntervalNanos =
        Math.max(MIN_CHECK_INTERVAL_NANOS, processCount * CHECK_INTERVAL_NANOS_PER_PROCESS);
  }

  /** Sets the limit, or removes it if {@code cores} is infinite. */
  synchronized void setLimit(double cores) {
    if (cores == Double.POSITIVE_INFINITY) {
      quota = null;
      setStopped(false);
      return;
    }
    if (quota == null) {
      quota = new CpuQuota(System.nanoTime());
      cpuNanos = LinuxCalls.readCpuNanos(pid).orElse(0);
    } else {
      recordUse(quota);
    }
    quota.setLimit(cores, System.nanoTime());
    scheduleCheck(0);
  }

  /** While a fault pauses the process, the limiter sends it no signal. */
  synchronized void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
    // The end of the pause continues the process.
    isStopped = false;
    if (quota != null) {
      scheduleCheck(0);
    }
  }

  private synchronized void checkQuota() {
    if (quota == null || isPaused || !recordUse(quota)) {
      return;
    }
    setStopped(quota.isThrottled());
    // A node rarely runs on more than one core. If it does, a longer stop repays the excess.
    scheduleCheck(
        isStopped
            ? quota.getResumeNanos() - System.nanoTime()
            : Math.max(
                minCheckIntervalNanos,
                Math.min(MAX_CHECK_INTERVAL_NANOS, quota.getBalanceNanos())));
  }

  /** Returns false if the process has exited. */
  private boolean recordUse(CpuQuota currentQuota) {
    OptionalLong totalNanos = LinuxCalls.readCpuNanos(pid);
    if (totalNanos.isPresent()) {
      currentQuota.recordUse(totalNanos.getAsLong() - cpuNanos, System.nanoTime());
      cpuNanos = totalNanos.getAsLong();
    }
    return totalNanos.isPresent();
  }

  private void setStopped(boolean newIsStopped) {
    if (newIsStopped != isStopped) {
      isStopped = newIsStopped;
      LinuxCalls.sendSignal(pid, isStopped ? LinuxCalls.SIGSTOP : LinuxCalls.SIGCONT);
    }
  }

  private void scheduleCheck(long delayNanos) {
    if (nextCheck != null) {
      nextCheck.cancel(false);
    }
    nextCheck = timer.schedule(this::checkQuota, delayNanos, NANOSECONDS);
  }
}
