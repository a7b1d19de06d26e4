package dev.marisol.controls;

/** A clock that can run a task later. An event loop or a simulation supplies its own. */
public interface Scheduler extends NanoClock {
  /** The system clock and one daemon thread, started on first use. Tasks must not block. */
  Scheduler SYSTEM = new SystemScheduler();

  /** Runs {@code task} no sooner than {@code delayNanos} from now, and never within this call. */
  Timer schedule(long delayNanos, Runnable task);
}
