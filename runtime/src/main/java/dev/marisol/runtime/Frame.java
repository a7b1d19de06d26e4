package dev.marisol.runtime;

/** The unit that a {@link Connection} carries. */
public sealed interface Frame {
  /** The {@code timeoutNanos} of a request without a deadline. */
  long NO_TIMEOUT = Long.MAX_VALUE;

  /** The {@code callId} of a request that expects no reply. */
  long ONE_WAY = 0;

  /** The {@code receivedAtNanos} of a reply whose request was not late. */
  long NOT_LATE = Long.MIN_VALUE;

  Message message();

  /**
   * A call.
   *
   * @param sentAtNanos the sender's clock, from which the receiver estimates time in buffers
   * @param ageNanos time since the rider's attempt began
   * @param timeoutNanos time until the caller stops waiting, or {@link #NO_TIMEOUT}
   * @param priority the level of a {@code Priority}
   * @param retry whether this call or an upstream one is a retry
   */
  record Request(
      long callId,
      long sentAtNanos,
      long ageNanos,
      long timeoutNanos,
      int priority,
      boolean retry,
      Message message)
      implements Frame {}

  /**
   * The reply to a call.
   *
   * @param backlogNanos the queue delay that the server predicts for new work
   * @param receivedAtNanos the server's estimate of the caller's clock when the request was read,
   *     or {@link #NOT_LATE}
   */
  record Reply(long callId, long backlogNanos, long receivedAtNanos, Message message)
      implements Frame {
    public Reply(long callId, long backlogNanos, Message message) {
      this(callId, backlogNanos, NOT_LATE, message);
    }
  }
}
