package dev.marisol.controls.cache;

/** Tells how much work is queued at one server, such as a database or one of its shards. */
@FunctionalInterface
public interface BacklogSource {
  /** A call of this process to the server. */
  @FunctionalInterface
  interface Call {
    /** Notes, once, that the call has ended with an answer or without. */
    void recordEnd(boolean isAnswered);
  }

  /** Returns the time that a new call would wait before the server starts on it. */
  long getBacklogNanos();

  /** Returns whether the server itself refuses the calls that it has no room for. */
  default boolean hasAdmissionControl() {
    return false;
  }

  /** Notes that this process has started a call to the server. */
  default Call recordStart() {
    return isAnswered -> {};
  }
}
