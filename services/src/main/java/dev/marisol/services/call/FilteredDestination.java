package dev.marisol.services.call;

import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.rpc.ReplyHandler;
import org.jspecify.annotations.Nullable;

/** A destination behind one filter. */
record FilteredDestination(CallFilter filter, Destination next) implements Destination {
  /**
   * Returns {@code destination} behind {@code filters}, of which the first sees a call first. Nulls
   * are skipped.
   */
  static Destination wrapDestination(Destination destination, @Nullable CallFilter... filters) {
    Destination wrapped = destination;
    for (int index = filters.length - 1; index >= 0; index--) {
      CallFilter filter = filters[index];
      wrapped = filter == null ? wrapped : new FilteredDestination(filter, wrapped);
    }
    return wrapped;
  }

  @Override
  public void sendCall(Call call, ReplyHandler handler) {
    filter.filterCall(call, handler, next);
  }

  @Override
  public Health getHealth() {
    return next.getHealth();
  }

  @Override
  public boolean isSlow() {
    return next.isSlow();
  }

  @Override
  public boolean hasOnlySlowLinks() {
    return next.hasOnlySlowLinks();
  }
}
