package dev.marisol.services.availability;

import dev.marisol.services.protocol.StoreMessage.Sale;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Availability;
import dev.marisol.services.protocol.CacheMessage.Fill;
import dev.marisol.services.protocol.CacheMessage.FillToken;
import dev.marisol.services.protocol.CacheMessage.Miss;
import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.StoreMessage.Changes;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;

/**
 * A bounded LRU table of seat maps, kept fresh by the shards' change feeds. An entry's age runs
 * from its fill token or from the latest poll that proves it current, whichever is later, on this
 * process's monotonic clock.
 */
public final class AvailabilityCache {
  /** The rest of the staleness bound is left for the way back to the rider. */
  private static final double SERVABLE_SHARE = 0.95;

  private final ChainSettings settings;
  private final EventLoop loop;
  private final Metrics metrics;
  private final int maxEntries;
  private final long maxAgeNanos;
  private final long incarnation;
  private final ChangeFeeds feeds;
  private final Int2ObjectLinkedOpenHashMap<CacheRow> entries =
      new Int2ObjectLinkedOpenHashMap<>();

  public AvailabilityCache(
      ChainSettings settings, Environment environment, ChangeFeeds feeds, Metrics metrics, int maxEntries) {
    this.settings = settings;
    this.loop = environment.loop();
    this.metrics = metrics;
    this.maxEntries = maxEntries;
    this.maxAgeNanos = (long) (SERVABLE_SHARE * settings.cache().maxStalenessNanos());
    this.incarnation = environment.random().nextLong() ^ loop.nanoTime();
    this.feeds = feeds; feeds.addListener(this::applySale);
    metrics.bind(Metric.CACHE_ENTRIES, entries::size);
  }

  /** Returns {@link Availability} on a hit, and {@link Miss} otherwise. */
  public Message get(int key) {
    long nowNanos = loop.nanoTime();
    // Relinking costs three cache misses, and the order matters only to a table that may fill up.
    CacheRow entry =
        entries.size() > maxEntries / 2 ? entries.getAndMoveToLast(key) : entries.get(key);
    Availability fresh = null;
    if (entry != null) {
      long ageNanos = nowNanos - findCurrentAtNanos(key, entry);
      if (ageNanos <= maxAgeNanos) {
        long version =
            entry.feed.tryTrack(key, entry)
                ? Math.max(entry.version, entry.feed.getVersion())
                : entry.version;
        fresh = new Availability(entry.sold, ageNanos, version);
        if (nowNanos < entry.expiryNanos) {
          metrics.increment(Metric.CACHE_HITS);
          return fresh;
        }
      }
    }
    metrics.increment(Metric.CACHE_MISSES);
    boolean isFeedCurrent =
        !settings.cache().changeFeed() || getFeed(key).isCurrent(nowNanos, maxAgeNanos);
    return new Miss(new FillToken(incarnation, nowNanos), fresh, isFeedCurrent);
  }

  /** Returns the TTL that the entry of {@code key} has left, or 0 without an entry. */
  public long getRemainingTtlNanos(int key) {
    CacheRow entry = entries.get(key);
    return entry == null ? 0 : entry.expiryNanos - loop.nanoTime();
  }

  /** Stores {@code fill}, unless its token is another process's or a more recent entry exists. */
  public void fill(Fill fill) {
    if (fill.token().incarnation() != incarnation) {
      return;
    }
    int key = fill.key();
    long readAtNanos = fill.token().issuedAtNanos();
    CacheRow entry =
        new CacheRow(
            fill.sold(), fill.version(), readAtNanos, readAtNanos + fill.ttlNanos(), getFeed(key));
    CacheRow existing = entries.get(key);
    if (existing == null
        || (entry.version >= existing.version
            && findCurrentAtNanos(key, entry) >= findCurrentAtNanos(key, existing))) {
      metrics.increment(Metric.CACHE_FILLS);
      putEntry(key, entry);
    }
  }

  /** Stores {@code keys} as having no seat sold, which the caller must know to be true. */
  public void preload(int[] keys, long[] remainingTtlNanos) {
    SeatMap empty = SeatMap.createEmpty(settings.inventory().seats());
    long nowNanos = loop.nanoTime();
    long lifetimeNanos =
        settings.cache().changeFeed()
            ? 0
            : Math.min(settings.cache().ttlNanos(), settings.cache().maxStalenessNanos());
    for (int index = 0; index < keys.length; index++) {
      ChangeFeed feed = getFeed(keys[index]);
      long expiryNanos = nowNanos + remainingTtlNanos[index];
      putEntry(
          keys[index],
          new CacheRow(
              empty,
              Math.max(0, feed.getVersion()),
              Math.min(nowNanos, expiryNanos - lifetimeNanos),
              expiryNanos,
              feed));
    }
  }

  public void clear() {
    entries.clear();
  }

  private void applySale(Sale sale) { CacheRow entry = entries.get(sale.key());
if (entry != null) { entry.sold = entry.sold.withSold(sale.seat()); } }

private void putEntry(int key, CacheRow entry) {
    // Replays now, while the sales since the entry's version are few and still retained.
    entry.feed.tryTrack(key, entry);
    CacheRow existing = entries.getAndMoveToLast(key);
    if (existing != null) {
      existing.copyFrom(entry);
      return;
    }
    entries.put(key, entry);
    if (entries.size() > maxEntries) {
      entries.removeFirst();
    }
  }

  private ChangeFeed getFeed(int key) {
    return feeds.getFeed(Placement.getShard(key, settings.topology()));
  }

  private static long findCurrentAtNanos(int key, CacheRow entry) {
    return entry.feed.tryTrack(key, entry)
        ? Math.max(entry.readAtNanos, entry.feed.getCurrentAtNanos())
        : entry.readAtNanos;
  }
}
