package dev.marisol.runtime.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects that a learned CPU share is useless, because the loop's stalls do not depend on its use.
 *
 * <p>Under a small quota, a paced loop either stops stalling, or is overloaded and stalled for most
 * of the time. Steal time and other processes stall it however little CPU it uses, and leave it
 * runnable in between. So each stall of a series subtracts 1 from a score if a quota explains it,
 * and otherwise adds 1. The trial has failed from a score of 5 until the score is 0 again, or for
 * at most 10 s. An overloaded loop with an undeclared quota above a third of a core fails it too,
 * and loses nothing by that. See journal/steal-time.md.
 */
final class PacingTrial {
  private static final int FAILURE_SCORE = 5;

  /** Above {@link #FAILURE_SCORE}, since irregular stalls sometimes follow each other closely. */
  private static final int MAX_SCORE = 10;

  /** A quota may have replaced the other cause, and only pacing again can show that. */
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(10);

  private int score;
  private boolean hasFailed;
  private long failedNanos;

  /** Returns whether the loop is to run without a learned share at {@code nowNanos}. */
  boolean hasFailed(long nowNanos) {
    if (hasFailed && nowNanos - failedNanos > RETRY_DELAY_NANOS) {
      restart();
    }
    return hasFailed;
  }

  void restart() {
    score = 0;
    hasFailed = false;
  }

  /** Records a stall that ends at {@code nowNanos}. */
  void recordStall(long nowNanos, boolean isExplainedByQuota) {
    score = Math.min(MAX_SCORE, score + (isExplainedByQuota ? -1 : 1));
    if (score <= 0) {
      restart();
    } else if (score == FAILURE_SCORE && !hasFailed) {
      hasFailed = true;
      failedNanos = nowNanos;
    }
  }
}
