package dev.marisol.controls;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A future whose callbacks run with the context and permits of the thread that created it,
 * whichever request's thread completes it. Thread-safe.
 *
 * @param <T> the type of the result
 */
public final class RequestFuture<T> extends CompletableFuture<T> {
  private final Supplier<RequestContext.Scope> request = RequestContext.captureRequest();

  /** Creates an incomplete future of the current request. */
  public RequestFuture() {}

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
