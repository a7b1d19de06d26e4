package dev.marisol.services.gateway;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.retry.RetryBudget;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import java.time.Duration;

/**
 * Ranks a rider's repeated read. It precedes an original read if that has time for a retry of its
 * own, but a hedge must not: its first attempt may be answered too. Both carry the same header, so
 * only as many are promoted as reads were refused. See journal/shared-latency.md.
 */
final class RetryRanker {
  private static final Priority LOWEST_RANK = Priority.ofRank(0);
  private static final Priority HIGHEST_RANK = Priority.ofRank(1);

  private final boolean isShedRetried;
  private final RetryBudget refusedReads;

  RetryRanker(long riderTimeoutNanos, NanoClock clock) {
    this.isShedRetried = riderTimeoutNanos > Refusal.RETRY_AFTER_NANOS;
    this.refusedReads =
        new RetryBudget(
            1, Duration.ofNanos(Math.max(riderTimeoutNanos, Refusal.RETRY_AFTER_NANOS)), clock);
  }

  Priority rankRetry() {
    return isShedRetried && refusedReads.tryAcquireRetry() ? HIGHEST_RANK : LOWEST_RANK;
  }

  /** A stale read was served, so a higher rank would not help its retry. */
  void recordReply(Priority priority, Message reply) {
    if (reply instanceof Refusal
        && reply != Refusal.STALE
        && !priority.isCritical()
        && !priority.isDemoted()
        && !priority.equals(LOWEST_RANK)) {
      refusedReads.recordRequest();
    }
  }
}
