package dev.marisol.controls.admission;

import dev.marisol.controls.RequestContext;
import java.util.Objects;

/**
 * What a {@link WorkerGate} decides on. Immutable.
 *
 * @param context the deadline and priority
 * @param partition the name of the request's route, such as {@code GET /fares/{id}}. A gate keeps
 *     256 partitions apart, and puts any further names in the default one
 * @param serverQueueNanos how long the request waited for a server thread
 * @param isServerFull whether the server had almost no free thread when the request arrived
 */
public record AdmissionRequest(
    RequestContext context, String partition, long serverQueueNanos, boolean isServerFull) {
  /** The partition of a request that names none. */
  public static final String DEFAULT_PARTITION = "";

  /** Rejects null components. */
  public AdmissionRequest {
    Objects.requireNonNull(context, "context");
    Objects.requireNonNull(partition, "partition");
  }

  /** Creates a request of a server that has free threads. */
  public AdmissionRequest(RequestContext context, String partition, long serverQueueNanos) {
    this(context, partition, serverQueueNanos, /* isServerFull= */ false);
  }

  /** Creates a request of the default partition that did not wait for a thread. */
  public AdmissionRequest(RequestContext context) {
    this(context, DEFAULT_PARTITION, 0);
  }
}
