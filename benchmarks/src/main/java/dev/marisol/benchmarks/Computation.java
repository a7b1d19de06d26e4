package dev.marisol.benchmarks;

/**
 * CPU-bound work, which takes longer when it shares a core. Its size is a CPU time, because the
 * speed of a virtual machine's cores varies more between runs than the limiters do.
 */
final class Computation {
  /** A longer gap between two clock reads is time for which the thread was descheduled. */
  private static final long MAX_RUNNING_GAP_NANOS = 10_000;

  private Computation() {}

  /** Does not use {@code ThreadMXBean}, which reports no CPU time for a virtual thread. */
  static void consumeCpu(long cpuNanos) {
    long consumedNanos = 0;
    long previousNanos = System.nanoTime();
    while (consumedNanos < cpuNanos) {
      long gapNanos = System.nanoTime() - previousNanos;
      consumedNanos += gapNanos <= MAX_RUNNING_GAP_NANOS ? gapNanos : 0;
      previousNanos += gapNanos;
    }
  }
}
