package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext.Scope;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Detaches a thread from a framework's own cancellation, so that the end of one caller does not
 * cancel a lookup or load that others share. For adapters; {@link java.util.ServiceLoader} finds
 * the implementations.
 */
public interface CancellationIsolator {
  /**
   * Work that this thread starts until the scope is closed is not cancelled with its request. It is
   * cancelled when {@code timeout} completes, or never if that is null.
   */
  Scope isolateThread(@Nullable CompletionStage<?> timeout);
}
