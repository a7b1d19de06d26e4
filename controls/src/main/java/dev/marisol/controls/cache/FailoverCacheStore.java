package dev.marisol.controls.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletionStage;

/**
 * Keeps in a fallback store the entries that the primary store cannot take, and copies them back as
 * the primary misses them. A copy keeps the age and the expiry of its original.
 */
record FailoverCacheStore<K, V>(
    CacheStore<K, V> primary, CacheStore<K, V> fallback, StalenessBound bound)
    implements CacheStore<K, V> {
  @Override
  public CompletionStage<CacheLookup<V>> get(K key, RequestContext context) {
    return primary
        .get(key, context)
        .thenCompose(
            lookup ->
                bound.findHit(lookup, context) != null
                    ? completedFuture(lookup)
                    : readFallback(key, context, lookup));
  }

  private CompletionStage<CacheLookup<V>> readFallback(
      K key, RequestContext context, CacheLookup<V> primaryLookup) {

    return fallback
        .get(key, context)
        .thenApply(
            lookup -> {
              CacheEntry<V> hit = bound.findHit(lookup, context);
              if (hit != null
                  && !(primaryLookup instanceof CacheLookup.Unavailable)
                  && primary.isAvailable(key)) {
                primary.put(key, hit);
              }
              return bound.findEntry(lookup, context) != null ? lookup : primaryLookup;
            });
  }

  @Override
  public void put(K key, CacheEntry<V> entry) {
    (primary.isAvailable(key) ? primary : fallback).put(key, entry);
  }
}
