package dev.marisol.testbed.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The node that came closest to its CPU in a simulation.
 *
 * @param utilization the highest share of its cores that it used in one {@link #WINDOW_NANOS}
 */
record CpuPeak(int nodeIndex, double utilization) {
  static final CpuPeak NONE = new CpuPeak(0, 0);

  /** The default timeout of a booking node's calls. A shorter backlog causes few retries. */
  static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);
}
