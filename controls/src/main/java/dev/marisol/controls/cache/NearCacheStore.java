package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of the main store's entries in a small in-process store. Every entry that passes is
 * offered to {@code near}, whose admission policy keeps the most requested. A copy keeps the age
 * and the expiry of its original.
 */
record NearCacheStore<K, V>(
    CacheStore<K, V> near, CacheStore<K, V> main, NearCacheMode mode, StalenessBound<K> bound)
    implements CacheStore<K, V> {
  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return continueLookup(key, context, near.get(key, context));
  }

  /** Returns the entry of {@code nearLookup}, if it is already there and may be served. */
  @Nullable CacheEntry<V> findHitNow(
      K key, CompletionStage<CacheLookup<V>> nearLookup, RequestContext context) {
    return nearLookup instanceof CompletableFuture<CacheLookup<V>> future
            && future.isDone()
            && !future.isCompletedExceptionally()
        ? findHit(key, future.join(), context)
        : null;
  }

  /** As {@link #get}, for a caller that has already asked {@code near}. */
  CompletionStage<CacheLookup<V>> continueLookup(
      K key, RequestContext context, CompletionStage<CacheLookup<V>> nearLookup) {
    return nearLookup.thenCompose(
        lookup ->
            findHit(key, lookup, context) != null
                ? completedFuture(lookup)
                : readMain(key, context, lookup));
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    near.put(key, entry);
    main.put(key, entry);
  }

  @Override
  public void invalidate(K key) {
    near.invalidate(key);
    main.invalidate(key);
  }

  private @Nullable CacheEntry<V> findHit(
      K key, CacheLookup<V> nearLookup, RequestContext context) {
    return mode == NearCacheMode.READ_FIRST ? bound.findHit(key, nearLookup, context) : null;
  }

  private CompletionStage<CacheLookup<V>> readMain(
      K key, RequestContext context, CacheLookup<V> nearLookup) {
    return main.get(key, context)
        .thenApply(
            lookup -> {
              CacheEntry<V> original = bound.findEntry(key, lookup, context);
              if (original != null) {
                near.put(key, original);
                return lookup;
              }
              CacheEntry<V> copy = bound.findEntry(key, nearLookup, context);
              if (copy == null) {
                return lookup;
              }
              return CacheLookup.of(
                  lookup instanceof CacheLookup.Unavailable ? copy : copy.asExpired());
            });
  }
}
