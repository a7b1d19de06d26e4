package dev.marisol.services.availability;

import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The size of one booking node's near cache: a quarter of the entries that the cache nodes have
 * reported for its hash range, less its part of the gateways' entries. It does not shrink when a
 * cache node loses its entries, since that is when the near cache is needed.
 */
public final class NearCacheQuota {
  private final Topology topology;
  private final int bookingIndex;
  private final double gatewayEntryCount;
  private final int[] entryCounts;
  private final BitSet requestedCounts = new BitSet();
  private double rangeEntryCount;
  private int minEntryCount;

  public NearCacheQuota(CacheLayout layout, int nodeIndex) {
    topology = layout.settings().topology();
    bookingIndex = topology.getTierIndex(nodeIndex);
    gatewayEntryCount =
        (double) layout.countGatewayEntries() * topology.gateways() / topology.bookingNodes();
    entryCounts = new int[topology.cacheNodes()];
  }

  /** Returns whether to ask a cache node for its count, which must then be recorded, or else 0. */
  public boolean tryRequestEntryCount(int cacheIndex) {
    if (minEntryCount > 0 || entryCounts[cacheIndex] > 0 || requestedCounts.get(cacheIndex)) {
      return false;
    }
    requestedCounts.set(cacheIndex);
    return true;
  }

  public void recordEntryCount(int cacheIndex, int entryCount) {
    requestedCounts.clear(cacheIndex);
    if (entryCount > entryCounts[cacheIndex]) {
      rangeEntryCount +=
          Placement.getSharedRange(cacheIndex, bookingIndex, topology)
              * (entryCount - entryCounts[cacheIndex]);
      entryCounts[cacheIndex] = entryCount;
    }
  }

  public int getMaxEntries() {
    return Math.max(
        minEntryCount, (int) (CacheLayout.NEAR_SHARE * rangeEntryCount - gatewayEntryCount));
  }

  /** Forgets the reports, and allows {@code entryCount} until new ones allow more. */
  public void reset(int entryCount) {
    Arrays.fill(entryCounts, 0);
    rangeEntryCount = 0;
    minEntryCount = entryCount;
  }
}
