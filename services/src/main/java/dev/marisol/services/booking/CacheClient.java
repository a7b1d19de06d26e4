package dev.marisol.services.booking;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.HoldingDestination;

/** Calls one cache node. Calls made while it is suspect wait until it recovers or is down. */
final class CacheClient extends HoldingDestination {
  private final Endpoint peer;

  CacheClient(EventLoop loop, Endpoint peer) {
    super(loop);
    this.peer = peer;
  }

  Endpoint getEndpoint() {
    return peer;
  }

  @Override
  public boolean isReachable() {
    return peer.getHealth() != Endpoint.Health.DOWN;
  }

  @Override
  protected boolean trySend(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    if (peer.getHealth() != Endpoint.Health.HEALTHY) {
      return false;
    }
    peer.call(request, context, timeoutNanos, handler);
    return true;
  }
}
