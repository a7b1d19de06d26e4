package dev.marisol.controls.admission;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext;
import java.util.Objects;

/**
 * What a {@link WorkerGate} decides on. Immutable.
 *
 * @param context the deadline and priority
 * @param partition the name of the request's route, such as {@code GET /fares/{id}}. A gate keeps
 *     256 partitions apart, and puts any further names in the default one
 * @param serverQueueNanos how long the request waited for a server thread
 * @param busyThreadShare the share of the server's threads, from 0 to 1, that were busy when the
 *     request arrived
 */
public record AdmissionRequest(
    RequestContext context, String partition, long serverQueueNanos, double busyThreadShare) {
  /** The partition of a request that names none. */
  public static final String DEFAULT_PARTITION = "";

  static final double FULL_SHARE = 0.9;

  /** Rejects null components. */
  public AdmissionRequest {
    Objects.requireNonNull(context, "context");
    Objects.requireNonNull(partition, "partition");
  }

  /** Creates a request of a server that has free threads. */
  public AdmissionRequest(RequestContext context, String partition, long serverQueueNanos) {
    this(context, partition, serverQueueNanos, /* busyThreadShare= */ 0);
  }

  /** Creates a request of the default partition that did not wait for a thread. */
  public AdmissionRequest(RequestContext context) {
    this(context, DEFAULT_PARTITION, 0);
  }

  /** Returns whether the request runs on one of the last tenth of the server's threads. */
  public boolean isServerFull() {
    return busyThreadShare > FULL_SHARE;
  }

  /** Returns a deadline that still has its whole timeout. */
  Deadline getDeadlineOnArrival() {
    return Deadline.of(() -> 0, 0, context.deadline().getTimeoutNanos());
  }
}
