package dev.marisol.node.http;

import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.netty.Sockets;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Admission for new connections. The kernel's accept queue is FIFO, so a server that is out of CPU
 * gets only connections whose clients have timed out and reconnected. The queue's length is
 * therefore halved in each period in which the loop accepts while it lags by over that period, and
 * doubled in any other. The kernel drops the excess at no cost to the server. Confined to the loop.
 */
public final class AcceptQueueLimit {
  private final EventLoop loop;
  private final LongSupplier maxLagNanos;
  private final IntConsumer lengthListener;
  private int length = Sockets.MAX_ACCEPT_QUEUE_LENGTH;
  private boolean isUpdateScheduled;
  private boolean hasAcceptedLate;

  /** {@code lengthListener} applies each new length to the listening socket. */
  public AcceptQueueLimit(EventLoop loop, LongSupplier maxLagNanos, IntConsumer lengthListener) {
    this.loop = loop;
    this.maxLagNanos = maxLagNanos;
    this.lengthListener = lengthListener;
  }

  public void recordAccept() {
    if (loop.getLagNanos() > maxLagNanos.getAsLong()) {
      hasAcceptedLate = true;
      if (!isUpdateScheduled) {
        scheduleUpdate(maxLagNanos.getAsLong());
      }
    }
  }

  private void scheduleUpdate(long periodNanos) {
    isUpdateScheduled = true;
    loop.schedule(periodNanos, () -> updateLength(periodNanos));
  }

  private void updateLength(long periodNanos) {
    length =
        hasAcceptedLate
            ? Math.max(1, length / 2)
            : Math.min(Sockets.MAX_ACCEPT_QUEUE_LENGTH, 2 * length);
    hasAcceptedLate = false;
    isUpdateScheduled = false;
    lengthListener.accept(length);
    if (length < Sockets.MAX_ACCEPT_QUEUE_LENGTH) {
      scheduleUpdate(periodNanos);
    }
  }
}
