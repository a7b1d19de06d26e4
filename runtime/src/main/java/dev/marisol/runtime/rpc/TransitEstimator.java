package dev.marisol.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Estimates how long a frame waited in buffers, without synchronized clocks. The smallest recent
 * difference between receive time and send time is taken as the clock offset. A window ends only
 * when it has passed on both clocks. So the backlog of a pause, which is read at once, ends at most
 * one, and the receiver does not learn its pause as the offset.
 */
public final class TransitEstimator {
  /** More than two clocks drift apart in the two windows for which their offset is remembered. */
  static final long MAX_ERROR_NANOS = MILLISECONDS.toNanos(50);

  private static final long WINDOW_NANOS = SECONDS.toNanos(30);

  private long windowSentAtNanos;
  private long windowReceivedAtNanos;
  private long minOffsetNanos = Long.MAX_VALUE;
  private long previousMinOffsetNanos = Long.MAX_VALUE;

  /**
   * Records one frame and returns its transit time beyond that of the fastest recent frame.
   *
   * @param lagNanos the receiving loop's. No window ends while it lags, or a backlog that stands
   *     for a minute would be learned as the offset, and its expired requests would be served
   */
  public long estimateDelayNanos(long sentAtNanos, long receivedAtNanos, long lagNanos) {
    if (minOffsetNanos == Long.MAX_VALUE
        || (lagNanos < MAX_ERROR_NANOS
            && Math.min(sentAtNanos - windowSentAtNanos, receivedAtNanos - windowReceivedAtNanos)
                > WINDOW_NANOS)) {
      windowSentAtNanos = sentAtNanos;
      windowReceivedAtNanos = receivedAtNanos;
      previousMinOffsetNanos = minOffsetNanos;
      minOffsetNanos = Long.MAX_VALUE;
    }
    long offsetNanos = receivedAtNanos - sentAtNanos;
    minOffsetNanos = Math.min(minOffsetNanos, offsetNanos);
    return offsetNanos - Math.min(minOffsetNanos, previousMinOffsetNanos);
  }
}
