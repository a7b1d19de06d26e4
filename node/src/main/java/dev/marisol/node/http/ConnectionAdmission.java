package dev.marisol.node.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Admission for new connections. The kernel's accept queue is FIFO, so a server that is out of CPU
 * would get only connections whose clients have timed out or hedged. Once connections wait too long
 * there, and ever longer, the server stops listening until it has caught up. The kernel resets the
 * queue, and refuses new connections at no cost to the server, so clients learn at once to try
 * another. Confined to the loop. See journal/event-loop-admission.md.
 */
public final class ConnectionAdmission {
  private static final long NOT_LATE = Long.MAX_VALUE;
  private static final long MAX_CHECK_NANOS = MILLISECONDS.toNanos(100);

  private static final long MAX_OVERLOAD_MEMORY_NANOS = MILLISECONDS.toNanos(1000);
  private static final int OVERLOAD_LIMIT_DIVISOR = 8;

  /** After a lag, the listener stays closed for this multiple of the limit on the accept wait. */
  private static final int QUIET_LIMIT_COUNT = 4;

  private static final long MAX_QUIET_LIMIT_NANOS = MILLISECONDS.toNanos(50);

  /** A listening socket. */
  public interface Listener {
    /** Stops listening, and resets the connections that are not yet accepted. */
    void close();

    void open();

    /** Returns how long requests that the loop has already read wait for their turn. */
    default long getBacklogNanos() {
      return 0;
    }
  }

  private final EventLoop loop;
  private final LongSupplier maxWaitNanos;
  private final Listener listener;
  private boolean isClosed;
  private long overloadEndNanos;
  private long checkDueNanos;
  private long reopenNanos;
  private long lateWaitNanos = NOT_LATE;
  private long lateAtNanos;

  public ConnectionAdmission(EventLoop loop, LongSupplier maxWaitNanos, Listener listener) {
    this.loop = loop;
    this.maxWaitNanos = maxWaitNanos;
    this.listener = listener;
    overloadEndNanos = loop.nanoTime();
    reopenNanos = overloadEndNanos;
  }

  /** Records a connection that has spent {@code waitNanos} in the accept queue. */
  public void recordAccept(long waitNanos) {
    long nowNanos = loop.nanoTime();
    long elapsedNanos = nowNanos - lateAtNanos;
    if (elapsedNanos - waitNanos > 2 * MAX_CHECK_NANOS) {
      // It arrived long after the late one was accepted, so the two did not wait in one queue.
      lateWaitNanos = NOT_LATE;
    }
    if (waitNanos <= getLimitNanos(nowNanos) || isClosed) {
      // One short wait proves nothing, since it counts from the client's last data.
      lateWaitNanos = elapsedNanos > 2 * getCheckIntervalNanos() ? NOT_LATE : lateWaitNanos;
    } else if (lateWaitNanos == NOT_LATE || elapsedNanos >= getCheckIntervalNanos()) {
      // The waits fall while the queue of a pause drains.
      isClosed = waitNanos >= lateWaitNanos;
      lateWaitNanos = isClosed ? NOT_LATE : waitNanos;
      lateAtNanos = nowNanos;
      if (isClosed) {
        listener.close();
        scheduleCheck();
      }
    }
  }

  /**
   * A queue that forms just after a reopening is no burst, and would only become a standing one.
   */
  private long getLimitNanos(long nowNanos) {
    return maxWaitNanos.getAsLong()
        / (nowNanos - overloadEndNanos < 0 ? OVERLOAD_LIMIT_DIVISOR : 1);
  }

  private long getCheckIntervalNanos() {
    return Math.min(maxWaitNanos.getAsLong(), MAX_CHECK_NANOS);
  }

  private void scheduleCheck() {
    checkDueNanos = loop.nanoTime() + getCheckIntervalNanos();
    loop.schedule(getCheckIntervalNanos(), this::reopenUnlessLagging);
  }

  /**
   * Each reset costs the server a fifth of an accept, and each accepted connection lengthens every
   * later iteration. So it waits until it has room for more, which one short iteration does not
   * show.
   */
  private void reopenUnlessLagging() {
    long nowNanos = loop.nanoTime();
    // A connection would also wait for a stall or backoff that has delayed this check.
    long lagNanos = loop.getLagNanos() + listener.getBacklogNanos();
    if (Math.max(lagNanos, nowNanos - checkDueNanos) > maxWaitNanos.getAsLong() / 2) {
      reopenNanos =
          nowNanos + QUIET_LIMIT_COUNT * Math.min(maxWaitNanos.getAsLong(), MAX_QUIET_LIMIT_NANOS);
      scheduleCheck();
    } else if (nowNanos - reopenNanos < 0) {
      scheduleCheck();
    } else {
      isClosed = false;
      overloadEndNanos = nowNanos + Math.min(maxWaitNanos.getAsLong(), MAX_OVERLOAD_MEMORY_NANOS);
      listener.open();
    }
  }
}
