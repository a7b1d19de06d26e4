package dev.marisol.services.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Frame;
import dev.marisol.runtime.Transport;
import dev.marisol.services.store.replication.ReplicationCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Limits the requests and the replies of a process, each unless its rate is 0. Its connections
 * share one queue.
 */
final class ThrottledTransport implements Transport {
  private final Transport delegate;
  private final EventLoop loop;
  private final LongSupplier requestBytesPerSecond;
  private final LongSupplier replyBytesPerSecond;
  private long busyUntilNanos;

  ThrottledTransport(
      Transport delegate,
      EventLoop loop,
      LongSupplier requestBytesPerSecond,
      LongSupplier replyBytesPerSecond) {
    this.delegate = delegate;
    this.loop = loop;
    this.requestBytesPerSecond = requestBytesPerSecond;
    this.replyBytesPerSecond = replyBytesPerSecond;
    this.busyUntilNanos = loop.nanoTime();
  }

  @Override
  public void listen(Function<Connection, ConnectionHandler> acceptor) {
    delegate.listen(
        connection -> acceptor.apply(throttleConnection(connection, replyBytesPerSecond)));
  }

  @Override
  public void connect(
      int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
    delegate.connect(
        nodeIndex,
        connection -> onOpen.apply(throttleConnection(connection, requestBytesPerSecond)),
        onFailure);
  }

  private Connection throttleConnection(Connection connection, LongSupplier bytesPerSecond) {
    return new Connection() {
      @Override
      public void send(Frame frame) {
        long byteRate = bytesPerSecond.getAsLong();
        if (byteRate == 0) {
          connection.send(frame);
          return;
        }
        ByteBuf buffer = Unpooled.buffer();
        new ReplicationCodec().encode(frame.message(), buffer);
        long delayNanos =
            Math.max(0, busyUntilNanos - loop.nanoTime())
                + SECONDS.toNanos(buffer.readableBytes()) / byteRate;
        busyUntilNanos = loop.nanoTime() + delayNanos;
        loop.schedule(delayNanos, () -> connection.send(frame));
      }

      @Override
      public void close() {
        connection.close();
      }
    };
  }
}
