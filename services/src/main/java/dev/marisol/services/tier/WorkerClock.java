package dev.marisol.services.tier;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.NanoClock;
import dev.marisol.runtime.EventLoop;

/**
 * The time of a {@link WorkerStage}'s workers. It stops at a completion until the stage has handled
 * it, and leaves out pauses of the process, so a service time measured on it does not depend on how
 * late the event loop runs timers.
 */
public final class WorkerClock implements NanoClock {
  /** A completion later than this was held by a pause, whose lost capacity is not made up. */
  private static final long MAX_CATCH_UP_NANOS = MILLISECONDS.toNanos(20);

  private final EventLoop loop;
  private long pausedNanos;
  private long stopNanos = Long.MAX_VALUE;

  public WorkerClock(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public long nanoTime() {
    return Math.min(loop.nanoTime() - pausedNanos, stopNanos);
  }

  /** Returns the time of the event loop, pauses included. */
  long getLoopNanos() {
    return loop.nanoTime();
  }

  void stopAt(long timeNanos) {
    stopNanos = timeNanos;
  }

  /** Returns the time up to which completions are due. */
  long catchUp() {
    long dueNanos = loop.nanoTime() - pausedNanos;
    if (dueNanos - MAX_CATCH_UP_NANOS > stopNanos) {
      pausedNanos += dueNanos - MAX_CATCH_UP_NANOS - stopNanos;
      return stopNanos + MAX_CATCH_UP_NANOS;
    }
    return dueNanos;
  }
}
