package dev.marisol.services.availability;

import dev.marisol.controls.cache.PopularityEstimator;
import java.util.List;

/**
 * What one node's caches hold in the steady state, before any seat is sold.
 *
 * @param keys the cached keys, in the order in which to store them
 * @param remainingTtlNanos parallel to {@code keys}; negative for an expired entry
 * @param readCounts parallel to {@code countedKeys}; the counts of a {@link PopularityEstimator}
 */
public record WarmState(
    List<Integer> keys,
    List<Long> remainingTtlNanos,
    List<Integer> countedKeys,
    List<Integer> readCounts) {
  public static final WarmState EMPTY = new WarmState(List.of(), List.of(), List.of(), List.of());

  /** Replaces the counts of {@code popularity}, if this state has any. */
  public void restoreCounts(PopularityEstimator popularity) {
    if (!countedKeys.isEmpty()) {
      popularity.clear();
    }
    for (int index = 0; index < countedKeys.size(); index++) {
      popularity.restoreCount(countedKeys.get(index), readCounts.get(index));
    }
  }
}
