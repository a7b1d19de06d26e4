package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in a fallback store the entries that the primary store cannot take. A copy keeps the age
 * and the expiry of its original.
 */
record FailoverCacheStore<K, V>(
    CacheStore<K, V> primary, CacheStore<K, V> fallback, StalenessBound<K> bound)
    implements CallbackCacheStore<K, V> {
  @Override
  public void lookUp(K key, RequestContext context, CacheCallback<CacheLookup<V>> callback) {
    Stages.lookUp(
        primary,
        key,
        context,
        new CacheCallback<>() {
          /** Null until the primary store has missed, and the fallback is asked. */
          private @Nullable CacheLookup<V> primaryLookup;

          @Override
          public void onValue(CacheLookup<V> lookup) {
            if (primaryLookup != null) {
              callback.onValue(chooseLookup(key, context, primaryLookup, lookup));
            } else if (bound.findHit(key, lookup, context) != null) {
              callback.onValue(lookup);
            } else {
              primaryLookup = lookup;
              Stages.lookUp(fallback, key, context, this);
            }
          }

          @Override
          public void onFailure(Throwable failure) {
            callback.onFailure(failure);
          }
        });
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
