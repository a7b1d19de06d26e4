package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;

/**
 * Applies a {@link RefillLimiter} to one cache's loads. Outside an overload, the load of an
 * {@linkplain QueueDelayLimit#isOverdue overdue} request may exceed its limit. Thread-safe.
 *
 * <p>An overload begins when the backlog reaches {@link #BURST_SHARE} of the timeout, or has been
 * over the limit for a whole timeout. It ends 1 s after the last refusal of such a load.
 */
final class LoadPacer {
  private static final double BURST_SHARE = 0.75;
  private static final long OVERLOAD_GAP_NANOS = SECONDS.toNanos(1);

  private final NanoClock clock;
  private volatile boolean isOverLimit;
  private long overLimitSinceNanos;
  private long lastOverLimitNanos;
  private long overloadEndNanos;

  LoadPacer(NanoClock clock) {
    this.clock = clock;
    this.overloadEndNanos = clock.nanoTime();
  }

  /** Returns whether the load with {@code context} may be sent. */
  boolean tryAdmitLoad(RefillLimiter limiter, RequestContext context, long callerTimeoutNanos) {
    if (limiter.hasHeadroom(context.priority(), context.deadline())) {
      if (!context.priority().isCritical()) {
        isOverLimit = false;
      }
      return true;
    }
    long timeoutNanos =
        Math.min(
            Math.min(callerTimeoutNanos, context.deadline().getTimeoutNanos()),
            limiter.limit().defaultTimeout().toNanos());
    return limiter.limit().isOverdue(context.priority(), context.deadline())
        && tryAdmitBurst(limiter.backlog().getBacklogNanos(), timeoutNanos);
  }

  private synchronized boolean tryAdmitBurst(long backlogNanos, long timeoutNanos) {
    long nowNanos = clock.nanoTime();
    // A shared backlog can drain without any load of this cache that would see it.
    if (!isOverLimit || nowNanos - lastOverLimitNanos > OVERLOAD_GAP_NANOS) {
      isOverLimit = true;
      overLimitSinceNanos = nowNanos;
    }
    lastOverLimitNanos = nowNanos;

    if (nowNanos - overloadEndNanos >= 0
        && nowNanos - overLimitSinceNanos < timeoutNanos
        && backlogNanos <= BURST_SHARE * (double) timeoutNanos) {
      return true;
    }
    overloadEndNanos = nowNanos + OVERLOAD_GAP_NANOS;
    return false;
  }
}
