package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Detects that most requests of a route fail slowly or outlast their timeout. A service that has
 * given up on a request may still have its work in a queue that the gate cannot see, so no trial
 * shows a gain until that has drained. While the breaker is open, the route therefore runs only a
 * few probes. The gate's lock guards it.
 *
 * <p>It keeps a cumulative sum: a slow error adds 1, a late request 0.4, and any other request
 * subtracts 1. So it opens if over 50% are errors or over 71% are late. Requests count in the order
 * of their starts, because the failures of a burst end after all of its successes. A late request
 * counts only on a route that {@linkplain #hasMetTimeout has met its timeout}.
 */
final class FailureBreaker {
  private static final double LATE_SCORE = 0.4;

  /** The breaker opens at this sum, plus the usual requests of a sixteenth of the timeout. */
  private static final double MIN_OPENING_SCORE = 9.5;

  /** The sum is at most this while the breaker is open, and closes it at 0. */
  private static final double MAX_OPEN_SCORE = 8;

  /** This many consecutive requests within the timeout show that it applies to the route. */
  private static final int MIN_TIMELY_COUNT = 16;

  /** This many consecutive long polls show that it does not, for this long. */
  private static final int MIN_POLL_COUNT = 4;

  private static final long POLL_MEMORY_NANOS = 600_000_000_000L;

  private final Queue<Sample> failures =
      new PriorityQueue<>(Comparator.comparingLong(sample -> sample.sequence));

  /** The requests before this one have been counted. */
  private long nextSequence;

  private double score;
  private boolean isOpen;

  /** The requests since the last failure. */
  private long timelyCount;

  private boolean hasFailed;
  private boolean isEstablished;
  private boolean hasMetTimeout;
  private int pollCount;
  private long pollNanos;

  boolean isOpen() {
    return isOpen;
  }

  /**
   * Returns whether the timeout applies to the route: it has met it many times in a row, or did so
   * until its first failure and never since. Long polls and exports do neither.
   */
  boolean hasMetTimeout() {
    return hasMetTimeout && !isPollRoute();
  }

  /** Returns whether the route has met its timeout many times in a row, and is not one of polls. */
  boolean isUsuallyTimely() {
    return isEstablished && !isPollRoute();
  }

  boolean isPollRoute() {
    return pollCount == MIN_POLL_COUNT;
  }

  /** Records a request that has become overdue, or has ended in a slow error. */
  void recordFailure(Sample sample) {
    failures.add(sample);
    pollCount = sample.outcome == Outcome.ERROR && pollCount < MIN_POLL_COUNT ? 0 : pollCount;
  }

  /**
   * Records that an overdue request has turned out to be a long poll, and returns whether that has
   * just shown the same of the route.
   */
  boolean recordLongPoll(long nowNanos) {
    boolean isDecisive = pollCount == MIN_POLL_COUNT - 1;
    pollCount = Math.min(MIN_POLL_COUNT, pollCount + 1);
    pollNanos = nowNanos;
    score = isDecisive ? 0 : score;
    return isDecisive;
  }

  /** Counts the requests before {@code endSequence}, whose outcomes must be known. */
  void countRequests(long endSequence, long nowNanos) {
    pollCount = nowNanos - pollNanos < POLL_MEMORY_NANOS ? pollCount : 0;
    while (!failures.isEmpty() && failures.element().sequence < endSequence) {
      Sample failure = failures.remove();
      countSuccesses(failure.sequence);
      nextSequence = Math.max(nextSequence, failure.sequence + 1);
      timelyCount = 0;
      hasFailed = true;
      score += failure.outcome == Outcome.ERROR ? 1 : hasMetTimeout() ? LATE_SCORE : 0;
      isOpen |= score > MIN_OPENING_SCORE + failure.route.usualRate * failure.timeoutNanos / 16;
      score = isOpen ? Math.min(score, MAX_OPEN_SCORE) : score;
    }
    countSuccesses(endSequence);
    isOpen &= score > 0;
  }

  private void countSuccesses(long endSequence) {
    if (endSequence > nextSequence) {
      score = Math.max(0, score - (double) (endSequence - nextSequence));
      timelyCount += endSequence - nextSequence;
      isEstablished |= timelyCount >= MIN_TIMELY_COUNT;
      hasMetTimeout = isEstablished || !hasFailed;
      nextSequence = endSequence;
    }
  }
}
