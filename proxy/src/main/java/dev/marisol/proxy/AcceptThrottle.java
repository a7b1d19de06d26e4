package dev.marisol.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The listener's handler, which leaves new connections in the kernel's accept queue while the proxy
 * has too many, or has no CPU for more.
 *
 * <p>Netty accepts up to 16 connections in an iteration. While requests wait in every {@link
 * StartQueue}, each such batch is followed by a pause that grows with that wait. Accepting and
 * refusing the excess instead would take the CPU of the answers; see journal/proxy-start-queue.md.
 */
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
  /** A shorter wait may be a burst, which needs its new connections at once. */
  static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(25);

  /** A pause is this many times the wait. A new connection costs as much as several requests. */
  static final int PAUSE_RATIO = 2;

  /** A longer wait may be a stall of the process, after which the queues drain quickly. */
  static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(250);

  private final int maxConnectionCount;
  private final LongSupplier delaySupplier;
  private final AtomicInteger connectionCount = new AtomicInteger();

  /** Only the listener's event loop uses it. */
  private boolean isPaused;

  /** {@code delaySupplier} returns the shortest wait of any loop's queue, in nanoseconds. */
  AcceptThrottle(int maxConnectionCount, LongSupplier delaySupplier) {
    this.maxConnectionCount = maxConnectionCount;
    this.delaySupplier = delaySupplier;
  }

  /** Returns the number of open client connections. Thread-safe. */
  int getConnectionCount() {
    return connectionCount.get();
  }

  /** Adds {@code change}, 1 or -1, to the open connections of {@code listener}. Thread-safe. */
  void addConnectionCount(Channel listener, int change) {
    int count = connectionCount.addAndGet(change);
    if (count == (change > 0 ? maxConnectionCount : maxConnectionCount - 1)) {
      listener.eventLoop().execute(() -> updateAccepting(listener));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long delayNanos = delaySupplier.getAsLong();
    if (!isPaused && delayNanos >= MIN_DELAY_NANOS) {
      setPaused(context.channel(), true);
      var unused =
          context
              .executor()
              .schedule(
                  () -> setPaused(context.channel(), false),
                  Math.min(PAUSE_RATIO * delayNanos, MAX_PAUSE_NANOS),
                  NANOSECONDS);
    }
    context.fireChannelReadComplete();
  }

  private void setPaused(Channel listener, boolean isPaused) {
    this.isPaused = isPaused;
    updateAccepting(listener);
  }

  private void updateAccepting(Channel listener) {
    listener.config().setAutoRead(!isPaused && connectionCount.get() < maxConnectionCount);
  }
}
