package dev.marisol.testbed.simulation;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.simulated.CpuModel;

/**
 * Counts the idle connections that an HTTP/1.1 client of one gateway would have, and tells the
 * {@link SimulatedFrontEnd} which requests open one. A failed call closes its connection.
 */
final class SimulatedHttp1Client implements Caller {
  record Request(Message message, boolean opensConnection) implements CpuModel.ConnectingMessage {}

  private final Caller openConnections;
  private final Caller acceptQueue;
  private int idleConnectionCount;

  /** Takes two clients of the gateway, so that a request on an open connection passes new ones. */
  SimulatedHttp1Client(Caller openConnections, Caller acceptQueue) {
    this.openConnections = openConnections;
    this.acceptQueue = acceptQueue;
  }

  @Override
  public void call(
      Message message, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    Request request = new Request(message, idleConnectionCount == 0);
    idleConnectionCount = Math.max(0, idleConnectionCount - 1);
    Caller gateway = request.opensConnection() ? acceptQueue : openConnections;
    gateway.call(
        request,
        context,
        timeoutNanos,
        ReplyHandler.of(
            reply -> {
              idleConnectionCount++;
              handler.onReply(reply);
            },
            failure -> {
              if (failure != CallFailure.TIMEOUT) {
                idleConnectionCount = 0;
              }
              handler.onFailure(failure);
            }));
  }
}
