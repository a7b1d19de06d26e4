package dev.marisol.runtime;

import dev.marisol.controls.Scheduler;

/**
 * A thread of control with a monotonic clock, whose origin differs between processes. Only {@link
 * #execute} is thread-safe.
 */
public interface EventLoop extends Scheduler {

  /**
   * Returns the present time, for a measurement within one callback. {@link #nanoTime} may stand
   * still during a callback, though never before the arrival of its input or this reading.
   */
  default long readClock() {
    return nanoTime();
  }

  /** Runs {@code task} on this loop after the current task, in submission order. */
  void execute(Runnable task);

  /** Runs {@code task} as soon as the loop has next read its sockets. */
  default void executeAfterPoll(Runnable task) {
    schedule(0, task);
  }

  /**
   * Returns how long the loop was kept from draining its sockets before the current iteration, by
   * work, a pause or the operating system. Time spent waiting for input does not count.
   */
  long getLagNanos();

  /** Returns whether the latest poll left input in a socket. */
  default boolean hasUnreadInput() {
    return false;
  }

  /** Returns how many times the latest poll read from a socket. */
  default int getSocketReadCount() {
    return 0;
  }

  /** Returns the cumulative time that the loop has spent working instead of waiting. */
  long getBusyNanos();

  /** Sets whether the loop polls less often after repeated stalls, to save CPU. Initially false. */
  default void setStallBackoff(boolean isEnabled) {}

  /** Returns whether the stall backoff is enabled, and the loop has lately stalled repeatedly. */
  default boolean isThrottled() {
    return false;
  }

  /** Returns the cumulative time that the loop has slept for its stall backoff. */
  default long getBackoffNanos() {
    return 0;
  }
}
