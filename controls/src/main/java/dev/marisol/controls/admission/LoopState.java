package dev.marisol.controls.admission;

/** What an {@link EventLoopQueue} needs of its event loop. It is called only on that loop. */
public interface LoopState {
  /** Returns the present time, for a measurement within one callback. */
  long readClock();

  /** Runs {@code task} after the loop has next read its sockets, without waiting for input. */
  void executeAfterPoll(Runnable task);

  /** Returns how long the input of the current iteration may have waited for the loop. */
  long getLagNanos();

  /** Returns whether the latest poll left input in a socket. */
  boolean hasUnreadInput();

  /** Returns the cumulative time that the loop has spent working instead of waiting. */
  long getBusyNanos();

  /** Returns the number of sockets that the latest poll has read. */
  default int getSocketReadCount() {
    return 0;
  }

  /** Returns the cores that the loop may use, which is 1 without a limit. */
  default double getCpuShare() {
    return 1;
  }

  /** Returns whether the loop has lately stalled repeatedly, or slept to stay within its share. */
  default boolean isThrottled() {
    return false;
  }
}
