package dev.marisol.services.tier;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;

/** An event loop whose clock, lag and busy time the test sets. It runs no tasks. */
public final class ManualLoop implements EventLoop {
  private long nowNanos;
  private long busyNanos;
  private long lagNanos;

  void advanceClock(long durationNanos, double busyShare) {
    nowNanos += durationNanos;
    busyNanos += (long) (busyShare * (double) durationNanos);
  }

  public void setLagNanos(long lagNanos) {
    this.lagNanos = lagNanos;
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long getLagNanos() {
    return lagNanos;
  }

  @Override
  public long getBusyNanos() {
    return busyNanos;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException("ManualLoop has no timers");
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException("ManualLoop runs no tasks");
  }
}
