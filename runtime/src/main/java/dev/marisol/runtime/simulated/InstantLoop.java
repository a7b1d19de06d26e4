package dev.marisol.runtime.simulated;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A loop whose computation takes no time, so that it runs each event when it is due. While it is
 * paused or blocked, its events wait in order.
 */
final class InstantLoop extends SimulatedLoop {
  private final ArrayDeque<Event> backlog = new ArrayDeque<>();
  private final Task wakeUp = new Task(this, () -> {});
  private boolean paused;
  private boolean blocked;
  private long suspendedAtNanos;
  private long wokenAtNanos = NEVER;
  private long lagNanos;
  private long busyNanos;

  InstantLoop(
      EventScheduler scheduler, long clockOffsetNanos, Consumer<RuntimeException> crashHandler) {
    super(scheduler, clockOffsetNanos, crashHandler);
  }

  @Override
  public long getLagNanos() {
    return scheduler.nanoTime() == wokenAtNanos ? lagNanos : 0;
  }

  /** Returns the time spent in blocking calls. */
  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  void pause() {
    if (!paused && !blocked) {
      suspendedAtNanos = scheduler.nanoTime();
    }
    paused = true;
  }

  @Override
  void resume() {
    if (paused && !blocked) {
      blockUntil(scheduler.nanoTime());
    }
    paused = false;
  }

  @Override
  void dispatchEvent(Event event) {
    if (event == wakeUp) {
      runBacklog();
    } else if (paused || blocked) {
      backlog.add(event);
    } else {
      runTask(event);
    }
  }

  private void runBacklog() {
    blocked = false;
    wokenAtNanos = scheduler.nanoTime();
    lagNanos = wokenAtNanos - suspendedAtNanos;
    while (!paused && !blocked && !isStopped() && !backlog.isEmpty()) {
      runTask(backlog.remove());
    }
  }

  private void runTask(Event event) {
    runGuarded(event);
    long endNanos = scheduler.nanoTime();
    long startNanos = scheduler.endTask();
    if (endNanos > startNanos) {
      busyNanos += endNanos - startNanos;
      suspendedAtNanos = startNanos;
      blockUntil(endNanos);
    }
  }

  private void blockUntil(long timeNanos) {
    blocked = true;
    scheduler.add(timeNanos, wakeUp);
  }
}
