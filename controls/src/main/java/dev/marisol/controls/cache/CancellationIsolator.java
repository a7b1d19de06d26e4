package dev.marisol.controls.cache;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.RequestContext.Scope;

/**
 * Detaches a thread from a framework's own cancellation, so that the end of one caller does not
 * cancel a lookup or load that others share. For adapters; {@link java.util.ServiceLoader} finds
 * the implementations.
 */
public interface CancellationIsolator {
  /**
   * Work that this thread starts until the scope is closed is cancelled at {@code deadline}, and
   * not with its request.
   */
  Scope isolateThread(Deadline deadline);
}
