package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the idle connections that an HTTP/1.1 client of one gateway would have, and tells the
 * {@link SimulatedFrontEnd} which requests open one. A failed call closes its connection.
 */
final class SimulatedHttp1Client implements Caller {
  private static final long ROUND_TRIP_NANOS = MICROSECONDS.toNanos(150);

  /** The initial retransmission timeout of RFC 6298, which doubles with each repeat. */
  private static final long FIRST_SYN_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** {@code newConnection} is null on an established connection. */
  record Request(Message message, @Nullable PendingConnection newConnection)
      implements CpuModel.ConnectingMessage {
    @Override
    public boolean opensConnection() {
      return newConnection != null;
    }
  }

  /**
   * One event loop of the gateway. It has two clients, so that a request on an established
   * connection passes new ones.
   */
  private record ServerLoop(
      SimulatedAcceptQueue acceptQueue, Caller establishedConnections, Caller newConnections) {}

  private final EventLoop loop;
  private final List<ServerLoop> serverLoops = new ArrayList<>();

  /** The server loop of each idle connection. The most recently used one is first. */
  private final Deque<ServerLoop> idleConnections = new ArrayDeque<>();

  private int nextLoopIndex;

  /** Both lists have an element for each event loop of the gateway. */
  SimulatedHttp1Client(
      Environment environment, List<Integer> portIndexes, List<SimulatedAcceptQueue> acceptQueues) {
    loop = environment.loop();
    for (int index = 0; index < portIndexes.size(); index++) {
      serverLoops.add(
          new ServerLoop(
              acceptQueues.get(index),
              new RpcClient(environment, portIndexes.get(index)),
              new RpcClient(environment, portIndexes.get(index))));
    }
  }

  @Override
  public void call(
      Message message, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    ServerLoop idle = idleConnections.poll();
    if (idle != null) {
      idle.establishedConnections()
          .call(new Request(message, null), context, timeoutNanos, new Exchange(idle, handler));
    } else {
      connect(message, context, timeoutNanos, handler, FIRST_SYN_TIMEOUT_NANOS);
    }
  }

  /**
   * A full queue drops the SYN, which the client's kernel repeats after {@code synTimeoutNanos}.
   */
  private void connect(
      Message message,
      RequestContext context,
      long timeoutNanos,
      ReplyHandler handler,
      long synTimeoutNanos) {
    ServerLoop server = selectListeningLoop();
    if (server == null) {
      loop.schedule(ROUND_TRIP_NANOS, () -> handler.onFailure(CallFailure.NOT_SENT));
      return;
    }
    Exchange exchange = new Exchange(server, handler);
    if (server.acceptQueue().tryAdd(exchange)) {
      server.newConnections().call(new Request(message, exchange), context, timeoutNanos, exchange);
    } else if (synTimeoutNanos < timeoutNanos) {
      long remainingNanos = timeoutNanos - synTimeoutNanos;
      loop.schedule(
          synTimeoutNanos,
          () -> connect(message, context, remainingNanos, handler, 2 * synTimeoutNanos));
    } else {
      loop.schedule(timeoutNanos, () -> handler.onFailure(CallFailure.TIMEOUT));
    }
  }

  /** The kernel spreads new connections over the loops that listen. Returns null if none does. */
  private @Nullable ServerLoop selectListeningLoop() {
    for (int count = 0; count < serverLoops.size(); count++) {
      nextLoopIndex = (nextLoopIndex + 1) % serverLoops.size();
      if (serverLoops.get(nextLoopIndex).acceptQueue().isOpen()) {
        return serverLoops.get(nextLoopIndex);
      }
    }
    return null;
  }

  /** Passes the first outcome of one request to its handler. */
  private final class Exchange implements ReplyHandler, PendingConnection {
    private final ServerLoop server;
    private final ReplyHandler handler;
    private final long startNanos = loop.nanoTime();
    private boolean hasEnded;

    Exchange(ServerLoop server, ReplyHandler handler) {
      this.server = server;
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
      idleConnections.push(server);
      handler.onReply(reply);
    }

    @Override
    public void onFailure(CallFailure failure) {
      if (failure != CallFailure.TIMEOUT) {
        idleConnections.clear();
        server.acceptQueue().tryRemove(this);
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
