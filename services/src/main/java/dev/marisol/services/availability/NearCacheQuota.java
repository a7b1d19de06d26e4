package dev.marisol.services.availability;

import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The size of one booking node's near cache: a quarter of the entries that the cache nodes have
 * reported for its hash range. It does not shrink when a cache node loses its entries, since that
 * is when the near cache is needed.
 */
public final class NearCacheQuota {

  private final int bookingIndex;
  private final int[] entryCounts;
  private final BitSet requestedCounts = new BitSet();
  private final double maxEntriesPerCacheNode;

  /** By cache node, the share of its keys that are in this node's hash range. */
  private double[] sharedRanges;

  private double hashShare;
  private double rangeEntryCount;
  private int minEntryCount;

  public NearCacheQuota(CacheLayout layout, int nodeIndex) {
    Topology topology = layout.settings().topology();
    bookingIndex = topology.getTierIndex(nodeIndex);
    entryCounts = new int[topology.countSlots(Tier.CACHE)];
    maxEntriesPerCacheNode = layout.settings().cache().maxEntries();
    KeyRouter router = KeyRouter.createInitial(topology);
    sharedRanges = router.computeSharedRanges(bookingIndex);
    hashShare = findHashShare(router);
  }

  /**
   * Scales the size with this node's new hash range. The reports are forgotten, since they were of
   * other ranges.
   */
  public void setMembership(KeyRouter router) {
    double tierEntryCount = hashShare == 0 ? 0 : getMaxEntries() / hashShare;
    double maxTierEntryCount =
        CacheLayout.NEAR_SHARE
            * maxEntriesPerCacheNode
            * router.listServingNodes(Tier.CACHE).size();
    sharedRanges = router.computeSharedRanges(bookingIndex);
    hashShare = findHashShare(router);
    reset((int) (hashShare * Math.min(tierEntryCount, maxTierEntryCount)));
  }

  /** Returns whether the cache node at {@code cacheIndex} has keys of this node's hash range. */
  public boolean sharesKeys(int cacheIndex) {
    return sharedRanges[cacheIndex] > 0;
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
      rangeEntryCount += sharedRanges[cacheIndex] * (entryCount - entryCounts[cacheIndex]);
      entryCounts[cacheIndex] = entryCount;
    }
  }

  /** Returns the share of all keys whose home is this node. */
  public double getHashShare() {
    return hashShare;
  }

  public int getMaxEntries() {
    return Math.max(minEntryCount, (int) (CacheLayout.NEAR_SHARE * rangeEntryCount));
  }

  /** Forgets the reports, and allows {@code entryCount} until new ones allow more. */
  public void reset(int entryCount) {
    Arrays.fill(entryCounts, 0);
    rangeEntryCount = 0;
    minEntryCount = entryCount;
  }

  private double findHashShare(KeyRouter router) {
    return router.getMembership().bookingNodes().ranges().getShare(bookingIndex);
  }
}
