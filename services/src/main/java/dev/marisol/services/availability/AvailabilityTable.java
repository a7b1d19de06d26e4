package dev.marisol.services.availability;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheCallback;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CallbackCacheStore;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import dev.marisol.services.protocol.StoreMessage.Sale;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded table of seat maps, kept fresh by the shards' change feeds. A row's age runs from its
 * store read or from the latest poll that proves it current, whichever is later, on this process's
 * monotonic clock.
 */
public final class AvailabilityTable implements CallbackCacheStore<Integer, SeatSnapshot> {
  /** The rest of the staleness bound is left for the way back to the rider. */
  private static final double SERVABLE_SHARE = 0.95;

  private static final int NO_ROW = -1;

  private final ChainSettings settings;
  private final NanoClock clock;
  private final ChangeFeeds feeds;
  private final EvictionPolicy eviction;
  private final long maxAgeNanos;
  private final SeatMap emptySeats;
  private final CacheRowPool rows;
  private final Int2IntOpenHashMap rowIndexes = new Int2IntOpenHashMap();

  /** By shard, the indexes of the rows whose version its feed has not reached. */
  private final List<IntSet> pendingRows;

  private long resetNanos;

  public AvailabilityTable(
      ChainSettings settings, NanoClock clock, ChangeFeeds feeds, EvictionPolicy eviction) {
    this.settings = settings;
    this.clock = clock;
    this.feeds = feeds;
    this.eviction = eviction;
    this.maxAgeNanos = (long) (SERVABLE_SHARE * settings.cache().maxStalenessNanos());
    this.emptySeats = SeatMap.createEmpty(settings.inventory().seats());
    this.rows = new CacheRowPool(emptySeats.getBytes().length);
    this.pendingRows =
        Stream.<IntSet>generate(IntLinkedOpenHashSet::new)
            .limit(settings.topology().storeShards())
            .toList();
    rowIndexes.defaultReturnValue(NO_ROW);
    feeds.addListener(new FeedListener());
  }

  /** Returns the value of {@code key}, expired or not, if it is fresh enough to be served. */
  public @Nullable SeatSnapshot findValue(int key) {
    eviction.recordRead(key);
    return peekValue(key);
  }

  /** As {@link #findValue}, but does not count as a read. */
  public @Nullable SeatSnapshot peekValue(int key) {
    int index = rowIndexes.get(key);
    if (index == NO_ROW) {
      return null;
    }
    CacheRow row = rows.getRow(index);
    ChangeFeed feed = feeds.getFeed(row.getShard());
    boolean isTracked = feed.isTracking(row) || tryTrack(index);
    long currentAtNanos = getCurrentAtNanos(row, isTracked);
    if (!isServable(currentAtNanos)) {
      return null;
    }
    return new SeatSnapshot(
        row.copySeats(emptySeats),
        isTracked ? feed.getVersion() : row.getVersion(),
        isTracked ? feed.getSalesHash() : row.getSalesHash(),
        currentAtNanos,
        row.getExpiryNanos());
  }

  /** Stores {@code value}, unless a more recent one exists. */
  public void putValue(int key, SeatSnapshot value) {
    if (value.sold().getBytes().length != emptySeats.getBytes().length) {
      throw new IllegalArgumentException(
          "the seat map of key %d has %d bytes, expected %d"
              .formatted(key, value.sold().getBytes().length, emptySeats.getBytes().length));
    }
    int existingIndex = rowIndexes.get(key);
    if (existingIndex == NO_ROW) {
      addRow(key, value);
      return;
    }
    int index = createRow(key, value);
    rows.releaseRow(shouldReplace(existingIndex, index) ? rowIndexes.put(key, index) : index);
  }

  /**
   * Moves the expiry of the row of {@code key}, if there is one, to at least {@code expiryNanos}.
   */
  public void postponeExpiry(int key, long expiryNanos) {
    int index = rowIndexes.get(key);
    if (index != NO_ROW && expiryNanos - rows.getRow(index).getExpiryNanos() > 0) {
      rows.getRow(index).setExpiryNanos(expiryNanos);
    }
  }

  /** Returns whether a value of {@code key} that is stored now would be kept fresh. */
  public boolean isFeedCurrent(int key) {
    return !settings.cache().changeFeed() || getFeed(key).isCurrent(clock.nanoTime(), maxAgeNanos);
  }

  @Override
  public void lookUp(
      Integer key, RequestContext context, CacheCallback<CacheLookup<SeatSnapshot>> callback) {
    SeatSnapshot value = findValue(key);
    callback.onValue(CacheLookup.of(value == null ? null : value.toEntry(clock)));
  }

  @Override
  public void put(Integer key, CacheEntry<SeatSnapshot> entry) {
    putValue(key, SeatSnapshot.of(entry));
  }

  /** Does nothing: no key is deleted, and the change feed updates the entries. */
  @Override
  public void invalidate(Integer key) {}

  @Override
  public boolean followsChanges() {
    return true;
  }

