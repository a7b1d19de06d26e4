package dev.marisol.runtime.netty;

/** The CPU time of an event loop. It is read only on that loop. */
@FunctionalInterface
public interface CpuClock {
  /** Returns the CPU time that the loop's thread has used. */
  long getCpuNanos();

  /** Returns the total time for which the garbage collector has paused the process. */
  default long getCollectionNanos() {
    return 0;
  }
}
