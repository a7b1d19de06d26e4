package dev.marisol.controls.grpc;

import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.cache.CancellationIsolator;
import io.grpc.Context;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a cache's shared work the values of the current gRPC context, but not its cancellation. */
public final class ContextIsolator implements CancellationIsolator {
  /** For {@link java.util.ServiceLoader}. */
  public ContextIsolator() {}

  @Override
  public Scope isolateThread(@Nullable CompletionStage<?> timeout) {
    Context forked = Context.current().fork();
    return attachContext(timeout == null ? forked : addTimeout(forked, timeout));
  }

  @Override
  public Supplier<Scope> captureContext() {
    Context context = Context.current();
    return () -> attachContext(context);
  }

  private static Scope attachContext(Context context) {
    Context previous = context.attach();
    return () -> context.detach(previous);
  }

  /**
   * A gRPC deadline would keep its timer, and cancel the loader's streams, after the load's end.
   */
  private static Context addTimeout(Context parent, CompletionStage<?> timeout) {
    Context.CancellableContext context = parent.withCancellation();
    var unused =
        timeout.thenRun(
            () -> context.cancel(new TimeoutException("the load exceeded loadTimeout")));
    return context;
  }
}
