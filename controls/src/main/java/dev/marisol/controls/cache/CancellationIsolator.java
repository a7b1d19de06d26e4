package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext.Scope;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detaches a thread from a framework's own cancellation, so that the end of one caller does not
 * cancel a lookup or load that others share, or another caller's callback. For adapters; {@link
 * java.util.ServiceLoader} finds the implementations.
 */
public interface CancellationIsolator {
  /** The implementations on the class path. */
  List<CancellationIsolator> INSTALLED =
      ServiceLoader.load(CancellationIsolator.class, CancellationIsolator.class.getClassLoader())
          .stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  /**
   * Returns a function that gives another thread the framework's context of this one, until its
   * scope is closed.
   */
  Supplier<Scope> captureContext();

  /**
   * Work that this thread starts until the scope is closed is not cancelled with its request. It is
   * cancelled when {@code timeout} completes, or never if that is null.
   */
  Scope isolateThread(@Nullable CompletionStage<?> timeout);
}
