package dev.marisol.runtime.simulated;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread of a simulated process. */
abstract sealed class SimulatedLoop implements EventLoop permits InstantLoop, PollingLoop {
  static final long NEVER = Long.MAX_VALUE;

  final EventScheduler scheduler;

  private final long clockOffsetNanos;
  private final Consumer<RuntimeException> crashHandler;
  private long stoppedAtNanos = NEVER;
  private boolean isInTask;
  private int readingsUntilPause;
  private long pauseNanos;

  static final class Task extends Event implements Timer {
    private @Nullable Runnable action;

    Task(SimulatedLoop loop, Runnable action) {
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

    @Override
    boolean isCancelled() {
      return action == null;
    }
  }

  SimulatedLoop(
      EventScheduler scheduler, long clockOffsetNanos, Consumer<RuntimeException> crashHandler) {
    this.scheduler = scheduler;
    this.clockOffsetNanos = clockOffsetNanos;
    this.crashHandler = crashHandler;
  }

  @Override
  public final long nanoTime() {
    if (readingsUntilPause > 0 && isInTask && --readingsUntilPause == 0) {
      scheduler.blockTask(pauseNanos);
    }
    return scheduler.nanoTime() + clockOffsetNanos;
  }

  @Override
  public final long getEpochMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.nanoTime());
  }

  @Override
  public final Timer schedule(long delayNanos, Runnable task) {
    Task event = new Task(this, task);
    long nowNanos = scheduler.nanoTime();
    scheduler.add(nowNanos + Math.min(Math.max(0, delayNanos), NEVER - nowNanos), event);
    return event;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  /** Returns whether the loop was still running at {@code timeNanos} on the world's clock. */
  final boolean wasRunningAt(long timeNanos) {
    return timeNanos <= stoppedAtNanos;
  }

  final boolean isStopped() {
    return stoppedAtNanos != NEVER;
  }

  final void stop() {
    stoppedAtNanos = scheduler.nanoTime();
  }

  final void runGuarded(Event event) {
    isInTask = true;
    try {
      event.run();
    } catch (RuntimeException e) {
      crashHandler.accept(e);
    }
    isInTask = false;
  }

  final void pauseBeforeReading(int readingNumber, long durationNanos) {
    readingsUntilPause = readingNumber;
    pauseNanos = durationNanos;
  }

  abstract void pause();

  abstract void resume();

  /** Takes an event that is due, unless the loop has stopped. */
  abstract void dispatchEvent(Event event);
}
