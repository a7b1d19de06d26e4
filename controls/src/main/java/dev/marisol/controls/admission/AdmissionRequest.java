package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import java.util.Objects;

/**
 * What a {@link WorkerGate} decides on. Immutable.
 *
 * @param context the deadline and priority
 * @param partition the name of the request's route, such as {@code GET /fares/{id}}. A gate keeps
 *     256 partitions apart, and puts any further names in the default one
 * @param serverQueueNanos how long the request waited for a server thread
 */
public record AdmissionRequest(RequestContext context, String partition, long serverQueueNanos) {
  /** The partition of a request that names none. */
  public static final String DEFAULT_PARTITION = "";

  /** Rejects null components. */
  public AdmissionRequest {
    Objects.requireNonNull(context, "context");
    Objects.requireNonNull(partition, "partition");
  }

  /** Creates a request of the default partition that did not wait for a thread. */
  public AdmissionRequest(RequestContext context) {
    this(context, DEFAULT_PARTITION, 0);
  }

  /** Returns a copy whose deadline, on the system clock, also covers the wait for a thread. */
  public AdmissionRequest backdateDeadline() {
    Deadline deadline = context.deadline();
    if (serverQueueNanos == 0 || deadline.getTimeoutNanos() == Deadline.NEVER) {
      return this;
    }
    Deadline backdated =
        Deadline.of(
            NanoClock.SYSTEM,
            deadline.getStartNanos() - serverQueueNanos,
            deadline.getTimeoutNanos());
    return new AdmissionRequest(context.withDeadline(backdated), partition, serverQueueNanos);
  }
}
