package dev.marisol.testbed.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.services.call.CallStacks;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when failed requests are resent. Each gets a final resend shortly before its timeout, to
 * outlast the outage. Earlier resends need credit, which only their failures use up, so they probe
 * during an outage and fill the spare capacity after it. See journal/deferred-resends.md. One
 * generator's riders share it. Confined to one loop.
 */
final class ResendScheduler {
  /** The time without a failure after which an outage or overload is taken to have ended. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(1);

  /** The range of the share of the timeout that is left for the reply to a final resend. */
  private static final double MIN_REPLY_SHARE = 0.05;

  private static final double MAX_READ_REPLY_SHARE = 0.1;
  private static final double MAX_BOOKING_REPLY_SHARE = 0.2;

  /** The least share of its remaining time that a request waits before an early resend. */
  private static final double MIN_DELAY_SHARE = 0.15;

  /** Sends one resend. */
  interface Sender {
    void sendResend(boolean isFinal);
  }

  private static final class Resend {
    static final Comparator<Resend> MOST_URGENT_FIRST =
        Comparator.<Resend, Boolean>comparing(resend -> !resend.isBooking)
            .thenComparingLong(resend -> resend.finalNanos)
            .thenComparingLong(resend -> resend.number);

    final long number;
    final boolean isBooking;
    final long finalNanos;
    @Nullable Sender sender;

    Resend(long number, boolean isBooking, long finalNanos, Sender sender) {
      this.number = number;
      this.isBooking = isBooking;
      this.finalNanos = finalNanos;
      this.sender = sender;
    }
  }

  private final long timeoutNanos;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RetryBudget budget;

  /** Resends that leave their request another attempt, and so may be used to probe. */
  private final NavigableSet<Resend> spareResends = new TreeSet<>(Resend.MOST_URGENT_FIRST);

  private final NavigableSet<Resend> lastResends = new TreeSet<>(Resend.MOST_URGENT_FIRST);
  private long scheduledCount;
  private long latestFailureNanos;

  ResendScheduler(long timeoutNanos, Scheduler scheduler, RandomGenerator random) {
    this.timeoutNanos = timeoutNanos;
    this.scheduler = scheduler;
    this.random = random;
    this.budget =
        new RetryBudget(CallStacks.FUTILE_RETRY_RATIO, CallStacks.CREDIT_LIFETIME, scheduler);
  }

  /** Notes an original request, which releases at most one early resend. */
  void recordRequest() {
    budget.recordRequest();
    NavigableSet<Resend> resends =
        !lastResends.isEmpty() && scheduler.nanoTime() - latestFailureNanos >= RECOVERY_NANOS
            ? lastResends
            : spareResends;
    if (!resends.isEmpty() && budget.tryAcquireRetry()) {
      releaseResend(resends.first(), false);
    }
  }

  /** Refunds an early resend that was answered. */
  void recordEarlyAnswer() {
    budget.refundRetries(1);
  }

  /**
   * Runs {@code sender} once, after {@code minDelayNanos} or more, for a request that has just
   * failed and has {@code resendCount} attempts left.
   */
  void scheduleResend(
      boolean isBooking, long remainingNanos, long minDelayNanos, int resendCount, Sender sender) {
    latestFailureNanos = scheduler.nanoTime();
    double spanNanos = (double) Math.max(0, remainingNanos - minDelayNanos);
    double replyNanos =
        (double) timeoutNanos
            * random.nextDouble(
                MIN_REPLY_SHARE, isBooking ? MAX_BOOKING_REPLY_SHARE : MAX_READ_REPLY_SHARE);
    long finalDelayNanos = minDelayNanos + (long) Math.max(spanNanos / 2, spanNanos - replyNanos);
    Resend resend =
        new Resend(scheduledCount++, isBooking, latestFailureNanos + finalDelayNanos, sender);
    scheduler.schedule(finalDelayNanos, () -> releaseResend(resend, true));
    scheduler.schedule(
        minDelayNanos
            + (long) (spanNanos * random.nextDouble(MIN_DELAY_SHARE, 2 * MIN_DELAY_SHARE)),
        () -> {
          if (resend.sender != null) {
            (resendCount > 1 ? spareResends : lastResends).add(resend);
          }
        });
  }

  private void releaseResend(Resend resend, boolean isFinal) {
    Sender sender = resend.sender;
    if (sender != null) {
      resend.sender = null;
      spareResends.remove(resend);
      lastResends.remove(resend);
      sender.sendResend(isFinal);
    }
  }
}
