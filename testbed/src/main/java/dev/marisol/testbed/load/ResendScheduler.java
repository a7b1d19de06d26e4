package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Scheduler;
import java.util.random.RandomGenerator;

/**
 * Spreads the resends of failed requests over what is left of their timeouts. One generator's
 * riders share it. Confined to one loop.
 */
final class ResendScheduler {
  /** The time without a failure after which an outage or overload is taken to have ended. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(1);

  private static final int MAX_CHECK_COUNT = 4;

  /** The range of the share of the timeout that is left for the reply to the last resend. */
  private static final double MIN_REPLY_SHARE = 0.05;

  private static final double MAX_REPLY_SHARE = 0.2;

  private final long timeoutNanos;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private long latestFailureNanos;

  ResendScheduler(long timeoutNanos, Scheduler scheduler, RandomGenerator random) {
    this.timeoutNanos = timeoutNanos;
    this.scheduler = scheduler;
    this.random = random;
  }

  /**
   * Runs {@code sender} for the next of {@code resendCount} resends of a request that has just
   * failed, after {@code minDelayNanos} or more. The last resend comes shortly before the timeout,
   * to outlast the outage, unless that ends sooner.
   */
  void scheduleResend(long remainingNanos, long minDelayNanos, int resendCount, Runnable sender) {
    latestFailureNanos = scheduler.nanoTime();
    double spanNanos = (double) Math.max(0, remainingNanos - minDelayNanos);
    boolean isLast = resendCount == 1;
    double deferralNanos =
        isLast
            ? Math.max(
                spanNanos / 2,
                spanNanos
                    - (double) timeoutNanos * random.nextDouble(MIN_REPLY_SHARE, MAX_REPLY_SHARE))
            : spanNanos * random.nextDouble(0.5, 0.9) / (resendCount * resendCount);
    int checkCount = isLast ? MAX_CHECK_COUNT : 1;
    long intervalNanos = (long) deferralNanos / checkCount;
    scheduleCheck(minDelayNanos + intervalNanos, intervalNanos, checkCount, sender);
  }

  private void scheduleCheck(long delayNanos, long intervalNanos, int checkCount, Runnable sender) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (checkCount == 1 || scheduler.nanoTime() - latestFailureNanos >= RECOVERY_NANOS) {
            sender.run();
          } else {
            scheduleCheck(intervalNanos, intervalNanos, checkCount - 1, sender);
          }
        });
  }
}
