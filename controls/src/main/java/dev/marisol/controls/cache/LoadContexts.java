package dev.marisol.controls.cache;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.random.RandomGenerator;

/** Gives a load a deadline and a priority that do not depend on which caller came first. */
record LoadContexts(long timeoutNanos, NanoClock clock, RandomGenerator random) {
  /** The request count of a key whose popularity is not measured. */
  static final int UNCOUNTED = 0;

  /** One load in this many gets the highest rank, so that no key is starved. */
  private static final int PROMOTION_ODDS = 64;

  /**
   * Returns the context of work that others than {@code caller} benefit from. It has {@code
   * timeoutNanos}, at least half of that left, and at least normal priority.
   */
  RequestContext detach(RequestContext caller) {
    long elapsedNanos = caller.deadline().getElapsedNanos();
    Deadline deadline =
        Deadline.of(
            clock,
            clock.nanoTime() - elapsedNanos,
            Math.max(timeoutNanos, elapsedNanos + timeoutNanos / 2));
    RequestContext detached = caller.withDeadline(deadline);
    return caller.priority().level() < Priority.NORMAL.level()
        ? detached.withPriority(Priority.NORMAL)
        : detached;
  }

  /** Returns the priority of a load for a read of {@code priority}, by its key's popularity. */
  Priority rankLoad(Priority priority, int requestCount) {
    if (requestCount == UNCOUNTED || priority.isCritical()) {
      return priority;
    }
    return random.nextInt(PROMOTION_ODDS) == 0
        ? Priority.ofRank(1)
        : PopularityEstimator.toPriority(requestCount);
  }
}
