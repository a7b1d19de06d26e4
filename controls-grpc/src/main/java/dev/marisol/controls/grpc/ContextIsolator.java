package dev.marisol.controls.grpc;

import dev.marisol.controls.RequestContext.Scope;
import dev.marisol.controls.cache.CancellationIsolator;
import io.grpc.Context;

/** Gives a cache's shared work the values of the current gRPC context, but not its cancellation. */
public final class ContextIsolator implements CancellationIsolator {
  /** For {@link java.util.ServiceLoader}. */
  public ContextIsolator() {}

  @Override
  public Scope isolateThread() {
    Context isolated = Context.current().fork();
    Context previous = isolated.attach();
    return () -> isolated.detach(previous);
  }
}
