package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries that this process loads just after an invalidation, or under a staleness bound
 * that is near the clock skew. It cannot trust those of other processes then, so without a copy
 * they would overwrite each other at every read. Thread-safe if {@code main} is.
 */
final class ReloadKeepingStore<K, V> implements CacheStore<K, V> {
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** Half of a bound can go to a request's margin, and a quarter is left for the load. */
  private static final int MIN_BOUND_PER_SKEW = 4;

  private final KeyValueCacheStore<K, V> main;
  private final StalenessBound<K> bound;
  private final Map<K, CacheEntry<V>> reloads = new LinkedHashMap<>();

  ReloadKeepingStore(KeyValueCacheStore<K, V> main, StalenessBound<K> bound) {
    this.main = main;
    this.bound = bound;
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return main.get(key, context)
        .thenApply(
            lookup -> {
              boolean isUsable =
                  lookup.entry() == null || bound.findEntry(key, lookup, context) != null;
              return isUsable ? lookup : findReload(key);
            });
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    long skewNanos = main.maxClockSkewNanos;
    boolean isKept =
        bound.maxNanos() < MIN_BOUND_PER_SKEW * skewNanos
            || bound.floors().wasInvalidatedAfter(key, entry.currentAtNanos() - skewNanos);
    setReload(key, isKept ? entry : null);
    main.put(key, entry);
  }

  @Override
  public void invalidate(K key) {
    setReload(key, null);
    main.invalidate(key);
  }

  private synchronized CacheLookup<V> findReload(K key) {
    return CacheLookup.of(reloads.get(key));
  }

  private synchronized void setReload(K key, @Nullable CacheEntry<V> entry) {
    reloads.remove(key);
    if (entry != null) {
      reloads.put(key, entry);
    }
    if (reloads.size() > MAX_ENTRY_COUNT) {
      reloads.remove(reloads.keySet().iterator().next());
    }
  }
}
