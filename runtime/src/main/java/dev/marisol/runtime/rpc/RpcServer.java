package dev.marisol.runtime.rpc;

import dev.marisol.controls.Deadline;
import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.Transport;
import java.util.function.LongSupplier;

/** Passes the requests of accepted connections to a {@link RequestHandler}. */
public final class RpcServer {
  private final NanoClock clock;
  private final RequestHandler handler;
  private final LongSupplier backlogNanos;

  /** Creates a server whose replies each carry the current value of {@code backlogNanos}. */
  public RpcServer(EventLoop loop, RequestHandler handler, LongSupplier backlogNanos) {
    this.clock = loop;
    this.handler = handler;
    this.backlogNanos = backlogNanos;
  }

  public void listen(Transport transport) {
    transport.listen(ServerConnection::new);
  }

  private final class ServerConnection implements ConnectionHandler {
    private final Connection connection;
    private final TransitEstimator transit = new TransitEstimator();

    ServerConnection(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(Frame frame) {
      if (!(frame instanceof Frame.Request request)) {
        connection.close();
        return;
      }
      long nowNanos = clock.nanoTime();
      long delayNanos = transit.estimateDelayNanos(request.sentAtNanos(), nowNanos);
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
              Deadline.between(clock, sentAtNanos - request.ageNanos(), deadlineNanos),
              new Priority(request.priority()),
              request.retry());
      long callId = request.callId();
      // The request was sent before nowNanos, so a shifted time is never later than the true one.
      long clockOffsetNanos = request.sentAtNanos() - nowNanos;
      handler.handle(
          request.message(),
          context,
          reply -> sendReply(callId, receivedAtNanos, reply.shiftTimes(clockOffsetNanos)));
    }

    private void sendReply(long callId, long receivedAtNanos, Message reply) {
      if (callId != Frame.ONE_WAY) {
        connection.send(new Frame.Reply(callId, backlogNanos.getAsLong(), receivedAtNanos, reply));
      }
    }

    @Override
    public void onClose() {}
  }
}
