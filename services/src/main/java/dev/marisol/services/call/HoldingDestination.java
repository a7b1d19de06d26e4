package dev.marisol.services.call;

import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.HoldQueue;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;

/**
 * A destination with one serving node, whose calls wait in a {@link HoldQueue} unless it is
 * healthy.
 */
public abstract class HoldingDestination implements Destination {
  private final HoldQueue heldCalls;

  @SuppressWarnings("this-escape") // The queue calls getHealth only once it holds a call.
  protected HoldingDestination(EventLoop loop) {
    heldCalls = new HoldQueue(this::getHealth, loop);
  }

  /** Sends {@code call} to the serving node, which is healthy. */
  protected abstract void sendToEndpoint(Call call, ReplyHandler handler);

  @Override
  public void sendCall(Call call, ReplyHandler handler) {
    if (getHealth() == Health.HEALTHY) {
      sendToEndpoint(call, handler);
    } else {
      heldCalls.holdCall(
          call.timeoutNanos(),
          timeoutNanos -> sendToEndpoint(call.withTimeout(timeoutNanos), handler),
          () -> handler.onFailure(CallFailure.NOT_SENT));
    }
  }
}
