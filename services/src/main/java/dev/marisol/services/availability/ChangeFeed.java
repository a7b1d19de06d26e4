package dev.marisol.services.availability;

import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.Sale;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's position in one shard's sales: its version, its freshness and the recent sales. */
final class ChangeFeed {
  /** Bounds the scan that brings one entry up to date. */
  static final int MAX_REPLAYED_SALES = 4096;

  private final int retainedSaleCount;
  private final Consumer<Sale> onSale;

  // Rings that grow to retainedSaleCount, indexed by the version less epochVersion.
  private final IntArrayList recentKeys = new IntArrayList();
  private final IntArrayList recentSeats = new IntArrayList();

  private long version = PollChanges.LATEST;
  private long epochVersion;
  private long currentAtNanos;
  private int epoch;

  ChangeFeed(int retainedSaleCount, Consumer<Sale> onSale) {
    this.retainedSaleCount = retainedSaleCount;
    this.onSale = onSale;
  }

  long getVersion() {
    return version;
  }

  /** Returns a time such that all earlier sales have been applied. */
  long getCurrentAtNanos() {
    return currentAtNanos;
  }

  /** Returns whether all sales older than {@code maxAgeNanos} are known to have been applied. */
  boolean isCurrent(long nowNanos, long maxAgeNanos) {
    return version != PollChanges.LATEST && nowNanos - currentAtNanos <= maxAgeNanos;
  }

  /**
   * Advances by {@code changes}, which end after every sale made before {@code provenAtNanos}.
   * Replies may overlap, come late, or come from different nodes.
   */
  void applyChanges(Changes changes, long provenAtNanos) {
    if (version == PollChanges.LATEST || provenAtNanos > currentAtNanos) {
      currentAtNanos = provenAtNanos;
    }
    if (changes.fromVersion() > version) {
      epoch++;
      version = changes.fromVersion();
      epochVersion = version;
    }
    List<Sale> sales = changes.sales();
    for (long index = version - changes.fromVersion(); index < sales.size(); index++) {
      Sale sale = sales.get((int) index);
      int slot = getSlot(version++);
      if (slot == recentKeys.size()) {
        recentKeys.add(sale.key());
        recentSeats.add(sale.seat());
      } else {
        recentKeys.set(slot, sale.key());
        recentSeats.set(slot, sale.seat());
      }
      onSale.accept(sale);
    }
  }

  /** Returns the sales after {@code fromVersion}, or null unless all of them are retained. */
  @Nullable Changes findChanges(long fromVersion) {
    // A new subscriber gets the recent sales too, for the entries that it is filling meanwhile.
    long firstVersion =
        fromVersion == PollChanges.LATEST
            ? Math.max(epochVersion, version - MAX_REPLAYED_SALES / 16)
            : Math.min(fromVersion, version);
    if (!hasSalesSince(firstVersion, retainedSaleCount)) {
      return null;
    }
    List<Sale> sales = new ArrayList<>((int) (version - firstVersion));
    for (long next = firstVersion; next < version; next++) {
      sales.add(new Sale(recentKeys.getInt(getSlot(next)), recentSeats.getInt(getSlot(next))));
    }
    return new Changes(firstVersion, sales);
  }

  /**
   * Returns whether {@code row} has every sale up to the feed's version. A row from before a gap or
   * from a fill is first brought up to date, if the sales since its version are retained.
   */
  boolean tryTrack(int key, CacheRow row) {
    if (row.feedEpoch == epoch) {
      return true;
    }
    if (!hasSalesSince(row.version, MAX_REPLAYED_SALES)) {
      return false;
    }
    for (long next = row.version; next < version; next++) {
      if (recentKeys.getInt(getSlot(next)) == key) {
        row.markSold(recentSeats.getInt(getSlot(next)));
      }
    }
    row.feedEpoch = epoch;
    return true;
  }

  private boolean hasSalesSince(long fromVersion, int maxSaleCount) {
    return version != PollChanges.LATEST
        && fromVersion >= Math.max(epochVersion, version - maxSaleCount);
  }

  private int getSlot(long saleVersion) {
    return (int) ((saleVersion - epochVersion) % retainedSaleCount);
  }
}
