package dev.marisol.runtime.simulated;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread of a simulated process. While it is paused or blocked, its events wait in order. */
final class SimulatedLoop implements EventLoop {
  private static final long NEVER = Long.MAX_VALUE;

  private final EventScheduler scheduler;
  private final long clockOffsetNanos;
  private final Consumer<RuntimeException> crashHandler;
  private final ArrayDeque<Event> backlog = new ArrayDeque<>();
  private final Task wakeUp = new Task(this, null);
  private boolean paused;
  private boolean blocked;
  private long stoppedAtNanos = NEVER;
  private long suspendedAtNanos;
  private long wokenAtNanos = NEVER;
  private long lagNanos;
  private long busyNanos;
  private boolean isInTask;
  private int readingsUntilPause;
  private long pauseNanos;

  private static final class Task extends Event implements Timer {
    private @Nullable Runnable action;

    Task(SimulatedLoop loop, @Nullable Runnable action) {
      super(loop);
      this.action = action;
    }

    @Override
    void run() {
      if (action != null) {
        action.run();
      }
    }

    @Override
    public void cancel() {
      action = null;
    }
  }

  SimulatedLoop(
      EventScheduler scheduler, long clockOffsetNanos, Consumer<RuntimeException> crashHandler) {
    this.scheduler = scheduler;
    this.clockOffsetNanos = clockOffsetNanos;
    this.crashHandler = crashHandler;
  }

  @Override
  public long nanoTime() {
    if (readingsUntilPause > 0 && isInTask && --readingsUntilPause == 0) {
      scheduler.blockTask(pauseNanos);
    }
    return scheduler.nanoTime() + clockOffsetNanos;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Task event = new Task(this, task);
    long nowNanos = scheduler.nanoTime();
    scheduler.add(nowNanos + Math.min(Math.max(0, delayNanos), NEVER - nowNanos), event);
    return event;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public long getLagNanos() {
    return scheduler.nanoTime() == wokenAtNanos ? lagNanos : 0;
  }

  /** Returns the time spent in blocking calls. Computation takes no virtual time. */
  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  /** Returns whether the loop was still running at {@code timeNanos} on the world's clock. */
  boolean wasRunningAt(long timeNanos) {
    return timeNanos <= stoppedAtNanos;
  }

  void stop() {
    stoppedAtNanos = scheduler.nanoTime();
    backlog.clear();
  }

  void pause() {
    if (!paused && !blocked) {
      suspendedAtNanos = scheduler.nanoTime();
    }
    paused = true;
  }

  void pauseBeforeReading(int readingNumber, long durationNanos) {
    readingsUntilPause = readingNumber;
    pauseNanos = durationNanos;
  }

  void resume() {
    if (paused && !blocked) {
      blockUntil(scheduler.nanoTime());
    }
    paused = false;
  }

  void dispatchEvent(Event event) {
    if (stoppedAtNanos != NEVER) {
      return;
    }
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
    while (!paused && !blocked && !backlog.isEmpty()) {
      runTask(backlog.remove());
    }
  }

  private void runTask(Event event) {
    isInTask = true;
    try {
      event.run();
    } catch (RuntimeException e) {
      crashHandler.accept(e);
    }
    isInTask = false;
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
