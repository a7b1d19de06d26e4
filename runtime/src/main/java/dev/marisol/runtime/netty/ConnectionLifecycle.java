package dev.marisol.runtime.netty;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Connector;
import dev.marisol.runtime.Frame;
import io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events of one channel into the callbacks that {@link Connector} promises, and closes a
 * channel whose handshake does not finish in time. An exception from a callback ends the loop.
 */
public final class ConnectionLifecycle {

  private static final long ACCEPT_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final NettyEventLoop loop;
  private final Function<Connection, ConnectionHandler> onOpen;
  private final Runnable onFailure;
  private @Nullable ConnectionHandler handler;

  /** {@code onFailure} runs if the channel closes before {@link #open}. */
  public ConnectionLifecycle(
      NettyEventLoop loop, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
    this.loop = loop;
    this.onOpen = onOpen;
    this.onFailure = onFailure;
  }

  /** Connects a channel whose pipeline {@code initializer} builds. */
  public void connect(SocketAddress address, Consumer<Channel> initializer) {
    Channel channel =
        Sockets.connect(
            loop,
            address,
            initializer,
            cause -> {
              if (cause == Sockets.CloseCause.REFUSED) {
                Connector.reportRefusal(onFailure);
              } else {
                notifyClosed();
              }
            });
    closeUnlessOpen(channel, Connector.CONNECT_TIMEOUT_NANOS);
  }

  void accept(Channel channel) {
    channel.closeFuture().addListener(closed -> loop.execute(this::notifyClosed));
    closeUnlessOpen(channel, ACCEPT_TIMEOUT_NANOS);
  }

  public boolean isOpen() {
    return handler != null;
  }

  /** Reports that the handshake is complete. */
  public void open(Connection connection) {
    try {
      handler = onOpen.apply(connection);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure);
    }
  }

  public void deliver(Frame frame) {
    try {
      deliverUnguarded(frame);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure);
    }
  }

  /** Delivers {@code frame}, and leaves an exception of the handler to the caller. */
  void deliverUnguarded(Frame frame) {
    requireNonNull(handler).onFrame(frame);
  }

  private void closeUnlessOpen(Channel channel, long timeoutNanos) {
    Timer timer =
        loop.schedule(
            timeoutNanos,
            () -> {
              if (!isOpen()) {
                Sockets.close(channel);
              }
            });
    // The timer would keep a closed connection in memory. A failed socket has no event loop.
    if (channel.isRegistered()) {
      channel.closeFuture().addListener(closed -> timer.cancel());
    }
  }

  private void notifyClosed() {
    if (handler == null) {
      onFailure.run();
    } else {
      handler.onClose();
    }
  }
}
