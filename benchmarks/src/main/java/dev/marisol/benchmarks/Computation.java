package dev.marisol.benchmarks;

import java.util.Arrays;

/** CPU-bound work of a fixed size, which takes longer when it shares a core. */
final class Computation {
  private static final int CALIBRATION_ITERATIONS = 2_000_000;
  private static final int CALIBRATION_RUNS = 100;

  /** Keeps the compiler from removing the loop. */
  private static volatile long state = 1;

  private Computation() {}

  static void runIterations(long iterationCount) {
    long value = state;
    for (long index = 0; index < iterationCount; index++) {
      value ^= value << 13;
      value ^= value >>> 7;
      value ^= value << 17;
    }
    state = value;
  }

  /** Returns the iteration count that takes {@code nanos} on an idle core. */
  static long calibrateIterations(long nanos) {
    long[] runNanos = new long[CALIBRATION_RUNS];
    for (int run = 0; run < CALIBRATION_RUNS; run++) {
      long startNanos = System.nanoTime();
      runIterations(CALIBRATION_ITERATIONS);
      runNanos[run] = System.nanoTime() - startNanos;
    }
    Arrays.sort(runNanos);
    return CALIBRATION_ITERATIONS * nanos / runNanos[CALIBRATION_RUNS / 2];
  }
}
