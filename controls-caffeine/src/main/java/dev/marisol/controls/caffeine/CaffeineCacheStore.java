package dev.marisol.controls.caffeine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.controls.cache.CacheLookup;
import dev.marisol.controls.cache.CacheStore;
import java.util.concurrent.CompletionStage;

/**
 * An in-process {@link CacheStore} that admits and evicts by frequency. It keeps expired entries
 * until they are evicted, so that they can bridge an overload. Thread-safe.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public final class CaffeineCacheStore<K, V> implements CacheStore<K, V> {
  private final Cache<K, CacheEntry<V>> entries;

  /** Creates a store of at most {@code maxEntries}. */
  public CaffeineCacheStore(long maxEntries) {
    if (maxEntries < 1) {
      throw new IllegalArgumentException("maxEntries must be at least 1, got " + maxEntries);
    }
    this.entries = Caffeine.newBuilder().maximumSize(maxEntries).executor(Runnable::run).build();
  }

  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return completedFuture(CacheLookup.of(entries.getIfPresent(key)));
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    // A slow load must not replace the value of a later one.
    entries
        .asMap()
        .merge(key, entry, (stored, added) -> stored.isFresherThan(added) ? stored : added);
  }

  /**
   * Removes the entry of {@code key}. Unlike the cache's own method, it lets a load in progress
   * store it again.
   */
  @Override
  public void invalidate(K key) {
    entries.invalidate(key);
  }

  /** Returns the approximate number of entries, expired ones included. */
  public long getEntryCount() {
    return entries.estimatedSize();
  }
}
