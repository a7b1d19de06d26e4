package dev.marisol.services.gateway;

import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.protocol.RiderRequest.ReadAvailability;
import dev.marisol.services.settings.Tier;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * A gateway's counts of reads. Booking nodes hardly see the keys of the edge caches, and would load
 * them last once those caches are emptied. So a forwarded read of a popular key carries that key's
 * {@linkplain ReadAvailability#edgeShare share}. Confined to the event loop.
 */
final class EdgePopularity {
  /** A lower count, as after a restart, has a relative standard error of over a quarter. */
  private static final int MIN_REPORTED_COUNT = 16;

  /**
   * The cached keys that are too rare to be reported have at most this share of all reads. Counts
   * that low may come from collisions in the sketch.
   */
  private static final double MAX_UNREPORTED_SHARE = 1.0 / 32;

  private final PopularityEstimator estimator;
  private final int sampleSize;
  private final double minReportedShare;

  // Both are halved together with the estimator's counts.
  private long readCount;
  private long forwardedCount;

  EdgePopularity(CacheLayout layout) {
    int trackedKeyCount = layout.countTrackedKeys(Tier.GATEWAY);
    estimator = new PopularityEstimator(trackedKeyCount);
    sampleSize = PopularityEstimator.getSampleSize(trackedKeyCount);
    minReportedShare = MAX_UNREPORTED_SHARE / layout.countEdgeEntries();
  }

  PopularityEstimator getEstimator() {
    return estimator;
  }

  void recordRead(int key) {
    estimator.recordRequest(key);
    if (++readCount >= sampleSize) {
      readCount /= 2;
      forwardedCount /= 2;
    }
  }

  /** Counts a forwarded read of {@code key}, and returns its share, or 0 unless it is popular. */
  float recordForwardedRead(int key) {
    forwardedCount++;
    int count = estimator.getCount(key);
    return count < MIN_REPORTED_COUNT || count < minReportedShare * (double) readCount
        ? 0
        : (float) count / (float) forwardedCount;
  }

  /** Replaces the counts, if {@code state} has any. Reads of its entries were not forwarded. */
  void restoreCounts(WarmState state) {
    if (state.countedKeys().isEmpty()) {
      return;
    }
    state.restoreCounts(estimator);
    IntSet cachedKeys = new IntOpenHashSet(state.keys());
    readCount = 0;
    forwardedCount = 0;
    for (int index = 0; index < state.countedKeys().size(); index++) {
      int count = state.readCounts().getInt(index);
      readCount += count;
      forwardedCount += cachedKeys.contains(state.countedKeys().getInt(index)) ? 0 : count;
    }
  }
}
