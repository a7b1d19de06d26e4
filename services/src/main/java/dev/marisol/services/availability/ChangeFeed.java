package dev.marisol.services.availability;

import dev.marisol.controls.NanoClock;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.protocol.StoreMessage.PollChanges;
import dev.marisol.services.protocol.StoreMessage.Sale;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's position in one shard's sales: its version, its freshness and the recent sales. */
final class ChangeFeed {
  /** Keeps rows up to date with the feeds. */
  interface Listener {
    /** Receives each sale once the feed's version includes it. */
    void onSale(Sale sale);

    /**
     * Runs after each batch of sales, and at least once per {@link #MAX_REPLAYED_SALES} of them, so
     * that rows that were ahead of the feed are verified while their sales are retained.
     */
    default void onAdvanced(int shard) {}
  }

  /** Bounds the scan that brings one entry up to date. */
  static final int MAX_REPLAYED_SALES = 4096;

  private static final int BUCKET_COUNT = 256;

  private final int retainedSaleCount;
  private final NanoClock clock;
  private final int shard;
  private final Listener listener;

  // Rings that grow to retainedSaleCount, indexed by the version less epochVersion.
  private final IntArrayList recentKeys = new IntArrayList();
  private final IntArrayList recentSeats = new IntArrayList();

  /** The sales hash before each sale, so that verifying a row needs no scan. */
  private final LongArrayList precedingHashes = new LongArrayList();

  /**
   * The sales whose keys share a bucket are linked, so that a replay visits only those. This is how
   * many versions before each sale its predecessor is, capped at {@link #MAX_REPLAYED_SALES}.
   */
  private final IntArrayList linkDistances = new IntArrayList();

  /** By bucket of keys, the version after its latest sale of this epoch, or 0. */
  private final long[] bucketVersions = new long[BUCKET_COUNT];

  private long version = PollChanges.LATEST;
  private long salesHash;
  private long advancedAtNanos;
  private long epochVersion;
  private long currentAtNanos;
  private int epoch;

  ChangeFeed(int shard, int retainedSaleCount, NanoClock clock, Listener listener) {
    this.clock = clock;
    this.retainedSaleCount = retainedSaleCount;
    this.shard = shard;
    this.listener = listener;
  }

  long getVersion() {
    return version;
  }

  long getSalesHash() {
    return salesHash;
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
   * Replies may overlap, come late, or come from different nodes. The most recent proof decides
   * between two histories of a restored shard.
   */
  void applyChanges(Changes changes, long provenAtNanos) {
    if (isSuperseded(changes, provenAtNanos)) {
      return;
    }
    currentAtNanos = provenAtNanos;
    if (changes.getEndVersion() != version || changes.endHash() != salesHash) {
      advancedAtNanos = clock.nanoTime();
    }
    if (version < changes.fromVersion()
        || version > changes.getEndVersion()
        || changes.computeHash(version) != salesHash) {
      epoch++;
      version = changes.fromVersion();
      salesHash = changes.computeHash(version);
      epochVersion = version;
      Arrays.fill(bucketVersions, 0);
    }
    List<Sale> sales = changes.sales();
    for (long index = version - changes.fromVersion(); index < sales.size(); index++) {
      Sale sale = sales.get((int) index);
      appendSale(sale);
      listener.onSale(sale);
      if (version % MAX_REPLAYED_SALES == 0) {
        listener.onAdvanced(shard);
      }
    }
    listener.onAdvanced(shard);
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
      sales.add(getSale(next));
    }
    return new Changes(firstVersion, sales, salesHash);
  }

  /**
   * Returns whether {@code row} has exactly the sales up to the feed's version. A row from before a
   * gap or from a fill is first brought up to date, if the sales since its version are retained and
   * lead from its hash to the feed's.
   */
  boolean tryTrack(CacheRow row) {
    if (isTracking(row)) {
      return true;
    }
    if (isBehind(row)
        || !hasSalesSince(row.getVersion(), MAX_REPLAYED_SALES)
        || getPastHash(row.getVersion()) != row.getSalesHash()) {
      return false;
    }
    long startVersion = row.getVersion();
    for (long end = bucketVersions[getBucket(row.getKey())]; end > startVersion; ) {
      int slot = getSlot(end - 1);
      if (recentKeys.getInt(slot) == row.getKey()) {
        row.markSold(recentSeats.getInt(slot), this);
      }
      end -= linkDistances.getInt(slot);
    }
    row.setFeedEpoch(epoch);
    return true;
  }

  boolean isTracking(CacheRow row) {
    return row.getFeedEpoch() == epoch;
  }

  /** Returns whether the feed has a version, and that of {@code row} is later. */
  boolean isBehind(CacheRow row) {
    return version != PollChanges.LATEST && row.getVersion() > version;
  }

  /** An earlier version shows a restore only if it was read after the feed had passed it. */
  private boolean isSuperseded(Changes changes, long provenAtNanos) {
    return version != PollChanges.LATEST
        && (provenAtNanos < currentAtNanos
            || (changes.getEndVersion() < version && provenAtNanos <= advancedAtNanos));
  }

  private void appendSale(Sale sale) {
    int slot = getSlot(version++);
    if (slot == recentKeys.size()) {
      recentKeys.add(0);
      recentSeats.add(0);
      precedingHashes.add(0);
      linkDistances.add(0);
    }
    int bucket = getBucket(sale.key());
    recentKeys.set(slot, sale.key());
    recentSeats.set(slot, sale.seat());
    precedingHashes.set(slot, salesHash);
    linkDistances.set(slot, (int) Math.min(MAX_REPLAYED_SALES, version - bucketVersions[bucket]));
    bucketVersions[bucket] = version;
    salesHash += sale.getHash();
  }

  private static int getBucket(int key) {
    return HashCommon.mix(key) & (BUCKET_COUNT - 1);
  }

  private long getPastHash(long pastVersion) {
    return pastVersion == version ? salesHash : precedingHashes.getLong(getSlot(pastVersion));
  }

  private Sale getSale(long saleVersion) {
    int slot = getSlot(saleVersion);
    return new Sale(recentKeys.getInt(slot), recentSeats.getInt(slot));
  }

  private boolean hasSalesSince(long fromVersion, int maxSaleCount) {
    return version != PollChanges.LATEST
        && fromVersion >= Math.max(epochVersion, version - maxSaleCount);
  }

  private int getSlot(long saleVersion) {
    return (int) ((saleVersion - epochVersion) % retainedSaleCount);
  }
}
