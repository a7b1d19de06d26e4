package dev.marisol.controls.admission;

import java.util.List;

/** The sums over a set of requests. One that still runs counts with its age. Not thread-safe. */
final class Totals {
  double activeNanos;
  double ignoredPauseNanos;
  double squareSum;
  int count;
  int successCount;

  static Totals sumSamples(List<Sample> samples) {
    Totals totals = new Totals();
    samples.forEach(totals::addSample);
    return totals;
  }

  void addSample(Sample sample) {
    activeNanos += sample.activeNanos;
    ignoredPauseNanos += sample.ignoredPauseNanos;
    squareSum += (double) sample.activeNanos * sample.activeNanos;
    count++;
    successCount += sample.isUseful() ? 1 : 0;
  }

  double getMeanNanos() {
    return activeNanos / Math.max(1, count);
  }

  /** Returns the active time per success. Without failures that is the mean latency. */
  double getCostNanos() {
    return activeNanos / Math.max(1, successCount);
  }

  /**
   * Returns the mean in which each latency is its own weight. If most requests are cache hits, that
   * is the latency of the misses.
   */
  double getTypicalNanos() {
    return squareSum / Math.max(1, activeNanos);
  }

  void clear() {
    activeNanos = 0;
    ignoredPauseNanos = 0;
    squareSum = 0;
    count = 0;
    successCount = 0;
  }
}
