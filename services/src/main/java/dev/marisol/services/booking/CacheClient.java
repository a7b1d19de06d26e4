package dev.marisol.services.booking;

import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.Call;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.Destination;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.HoldingDestination;
import java.util.function.BooleanSupplier;

/** Calls one cache node. Calls made while it is suspect wait until it recovers or is down. */
final class CacheClient implements Destination {
  private final Endpoint endpoint;
  private final BooleanSupplier isEjected;
  private final Destination filtered;

  CacheClient(EventLoop loop, Endpoint endpoint, BooleanSupplier isEjected, CallStacks calls) {
    this.endpoint = endpoint;
    this.isEjected = isEjected;
    this.filtered =
        calls.wrapCache(
            new HoldingDestination(loop) {
              @Override
              public Health getHealth() {
                return endpoint.getHealth();
              }

              @Override
              protected void sendToEndpoint(Call call, ReplyHandler handler) {
                endpoint.call(call.request(), call.context(), call.timeoutNanos(), handler);
              }
            });
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /** A node that is far slower than its siblings counts as down. */
  @Override
  public Health getHealth() {
    return isEjected.getAsBoolean() ? Health.DOWN : endpoint.getHealth();
  }

  @Override
  public void sendCall(Call call, ReplyHandler handler) {
    filtered.sendCall(call, handler);
  }
}
