package dev.marisol.runtime;

import dev.marisol.controls.Scheduler;
import dev.marisol.controls.admission.LoopState;

/**
 * A thread of control with a monotonic clock, whose origin differs between processes. Only {@link
 * #execute} is thread-safe.
 */
public interface EventLoop extends Scheduler, LoopState {

  /**
   * Returns the present time, for a measurement within one callback. {@link #nanoTime} may stand
   * still during a callback, though never before the arrival of its input or this reading.
   */
  @Override
  default long readClock() {
    return nanoTime();
  }

  /** Returns the time of day, on which the processes of a chain roughly agree. */
  default long getEpochMillis() {
    return System.currentTimeMillis();
  }

  /** Runs {@code task} on this loop after the current task, in submission order. */
  void execute(Runnable task);

  @Override
  default void executeAfterPoll(Runnable task) {
    schedule(0, task);
  }

  /**
   * Returns how long the loop was kept from draining its sockets before the current iteration, by
   * work, a pause or a shortage of CPU. Time spent waiting for input does not count.
   */
  @Override
  long getLagNanos();

  @Override
  default boolean hasUnreadInput() {
    return false;
  }

  /**
   * Sets whether the loop sleeps to stay within its share of a CPU. Initially it does not.
   *
   * @param cpuQuota the cores that the loop may use, or 0 if none are declared
   */
  default void setPacing(boolean isEnabled, double cpuQuota) {}

  /** Returns the cumulative time that the loop has slept to stay within its share of a CPU. */
  default long getPacedNanos() {
    return 0;
  }
}
