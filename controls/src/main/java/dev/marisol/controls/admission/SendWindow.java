package dev.marisol.controls.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import java.util.function.LongSupplier;

/**
 * Bounds the calls that a client has sent on one connection and that the server has not yet read.
 * It is for a server that only its CPU limits, whose reports come from behind its queue, too late
 * to stop that queue from growing. The server reads a connection in order, so a reply acknowledges
 * every earlier call, and the client can count the queue itself. The bound applies only while the
 * server reports saturation, since latency alone is not overload. Not thread-safe.
 */
public final class SendWindow {
  private static final long MAX_QUEUE_NANOS = MILLISECONDS.toNanos(20);
  private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(5);
  private static final long SATURATION_LIFETIME_NANOS = MILLISECONDS.toNanos(500);
  private static final long RATE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final int MIN_SIZE = 256;

  private final NanoClock clock;
  private final LongSupplier backlogNanos;
  private long sentCount;
  private long acknowledgedCount;
  private long intervalStartNanos;
  private long intervalStartCount;
  private long saturatedUntilNanos;
  private long size = MIN_SIZE;

  /** Creates the window of a server whose latest reported backlog is {@code backlogNanos}. */
  public SendWindow(NanoClock clock, LongSupplier backlogNanos) {
    this.clock = clock;
    this.backlogNanos = backlogNanos;
    intervalStartNanos = clock.nanoTime();
    saturatedUntilNanos = intervalStartNanos;
  }

  /** Returns whether a further call would wait for more than 20 ms at a saturated server. */
  public boolean isFull() {
    return sentCount - acknowledgedCount >= size && clock.nanoTime() - saturatedUntilNanos < 0;
  }

  /** Counts a call that is about to be sent, and returns its number. */
  public long recordCall() {
    return ++sentCount;
  }

  /** Notes the reply to the call with {@code callNumber}. */
  public void recordReply(long callNumber) {
    if (callNumber <= acknowledgedCount) {
      return;
    }
    acknowledgedCount = callNumber;
    long nowNanos = clock.nanoTime();
    if (backlogNanos.getAsLong() >= MIN_BACKLOG_NANOS) {
      saturatedUntilNanos = nowNanos + SATURATION_LIFETIME_NANOS;
    }
    long intervalNanos = nowNanos - intervalStartNanos;
    if (intervalNanos >= RATE_INTERVAL_NANOS) {
      size =
          Math.max(
              MIN_SIZE, (acknowledgedCount - intervalStartCount) * MAX_QUEUE_NANOS / intervalNanos);
      intervalStartNanos = nowNanos;
      intervalStartCount = acknowledgedCount;
    }
  }
}