  /** Replaces all rows by those of {@code state}. The caller must know that no seat is sold. */
  public void reset(WarmState state) {
    rows.releaseAll();
    rowIndexes.clear();
    pendingRows.forEach(IntSet::clear);
    eviction.clear();
    long nowNanos = clock.nanoTime();
    resetNanos = nowNanos;
    long lifetimeNanos =
        Math.min(settings.cache().ttlNanos(), settings.cache().maxStalenessNanos());
    for (int index = 0; index < state.keys().size(); index++) {
      int key = state.keys().getInt(index);
      long ttlNanos = state.remainingTtlNanos().getLong(index);
      long ageNanos = settings.cache().changeFeed() ? 0 : Math.max(0, lifetimeNanos - ttlNanos);
      putValue(
          key,
          new SeatSnapshot(
              emptySeats,
              Math.max(0, getFeed(key).getVersion()),
              getFeed(key).getSalesHash(),
              nowNanos - ageNanos,
              nowNanos + ttlNanos));
    }
  }

  /**
   * Makes each row have, {@code leadNanos} from now, the TTL that it had at {@link #reset}. No
   * request may have arrived since. Preloading a large chain takes seconds, in which a tenth of its
   * entries would expire.
   */
  public void restoreLifetimes(long leadNanos) {
    long elapsedNanos = clock.nanoTime() + leadNanos - resetNanos;
    resetNanos += elapsedNanos;
    rowIndexes
        .values()
        .forEach(
            (int index) -> {
              CacheRow row = rows.getRow(index);
              row.setExpiryNanos(row.getExpiryNanos() + elapsedNanos);
            });
  }

  /** Ends the TTL of every row now. */
  public void expireRows() {
    long nowNanos = clock.nanoTime();
    rowIndexes.values().forEach((int index) -> rows.getRow(index).setExpiryNanos(nowNanos));
  }

  /** Removes the rows whose keys match {@code isRemoved}. */
  public void removeKeys(IntPredicate isRemoved) {
    eviction.removeKeys(isRemoved);
    for (int key : streamKeys().filter(isRemoved).toArray()) {
      rows.releaseRow(rowIndexes.remove(key));
    }
  }

  /** Returns the number of rows, expired ones included. */
  public int countRows() {
    return rowIndexes.size();
  }

  public IntStream streamKeys() {
    return rowIndexes.keySet().intStream();
  }

  private void addRow(int key, SeatSnapshot value) {
    int evictedKey = eviction.addKey(key);
    if (evictedKey == key) {
      return;
    }
    if (evictedKey != EvictionPolicy.NO_KEY) {
      rows.releaseRow(rowIndexes.remove(evictedKey));
    }
    int index = createRow(key, value);
    rowIndexes.put(key, index);
    // Replays now, while the sales since the row's version are few and still retained.
    tryTrack(index);
  }

  private int createRow(int key, SeatSnapshot value) {
    int index = rows.allocateRow();
    rows.getRow(index).assignValue(key, Placement.getShard(key, settings.topology()), value);
    return index;
  }

  /** A row that cannot be served may have a version from before a restore, which means nothing. */
  private boolean shouldReplace(int existingIndex, int index) {
    CacheRow existing = rows.getRow(existingIndex);
    CacheRow row = rows.getRow(index);
    long existingNanos = getCurrentAtNanos(existing, tryTrack(existingIndex));
    long rowNanos = getCurrentAtNanos(row, tryTrack(index));
    return row.getVersion() >= existing.getVersion()
        ? rowNanos >= existingNanos
            || (feeds.getFeed(row.getShard()).isBehind(row) && isServable(rowNanos))
        : rowNanos > existingNanos && !isServable(existingNanos);
  }

  private boolean isServable(long currentAtNanos) {
    return clock.nanoTime() - currentAtNanos <= maxAgeNanos;
  }

  private ChangeFeed getFeed(int key) {
    return feeds.getFeed(Placement.getShard(key, settings.topology()));
  }

  /** As {@link ChangeFeed#tryTrack}. A row that is ahead of its feed is tried again later. */
  private boolean tryTrack(int index) {
    CacheRow row = rows.getRow(index);
    ChangeFeed feed = feeds.getFeed(row.getShard());
    if (feed.tryTrack(row)) {
      return true;
    }
    if (feed.isBehind(row)) {
      pendingRows.get(row.getShard()).add(index);
    }
    return false;
  }

  private long getCurrentAtNanos(CacheRow row, boolean isTracked) {
    return isTracked
        ? Math.max(row.getReadAtNanos(), feeds.getFeed(row.getShard()).getCurrentAtNanos())
        : row.getReadAtNanos();
  }

  private final class FeedListener implements ChangeFeed.Listener {
    @Override
    public void onSale(Sale sale) {
      int index = rowIndexes.get(sale.key());
      if (index != NO_ROW) {
        CacheRow row = rows.getRow(index);
        ChangeFeed feed = feeds.getFeed(row.getShard());
        if (feed.isTracking(row)) {
          row.markSold(sale.seat(), feed);
        }
      }
    }

    @Override
    public void onAdvanced(int shard) {
      ChangeFeed feed = feeds.getFeed(shard);
      for (IntIterator indexes = pendingRows.get(shard).iterator(); indexes.hasNext(); ) {
        CacheRow row = rows.getRow(indexes.nextInt());
        // A row may have been reused for a key of another shard, whose own set then has it.
        if (row.getShard() != shard) {
          indexes.remove();
        } else if (!feed.isBehind(row)) {
          indexes.remove();
          feed.tryTrack(row);
        }
      }
    }
  }
}
