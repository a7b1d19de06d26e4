package dev.marisol.controls.cache;

import dev.marisol.controls.NanoClock;

/**
 * The backlog that a server reports in its replies. Thread-safe.
 *
 * <p>A backlog drains at most one second per second, so the last report less its age is a lower
 * bound. All callers read the same backlog, so they share the server's headroom without
 * coordination, and a report that is not renewed lapses by itself.
 */
public final class ReportedBacklog implements BacklogSource {
  private final NanoClock clock;
  private volatile long drainedAtNanos;
  private volatile boolean hasReport;

  /** Creates a source with no backlog. */
  public ReportedBacklog(NanoClock clock) {
    this.clock = clock;
  }

  /** Records the {@code AdmissionController.getBacklogNanos()} that a reply carried. */
  public void recordBacklog(long backlogNanos) {
    if (backlogNanos > 0) {
      drainedAtNanos = clock.nanoTime() + backlogNanos;
      hasReport = true;
    } else if (hasReport) {
      hasReport = false;
    }
  }

  @Override
  public boolean hasAdmissionControl() {
    return true;
  }

  @Override
  public long getBacklogNanos() {
    return hasReport ? Math.max(0, drainedAtNanos - clock.nanoTime()) : 0;
  }
}
