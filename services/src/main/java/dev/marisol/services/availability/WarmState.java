package dev.marisol.services.availability;

import dev.marisol.controls.cache.PopularityEstimator;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * What one node's caches hold in the steady state, before any seat is sold.
 *
 * @param keys the cached keys, in the order in which to store them
 * @param remainingTtlNanos parallel to {@code keys}; negative for an expired entry
 * @param readCounts parallel to {@code countedKeys}; the counts of a {@link PopularityEstimator}
 */
public record WarmState(
    IntList keys, LongList remainingTtlNanos, IntList countedKeys, IntList readCounts) {
  public static final WarmState EMPTY =
      new WarmState(IntList.of(), LongList.of(), IntList.of(), IntList.of());

  /** Replaces the counts of {@code popularity}, if this state has any. */
  public void restoreCounts(PopularityEstimator popularity) {
    if (!countedKeys.isEmpty()) {
      popularity.clear();
    }
    for (int index = 0; index < countedKeys.size(); index++) {
      popularity.restoreCount(countedKeys.getInt(index), readCounts.getInt(index));
    }
  }
}
