package dev.marisol.controls;

/** A monotonic clock. Tests and simulations supply their own. */
@FunctionalInterface
public interface NanoClock {
  /**
   * {@link System#nanoTime()}, plus the time for which a Linux host has been suspended since this
   * class was loaded.
   */
  NanoClock SYSTEM = new SystemClock();

  /** Returns nanoseconds since an arbitrary, fixed origin. */
  long nanoTime();
}
