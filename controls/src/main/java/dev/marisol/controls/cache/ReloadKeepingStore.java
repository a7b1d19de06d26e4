package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.KeyValueCacheStore.StoredEntry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries that this process loads when clock skew keeps it from trusting those of others:
 * just after an invalidation or another value, or under a staleness bound that is near the skew.
 * Without a copy, processes would overwrite each other at every read. Thread-safe if {@code main}
 * is. See journal/clock-skew-undoes-invalidation.md.
 */
final class ReloadKeepingStore<K, V> implements CacheStore<K, V> {
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** Half of a bound can go to a request's margin, and a quarter is left for the load. */
  private static final int MIN_BOUND_PER_SKEW = 4;

  /** An own load, and the {@link StoredEntry#textHash} of an entry that it supersedes, or 0. */
  private record Reload<V>(CacheEntry<V> entry, long valueHash, long supersededTextHash) {
    /** Returns whether {@code stored} is known to hold no later change. */
    boolean supersedes(StoredEntry<V> stored) {
      return stored.textHash() == supersededTextHash
          || stored.valueHash() == valueHash
          || entry.currentAtNanos() - stored.entry().getLatestNanos() >= 0;
    }
  }

  private final KeyValueCacheStore<K, V> main;
  private final StalenessBound<K> bound;
  private final ValueOrder<K> order;
  private final Map<K, Reload<V>> reloads = new LinkedHashMap<>();

  /**
   * The text hashes of the server's entries that need a load only since their order is unknown.
   * That load is not written, or the other processes would have to load in turn.
   */
  private final Map<K, Long> unorderedTextHashes = new LinkedHashMap<>();

  ReloadKeepingStore(KeyValueCacheStore<K, V> main, StalenessBound<K> bound, int maxKeyCount) {
    this.main = main;
    this.bound = bound;
    this.order = new ValueOrder<>(bound, maxKeyCount);
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return main.readEntry(key).thenApply(stored -> CacheLookup.of(findEntry(key, stored, context)));
  }

  private synchronized @Nullable CacheEntry<V> findEntry(
      K key, @Nullable StoredEntry<V> stored, RequestContext context) {
    Long unorderedTextHash = unorderedTextHashes.remove(key);
    if (stored == null) {
      reloads.remove(key);
      return null;
    }
    CacheEntry<V> accepted = order.tryAccept(key, stored.entry(), stored.valueHash(), context);
    if (accepted != null) {
      return accepted;
    }
    Reload<V> reload = reloads.get(key);
    if (reload != null && reload.supersedes(stored)) {
      if (unorderedTextHash != null && isHit(key, reload.entry(), context)) {
        // Without coalescing, more loads may be in progress.
        unorderedTextHashes.put(key, stored.textHash());
      }
      return reload.entry();
    }
    if (bound.maxNanos() <= main.maxClockSkewNanos
        || isHit(key, stored.entry(), context)
        || (reload != null && isHit(key, reload.entry(), context))) {
      setBounded(unorderedTextHashes, key, stored.textHash());
    }
    return null;
  }

  private boolean isHit(K key, CacheEntry<V> entry, RequestContext context) {
    return bound.findHit(key, CacheLookup.of(entry), context) != null;
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    String valueText = main.encodeValue(entry.value());
    if (recordLoad(key, entry, KeyValueCacheStore.hashText(valueText))) {
      main.writeEntry(key, entry, valueText);
    }
  }

  /** Returns whether the server should get {@code entry}. */
  private synchronized boolean recordLoad(K key, CacheEntry<V> entry, long valueHash) {
    order.recordValue(key, entry, valueHash);
    Long unorderedTextHash = unorderedTextHashes.get(key);
    long skewNanos = main.maxClockSkewNanos;
    if (unorderedTextHash != null) {
      setBounded(reloads, key, new Reload<>(entry, valueHash, unorderedTextHash));
    } else if (bound.maxNanos() < MIN_BOUND_PER_SKEW * skewNanos
        || bound.floors().wasInvalidatedAfter(key, entry.currentAtNanos() - skewNanos)) {
      setBounded(reloads, key, new Reload<>(entry, valueHash, 0));
    } else {
      reloads.remove(key);
    }
    return unorderedTextHash == null;
  }

  @Override
  public void invalidate(K key) {
    synchronized (this) {
      reloads.remove(key);
      unorderedTextHashes.remove(key);
    }
    main.invalidate(key);
  }

  private static <K, T> void setBounded(Map<K, T> map, K key, T value) {
    map.remove(key);
    map.put(key, value);
    if (map.size() > MAX_ENTRY_COUNT) {
      map.remove(map.keySet().iterator().next());
    }
  }
}
