package dev.marisol.controls.cache;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;

/** Gives a load a deadline and a priority that do not depend on which caller came first. */
record LoadContexts(long minTimeoutNanos, boolean extendsToCaller, NanoClock clock) {

  /**
   * Returns the context of work that others than {@code caller} benefit from. It has {@code
   * minTimeoutNanos} or, with {@code extendsToCaller}, a longer timeout of the caller; at least
   * half of that left; and at least normal priority, unless the caller is demoted.
   */
  RequestContext detach(RequestContext caller) {
    long callerTimeoutNanos = caller.deadline().getTimeoutNanos();
    long timeoutNanos =
        extendsToCaller && callerTimeoutNanos != Deadline.NEVER
            ? Math.max(minTimeoutNanos, callerTimeoutNanos)
            : minTimeoutNanos;
    long nowNanos = clock.nanoTime();
    long elapsedNanos = caller.deadline().getElapsedNanos();
    Deadline deadline =
        Deadline.of(
            clock,
            nowNanos - elapsedNanos,
            Math.max(timeoutNanos, elapsedNanos + timeoutNanos / 2));
    RequestContext detached = caller.withDeadline(deadline);
    return caller.priority().level() < Priority.NORMAL.level() && !caller.priority().isDemoted()
        ? detached.withPriority(Priority.NORMAL)
        : detached;
  }
}
