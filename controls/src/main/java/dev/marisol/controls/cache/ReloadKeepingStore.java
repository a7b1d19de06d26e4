package dev.marisol.controls.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.RequestContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries that this process loads just after an invalidation. It cannot trust those of
 * other processes from that time, so without a copy they would overwrite each other at every read.
 * Thread-safe if {@code main} is.
 */
final class ReloadKeepingStore<K, V> implements CacheStore<K, V> {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final CacheStore<K, V> main;
  private final FreshnessFloors<K> floors;
  private final Map<K, CacheEntry<V>> reloads = new LinkedHashMap<>();

  ReloadKeepingStore(CacheStore<K, V> main, FreshnessFloors<K> floors) {
    this.main = main;
    this.floors = floors;
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return main.get(key, context)
        .thenApply(
            lookup -> {
              CacheEntry<V> entry = lookup.entry();
              return entry == null || floors.mayServe(key, entry) ? lookup : findReload(key);
            });
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    long skewNanos = MILLISECONDS.toNanos(KeyValueCacheStore.MAX_CLOCK_SKEW_MILLIS);
    setReload(
        key, floors.wasInvalidatedAfter(key, entry.currentAtNanos() - skewNanos) ? entry : null);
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
