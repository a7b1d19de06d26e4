package dev.marisol.controls.cache;

/** Tells how much work is queued at one server, such as a database or one of its shards. */
@FunctionalInterface
public interface BacklogSource {
  /** Returns the time that a new call would wait before the server starts on it. */
  long getBacklogNanos();

  /** Notes that this process has started a call to the server. */
  default void recordStart() {}

  /** Notes that such a call has ended after {@code latencyNanos}, with a value or without. */
  default void recordEnd(long latencyNanos, boolean isSuccess) {}
}
