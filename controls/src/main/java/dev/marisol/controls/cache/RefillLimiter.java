package dev.marisol.controls.cache;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.AdmissionController;
import dev.marisol.controls.admission.QueueDelayLimit;

/**
 * Paces the calls to one server, such as cache fills to one shard, by the backlog that the server
 * reports. Thread-safe.
 *
 * <p>A backlog drains at most one second per second, so the last report less its age is a lower
 * bound. A call is withheld only if even that bound exceeds its limit. All callers read the same
 * backlog, so they share the server's headroom without coordination, and a report that is not
 * renewed lapses by itself.
 */
public final class RefillLimiter {
  private final QueueDelayLimit limit;
  private final NanoClock clock;
  private volatile long drainedAtNanos;
  private volatile boolean hasReport;

  /** Creates a limiter with the default limit and the system clock. */
  public RefillLimiter() {
    this(QueueDelayLimit.DEFAULT, NanoClock.SYSTEM);
  }

  /** Creates a limiter. {@code limit} should equal that of the server's controller. */
  public RefillLimiter(QueueDelayLimit limit, NanoClock clock) {
    this.limit = limit;
    this.clock = clock;
  }

  /** Records the {@link AdmissionController#getBacklogNanos() backlog} that a reply carried. */
  public void recordBacklog(long backlogNanos) {
    if (backlogNanos > 0) {
      drainedAtNanos = clock.nanoTime() + backlogNanos;
      hasReport = true;
    } else if (hasReport) {
      hasReport = false;
    }
  }

  /** Returns a lower bound on the server's backlog now. */
  public long getBacklogNanos() {
    return hasReport ? Math.max(0, drainedAtNanos - clock.nanoTime()) : 0;
  }

  /** Returns whether the server may have room. Critical calls are left for the server to decide. */
  public boolean hasHeadroom(Priority priority, Deadline deadline) {
    long backlogNanos = getBacklogNanos();
    return backlogNanos == 0
        || priority.isCritical()
        || backlogNanos <= limit.getLimitNanos(priority, deadline, 0);
  }
}
