package dev.marisol.controls.cache;

import dev.marisol.controls.Priority;

/**
 * Gives a load a priority by how its key's popularity compares with that of recent loads. So the
 * loads that compete spread over the whole range of ranks, whatever the counts are. Thread-safe; a
 * racing update may be lost. See journal/near-cache.md.
 */
final class LoadRanker {
  /** The request count of a key whose popularity is not measured. */
  static final int UNCOUNTED = 0;

  private static final int SMOOTHING_COUNT = 128;

  /** The least difference between two logarithms that is more than noise. */
  private static final double MIN_DEVIATION = 0.2;

  private int sampleCount;
  private double meanLogCount;
  private double meanDeviation;

  /** Returns the priority of a load for a read of {@code priority}. */
  Priority rankLoad(Priority priority, int requestCount) {
    if (requestCount == UNCOUNTED || priority.isCritical() || priority.isDemoted()) {
      return priority;
    }
    int weight = Math.min(sampleCount + 1, SMOOTHING_COUNT);
    double logCount = StrictMath.log(requestCount);
    sampleCount = weight;
    meanLogCount += (logCount - meanLogCount) / weight;
    double excess = logCount - meanLogCount;
    meanDeviation += (Math.abs(excess) - meanDeviation) / weight;
    double rank = 1 / (1 + StrictMath.exp(-excess / Math.max(MIN_DEVIATION, meanDeviation)));

    return Priority.ofRank(rank);
  }
}
