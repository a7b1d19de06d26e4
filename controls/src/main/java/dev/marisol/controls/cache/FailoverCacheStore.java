package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletionStage;

/**
 * Keeps in a fallback store the entries that the primary store cannot take. A copy keeps the age
 * and the expiry of its original.
 */
record FailoverCacheStore<K, V>(
    CacheStore<K, V> primary, CacheStore<K, V> fallback, StalenessBound<K> bound)
    implements CacheStore<K, V> {
  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return primary
        .get(key, context)
        .thenCompose(
            lookup ->
                bound.findHit(key, lookup, context) != null
                    ? completedFuture(lookup)
                    : fallback
                        .get(key, context)
                        .thenApply(copy -> chooseLookup(key, context, lookup, copy)));
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    (primary.isAvailable(key) ? primary : fallback).put(key, entry);
  }

  @Override
  public void invalidate(K key) {
    fallback.invalidate(key);
    primary.invalidate(key);
  }

  private CacheLookup<V> chooseLookup(
      K key, RequestContext context, CacheLookup<V> primaryLookup, CacheLookup<V> fallbackLookup) {
    CacheEntry<V> copy = bound.findEntry(key, fallbackLookup, context);
    if (copy == null) {
      return primaryLookup;
    }
    if (primaryLookup instanceof CacheLookup.Unavailable || !primary.isAvailable(key)) {
      return fallbackLookup;
    }
    // The primary may lack the key because it was deleted, so the copy only bridges an overload.
    CacheEntry<V> original = bound.findEntry(key, primaryLookup, context);
    return original == null || copy.isFresherThan(original)
        ? CacheLookup.of(copy.asExpired())
        : primaryLookup;
  }
}
