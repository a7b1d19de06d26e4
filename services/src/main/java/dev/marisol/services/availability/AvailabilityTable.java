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
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded table of seat maps, kept fresh by the shards' change feeds. A row's age runs from its
 * store read or from the latest poll that proves it current, whichever is later, on this process's
 * monotonic clock.
 */
public final class AvailabilityTable implements CallbackCacheStore<Integer, SeatSnapshot> {
  /** The rest of the staleness bound is left for the way back to the rider. */
  private static final double SERVABLE_SHARE = 0.95;

  private final ChainSettings settings;
  private final NanoClock clock;
  private final ChangeFeeds feeds;
  private final EvictionPolicy eviction;
  private final long maxAgeNanos;
  private final Int2ObjectOpenHashMap<CacheRow> rows = new Int2ObjectOpenHashMap<>();
  private final Deque<CacheRow> freeRows = new ArrayDeque<>();

  public AvailabilityTable(
      ChainSettings settings, NanoClock clock, ChangeFeeds feeds, EvictionPolicy eviction) {
    this.settings = settings;
    this.clock = clock;
    this.feeds = feeds;
    this.eviction = eviction;
    this.maxAgeNanos = (long) (SERVABLE_SHARE * settings.cache().maxStalenessNanos());
    feeds.addListener(this::applySale);
  }

  /** Returns the value of {@code key}, expired or not, if it is fresh enough to be served. */
  public @Nullable SeatSnapshot findValue(int key) {
    eviction.recordRead(key);
    return peekValue(key);
  }

  /** As {@link #findValue}, but does not count as a read. */
  public @Nullable SeatSnapshot peekValue(int key) {
    CacheRow row = rows.get(key);
    if (row == null) {
      return null;
    }
    long currentAtNanos = findCurrentAtNanos(row);
    if (!isServable(currentAtNanos)) {
      return null;
    }
    boolean isTracked = row.feed.isTracking(row);
    return new SeatSnapshot(
        row.copySeats(),
        isTracked ? row.feed.getVersion() : row.version,
        isTracked ? row.feed.getSalesHash() : row.salesHash,
        currentAtNanos,
        row.expiryNanos);
  }

  /** Stores {@code value}, unless a more recent one exists. */
  public void putValue(int key, SeatSnapshot value) {
    CacheRow row =
        freeRows.isEmpty()
            ? new CacheRow(key, value, getFeed(key))
            : freeRows.pop().assignValue(key, value, getFeed(key));
    CacheRow existing = rows.get(key);
    if (existing == null) {
      addRow(key, row);
    } else if (shouldReplace(existing, row)) {
      freeRows.push(rows.put(key, row));
    } else {
      freeRows.push(row);
    }
  }

  /**
   * Moves the expiry of the row of {@code key}, if there is one, to at least {@code expiryNanos}.
   */
  public void postponeExpiry(int key, long expiryNanos) {
    CacheRow row = rows.get(key);
    if (row != null && expiryNanos - row.expiryNanos > 0) {
      row.expiryNanos = expiryNanos;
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
    freeRows.addAll(rows.values());
    rows.clear();
    eviction.clear();
    long nowNanos = clock.nanoTime();
    SeatMap empty = SeatMap.createEmpty(settings.inventory().seats());
    long lifetimeNanos =
        Math.min(settings.cache().ttlNanos(), settings.cache().maxStalenessNanos());
    for (int index = 0; index < state.keys().size(); index++) {
      int key = state.keys().get(index);
      long ttlNanos = state.remainingTtlNanos().get(index);
      long ageNanos = settings.cache().changeFeed() ? 0 : Math.max(0, lifetimeNanos - ttlNanos);
      putValue(
          key,
          new SeatSnapshot(
              empty,
              Math.max(0, getFeed(key).getVersion()),
              getFeed(key).getSalesHash(),
              nowNanos - ageNanos,
              nowNanos + ttlNanos));
    }
  }

  /** Removes the rows whose keys match {@code isRemoved}. */
  public void removeKeys(IntPredicate isRemoved) {
    eviction.removeKeys(isRemoved);
    for (int key : streamKeys().filter(isRemoved).toArray()) {
      freeRows.push(rows.remove(key));
    }
  }

  /** Returns the number of rows, expired ones included. */
  public int countRows() {
    return rows.size();
  }

  public IntStream streamKeys() {
    return rows.keySet().intStream();
  }

  private void addRow(int key, CacheRow row) {
    int evictedKey = eviction.addKey(key);
    if (evictedKey == key) {
      freeRows.push(row);
    } else {
      if (evictedKey != EvictionPolicy.NO_KEY) {
        freeRows.push(rows.remove(evictedKey));
      }
      rows.put(key, row);
      // Replays now, while the sales since the row's version are few and still retained.
      row.feed.tryTrack(row);
    }
  }

  /** A row that cannot be served may have a version from before a restore, which means nothing. */
  private boolean shouldReplace(CacheRow existing, CacheRow row) {
    long existingNanos = findCurrentAtNanos(existing);
    long rowNanos = findCurrentAtNanos(row);
    return row.version >= existing.version
        ? rowNanos >= existingNanos || (row.feed.isBehind(row) && isServable(rowNanos))
        : rowNanos > existingNanos && !isServable(existingNanos);
  }

  private boolean isServable(long currentAtNanos) {
    return clock.nanoTime() - currentAtNanos <= maxAgeNanos;
  }

  private void applySale(Sale sale) {
    CacheRow row = rows.get(sale.key());
    if (row != null && row.feed.isTracking(row)) {
      row.markSold(sale.seat());
    }
  }

  private ChangeFeed getFeed(int key) {
    return feeds.getFeed(Placement.getShard(key, settings.topology()));
  }

  private static long findCurrentAtNanos(CacheRow row) {
    return row.feed.tryTrack(row)
        ? Math.max(row.readAtNanos, row.feed.getCurrentAtNanos())
        : row.readAtNanos;
  }
}
