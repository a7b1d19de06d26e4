package dev.marisol.services.tier;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;

/** An event loop whose lag the test sets. Its clock stands at 0, and it runs no tasks. */
public final class ManualLoop implements EventLoop {
  private long lagNanos;

  public void setLagNanos(long lagNanos) {
    this.lagNanos = lagNanos;
  }

  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public long getLagNanos() {
    return lagNanos;
  }

  @Override
  public long getBusyNanos() {
    return 0;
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
