package dev.marisol.controls.admission;

import dev.marisol.controls.admission.Sample.Outcome;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Detects that most requests of a route fail slowly or outlast their timeout. A service that has
 * given up on a request may still have its work in a queue that the gate cannot see, so no
 * experiment shows a gain until that has drained. While the breaker is open, the route therefore
 * runs only a few probes.
 *
 * <p>It keeps a cumulative sum: a slow error adds 1, a late request 0.4, and any other request
 * subtracts 1. So it opens if over 50% are errors or over 71% are late. Requests count in the order
 * of their starts, because the failures of a burst end after all of its successes.
 */
final class FailureBreaker {
  private static final double LATE_SCORE = 0.4;

  /** The breaker opens at this sum, plus the usual requests of a sixteenth of the timeout. */
  private static final double MIN_OPENING_SCORE = 9.5;

  /** The sum is at most this while the breaker is open, and closes it at 0. */
  private static final double MAX_OPEN_SCORE = 8;

  private final Queue<Sample> failures =
      new PriorityQueue<>(Comparator.comparingLong(sample -> sample.sequence));

  /** The requests before this one have been counted. */
  private long nextSequence;

  private double score;
  private boolean isOpen;

  /** A route whose first requests are late may be one to which the timeout does not apply. */
  private boolean hasMetTimeout;

  boolean isOpen() {
    return isOpen;
  }

  boolean hasMetTimeout() {
    return hasMetTimeout;
  }

  /** Records a request that has become overdue, or has ended in a slow error before that. */
  void recordFailure(Sample sample) {
    failures.add(sample);
  }

  /** Counts the requests before {@code endSequence}, whose outcomes must be known. */
  void countRequests(long endSequence) {
    while (!failures.isEmpty() && failures.element().sequence < endSequence) {
      Sample failure = failures.remove();
      countSuccesses(failure.sequence);
      nextSequence = Math.max(nextSequence, failure.sequence + 1);
      score += failure.outcome == Outcome.ERROR ? 1 : hasMetTimeout || isOpen ? LATE_SCORE : 0;
      isOpen |= score > MIN_OPENING_SCORE + failure.route.usualRate * failure.timeoutNanos / 16;
      score = isOpen ? Math.min(score, MAX_OPEN_SCORE) : score;
    }
    countSuccesses(endSequence);
  }

  private void countSuccesses(long endSequence) {
    if (endSequence > nextSequence) {
      score = Math.max(0, score - (endSequence - nextSequence));
      hasMetTimeout = true;
      isOpen &= score > 0;
      nextSequence = endSequence;
    }
  }
}
