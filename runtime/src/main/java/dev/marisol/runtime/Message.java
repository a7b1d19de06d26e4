package dev.marisol.runtime;

/** An immutable payload. The simulation passes the instance; a real transport encodes it. */
public interface Message {
  /**
   * Returns this reply with {@code offsetNanos} added to each of its points in time. The RPC server
   * calls it to move them from its own clock to the caller's.
   */
  default Message shiftTimes(long offsetNanos) {
    return this;
  }
}
