package dev.marisol.controls.cache;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.admission.QueueDelayLimit;

/**
 * Paces the calls to one server, such as cache fills to one shard: a call is withheld while the
 * server's backlog exceeds the limit for its priority. Thread-safe if {@code backlog} is.
 *
 * @param limit should equal that of the server's admission controller, if it has one
 */
public record RefillLimiter(QueueDelayLimit limit, BacklogSource backlog) {
  /**
   * Returns whether the server may have room. Critical calls are left for the server to decide. So
   * are those too old to refuse promptly, if it has admission control.
   */
  public boolean hasHeadroom(Priority priority, Deadline deadline) {
    long backlogNanos = backlog.getBacklogNanos();
    return backlogNanos == 0
        || priority.isCritical()
        || (backlog.hasAdmissionControl() && limit.isOverdue(priority, deadline))
        || backlogNanos <= limit.getLimitNanos(priority, deadline, 0);
  }
}
