package dev.marisol.node.http;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import java.util.List;

/**
 * Spreads the calls to one gateway over several multiplexed connections, since each connection
 * reaches only one of its event loops. Confined to the loop of its callers.
 */
public final class RoundRobinCaller implements Caller {
  private final Caller[] connections;
  private int nextIndex;

  private RoundRobinCaller(List<? extends Caller> connections) {
    this.connections = connections.toArray(Caller[]::new);
  }

  /** Returns a caller that uses each of {@code connections} in turn. */
  public static Caller combineConnections(List<? extends Caller> connections) {
    return connections.size() == 1 ? connections.get(0) : new RoundRobinCaller(connections);
  }

  @Override
  public void call(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    nextIndex = nextIndex + 1 == connections.length ? 0 : nextIndex + 1;
    connections[nextIndex].call(request, context, timeoutNanos, handler);
  }
}
