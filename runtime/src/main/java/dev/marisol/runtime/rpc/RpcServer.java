package dev.marisol.runtime.rpc;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Transport;
import java.util.function.LongSupplier;

/** Passes the requests of accepted connections to a {@link RequestHandler}. */
public final class RpcServer {
  private final EventLoop loop;
  private final RequestHandler handler;
  private final LongSupplier backlogNanos;

  /** Creates a server whose replies each carry the current value of {@code backlogNanos}. */
  public RpcServer(EventLoop loop, RequestHandler handler, LongSupplier backlogNanos) {
    this.loop = loop;
    this.handler = handler;
    this.backlogNanos = backlogNanos;
  }

  public void listen(Transport transport) {
    transport.listen(ServerConnection::new);
  }

  private final class ServerConnection implements ConnectionHandler {
    private final RpcResponder.ReplyChannel channel;
    private final TransitEstimator transit = new TransitEstimator();

    ServerConnection(Connection connection) {
      channel = new RpcResponder.ReplyChannel(connection, backlogNanos);
    }

    @Override
    public void onFrame(Frame frame) {
      if (!(frame instanceof Frame.Request request)) {
        channel.connection().close();
        return;
      }
      long nowNanos = loop.nanoTime();
      long delayNanos =
          transit.estimateDelayNanos(request.sentAtNanos(), nowNanos, loop.getLagNanos());
      long sentAtNanos = nowNanos - delayNanos;
      long receivedAtNanos =
          delayNanos > TransitEstimator.MAX_ERROR_NANOS
              ? request.sentAtNanos() + delayNanos
              : Frame.NOT_LATE;
      long deadlineNanos =
          request.timeoutNanos() == Frame.NO_TIMEOUT
              ? Deadline.NEVER
              : sentAtNanos + request.timeoutNanos();
      RequestContext context =
          new RequestContext(
              Deadline.between(loop, sentAtNanos - request.ageNanos(), deadlineNanos),
              new Priority(request.priority()),
              request.retry());
      // The request was sent before nowNanos, so a shifted time is never later than the true one.
      long clockOffsetNanos = request.sentAtNanos() - nowNanos;
      handler.handle(
          request.message(),
          context,
          new RpcResponder(channel, request.callId(), receivedAtNanos, clockOffsetNanos));
    }

    @Override
    public void onClose() {}
  }
}
