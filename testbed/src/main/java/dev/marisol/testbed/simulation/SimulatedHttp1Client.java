package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.simulated.CpuModel;
import dev.marisol.testbed.simulation.SimulatedAcceptQueue.PendingConnection;
import org.jspecify.annotations.Nullable;

/**
 * Counts the idle connections that an HTTP/1.1 client of one gateway would have, and tells the
 * {@link SimulatedFrontEnd} which requests open one. A failed call closes its connection.
 */
final class SimulatedHttp1Client implements Caller {
  private static final long ROUND_TRIP_NANOS = MICROSECONDS.toNanos(150);

  /** {@code newConnection} is null on an established connection. */
  record Request(Message message, @Nullable PendingConnection newConnection)
      implements CpuModel.ConnectingMessage {
    @Override
    public boolean opensConnection() {
      return newConnection != null;
    }
  }

  private final EventLoop loop;
  private final SimulatedAcceptQueue acceptQueue;

  /** Two clients of the gateway, so that a request on an established connection passes new ones. */
  private final Caller establishedConnections;

  private final Caller newConnections;
  private int idleConnectionCount;

  SimulatedHttp1Client(
      Environment environment, int gatewayIndex, SimulatedAcceptQueue acceptQueue) {
    this.loop = environment.loop();
    this.acceptQueue = acceptQueue;
    this.establishedConnections = new RpcClient(environment, gatewayIndex);
    this.newConnections = new RpcClient(environment, gatewayIndex);
  }

  @Override
  public void call(
      Message message, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    Exchange exchange = new Exchange(handler);
    if (idleConnectionCount > 0) {
      idleConnectionCount--;
      establishedConnections.call(new Request(message, null), context, timeoutNanos, exchange);
    } else if (!acceptQueue.isOpen()) {
      loop.schedule(ROUND_TRIP_NANOS, () -> handler.onFailure(CallFailure.NOT_SENT));
    } else if (acceptQueue.tryAdd(exchange)) {
      newConnections.call(new Request(message, exchange), context, timeoutNanos, exchange);
    } else {
      loop.schedule(timeoutNanos, () -> handler.onFailure(CallFailure.TIMEOUT));
    }
  }

  /** Passes the first outcome of one request to its handler. */
  private final class Exchange implements ReplyHandler, PendingConnection {
    private final ReplyHandler handler;
    private final long startNanos = loop.nanoTime();
    private boolean hasEnded;

    Exchange(ReplyHandler handler) {
      this.handler = handler;
    }

    @Override
    public long getAgeNanos() {
      return loop.nanoTime() - startNanos;
    }

    @Override
    public void onReset() {
      loop.execute(() -> reportFailure(CallFailure.CONNECTION_LOST));
    }

    @Override
    public void onReply(Message reply) {
      hasEnded = true;
      idleConnectionCount++;
      handler.onReply(reply);
    }

    @Override
    public void onFailure(CallFailure failure) {
      if (failure != CallFailure.TIMEOUT) {
        idleConnectionCount = 0;
        acceptQueue.tryRemove(this);
      }
      reportFailure(failure);
    }

    private void reportFailure(CallFailure failure) {
      if (!hasEnded) {
        hasEnded = true;
        handler.onFailure(failure);
      }
    }
  }
}
