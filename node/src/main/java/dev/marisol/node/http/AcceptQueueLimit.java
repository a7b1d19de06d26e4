package dev.marisol.node.http;

/**
 * Admission for new connections: the length of the kernel's accept queue. That queue is FIFO, so a
 * server that accepts too slowly gets only connections whose clients have timed out and
 * reconnected. Once connections wait too long, the limit is what the server accepts in the allowed
 * wait. The kernel drops the other connection attempts, at no cost to the server.
 */
public final class AcceptQueueLimit {
  /** Linux's default. */
  public static final int MAX_LENGTH = 4096;

  /** How often a server that has stopped accepting checks its lag again. */
  public static final long RESUME_CHECK_NANOS = 5_000_000;

  private static final int MIN_LENGTH = 8;

  /** The accepts over which their rate is measured. */
  private static final int SAMPLE_SIZE = 64;

  private int length = MAX_LENGTH;
  private int lateCount;
  private long firstLateNanos;

  /**
   * Returns whether to accept while the loop lags by {@code lagNanos}. Each connection adds a
   * request to an iteration, so past this lag it would only make the others time out.
   */
  public static boolean mayAccept(long lagNanos, long maxWaitNanos) {
    return lagNanos <= maxWaitNanos / 2;
  }

  public int getLength() {
    return length;
  }

  /** Records the accept, at {@code nowNanos}, of a connection that waited for {@code waitNanos}. */
  public void recordAccept(long nowNanos, long waitNanos, long maxWaitNanos) {
    if (waitNanos <= maxWaitNanos) {
      lateCount = 0;
      length = waitNanos < maxWaitNanos / 4 ? MAX_LENGTH : length;
    } else if (lateCount++ == 0) {
      firstLateNanos = nowNanos;
    } else if (lateCount == SAMPLE_SIZE) {
      lateCount = 0;
      double acceptRate = SAMPLE_SIZE / (double) (nowNanos - firstLateNanos);
      length = (int) Math.max(MIN_LENGTH, Math.min(MAX_LENGTH, acceptRate * (double) maxWaitNanos));
    }
  }
}
