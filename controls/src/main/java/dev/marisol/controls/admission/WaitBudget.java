package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;

/**
 * The longest wait with which a request may join one queue. A burst may use most of the time left.
 * Once that queue sheds, the budget halves every 0.75 s down to the short limit of {@link
 * QueueDelayLimit}, so that a lasting overload has a short queue. Not thread-safe.
 */
final class WaitBudget {
  private static final double HALF_LIFE_NANOS = 0.75e9;

  /** An overload has ended once nothing has been shed for this long. */
  private static final long OVERLOAD_END_NANOS = 1_000_000_000;

  private final QueueDelayLimit delayLimit;
  private final double burstShare;
  private long overloadStartNanos;
  private long lastShedNanos;

  /** A burst may use {@code burstShare} of the longest wait of {@code delayLimit}. */
  WaitBudget(QueueDelayLimit delayLimit, double burstShare, long nowNanos) {
    this.burstShare = burstShare;
    this.delayLimit = delayLimit;
    this.lastShedNanos = nowNanos - OVERLOAD_END_NANOS;
  }

  /**
   * Returns whether a wait of {@code waitNanos} fits, in a queue that starts a request every {@code
   * intervalNanos}. If not, it records the shed.
   */
  boolean tryAdmit(
      double waitNanos,
      double intervalNanos,
      double latencyNanos,
      Priority priority,
      Deadline deadline,
      long nowNanos) {
    boolean isOverloaded = nowNanos - lastShedNanos < OVERLOAD_END_NANOS;
    double budgetNanos = burstShare * delayLimit.getMaxWaitNanos(priority, deadline);
    if (isOverloaded) {
      double share = StrictMath.pow(0.5, (nowNanos - overloadStartNanos) / HALF_LIFE_NANOS);
      // A slow service needs most of the timeout, and its latency varies.
      double timeoutNanos = (double) deadline.getTimeoutNanos();
      double spareNanos = Math.max(timeoutNanos / 20, (timeoutNanos - latencyNanos) / 6);
      double shortNanos =
          Math.min(spareNanos, delayLimit.getLimitNanos(priority, deadline, intervalNanos));
      budgetNanos = Math.min(budgetNanos, Math.max(shortNanos, share * budgetNanos));
    }
    if (waitNanos <= budgetNanos) {
      return true;
    }
    // Best-effort requests are shed at any backlog, and one caller's short timeout is no overload.
    if (!priority.isBestEffort() && waitNanos > delayLimit.promptShedTime().toNanos()) {
      recordShed(nowNanos);
    }
    return false;
  }

  /** Returns for how long requests have exceeded the budget, or 0 if they do not. */
  long getOverloadNanos(long nowNanos) {
    return nowNanos - lastShedNanos < OVERLOAD_END_NANOS ? nowNanos - overloadStartNanos : 0;
  }

  void recordShed(long nowNanos) {
    overloadStartNanos =
        nowNanos - lastShedNanos < OVERLOAD_END_NANOS ? overloadStartNanos : nowNanos;
    lastShedNanos = nowNanos;
  }
}
