package dev.marisol.controls;

import dev.marisol.controls.cache.CancellationIsolator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A future whose callbacks run with the context and permits of the thread that created it,
 * whichever request's thread completes it. That includes the context of a framework that has a
 * {@link CancellationIsolator}. Thread-safe.
 *
 * @param <T> the type of the result
 */
public final class RequestFuture<T> extends CompletableFuture<T> {
  private final Supplier<RequestContext.Scope> request = captureContexts();

  /** Creates an incomplete future of the current request. */
  public RequestFuture() {}

  private static Supplier<RequestContext.Scope> captureContexts() {
    Supplier<RequestContext.Scope> contexts = RequestContext.captureRequest();
    for (CancellationIsolator isolator : CancellationIsolator.INSTALLED) {
      contexts = RequestContext.nestScopes(contexts, isolator.captureContext());
    }
    return contexts;
  }

  @Override
  public boolean complete(T value) {
    try (RequestContext.Scope unused = request.get()) {
      return super.complete(value);
    }
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    try (RequestContext.Scope unused = request.get()) {
      return super.completeExceptionally(failure);
    }
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    try (RequestContext.Scope unused = request.get()) {
      return super.cancel(mayInterruptIfRunning);
    }
  }
}
