package dev.marisol.runtime.simulated;

/**
 * The virtual clock. Events run on whole microseconds, in order of time and then of submission.
 *
 * <p>A task takes no virtual time, except for blocking calls and CPU charges. {@link #blockTask}
 * advances the clock for the rest of that task only, so other loops still run during the blocked
 * interval.
 *
 * <p>Each process reads it from a seeded origin of its own, which changes at a restart.
 */
final class EventScheduler {
  private static final long TICK_NANOS = 1_000;

  private final EventQueue events = new EventQueue();
  private long taskNanos;
  private long eventCount;

  /** Returns the time as the running task sees it. */
  long nanoTime() {
    return taskNanos;
  }

  /** Returns when the running task began. */
  long getEventNanos() {
    return events.getCurrentTick() * TICK_NANOS;
  }

  void blockTask(long durationNanos) {
    taskNanos += durationNanos;
  }

  /** Undoes the blocking of the task that has just ended, and returns when it began. */
  long endTask() {
    taskNanos = getEventNanos();
    return taskNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  void add(long timeNanos, Event event) {
    eventCount++;
    events.add(roundUpToTick(timeNanos), event);
  }

  /** Runs the next event due by {@code limitNanos}. Without one, advances and returns false. */
  boolean runNextEvent(long limitNanos) {
    Event event = events.removeNext(roundUpToTick(limitNanos));
    taskNanos = getEventNanos();
    if (event == null) {
      return false;
    }
    for (int count = event.itemCount; count > 0 && !event.loop.isStopped(); count--) {
      event.loop.dispatchEvent(event);
    }
    return true;
  }

  private static long roundUpToTick(long timeNanos) {
    return timeNanos == 0 ? 0 : (timeNanos - 1) / TICK_NANOS + 1;
  }
}
