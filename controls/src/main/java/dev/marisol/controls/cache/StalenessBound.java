package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an entry will still be within {@code maxNanos} when it reaches the client, and is
 * neither invalidated nor superseded.
 */
record StalenessBound<K>(long maxNanos, FreshnessFloors<K> floors) {
  /** The client adds its round trip, and the way back may take as long as the way here. */
  boolean isFreshEnough(CacheEntry<?> entry, RequestContext context) {
    long elapsedNanos = context.deadline().getElapsedNanos();
    long returnNanos = Math.min(elapsedNanos, maxNanos / 8);
    // The cap keeps a long queue from turning every hit into a load that cannot do better.
    long marginNanos = Math.min(elapsedNanos + 2 * returnNanos, maxNanos / 2);
    return entry.ageNanos() <= maxNanos - marginNanos;
  }

  /** Returns the entry of {@code lookup}, expired or not, if its age permits serving it. */
  <V> @Nullable CacheEntry<V> findEntry(K key, CacheLookup<V> lookup, RequestContext context) {
    CacheEntry<V> entry = lookup.entry();
    return entry != null && isFreshEnough(entry, context) && floors.mayServe(key, entry)
        ? entry
        : null;
  }

  /** Returns the entry of {@code lookup}, if both its TTL and its age permit serving it. */
  <V> @Nullable CacheEntry<V> findHit(K key, CacheLookup<V> lookup, RequestContext context) {
    CacheEntry<V> entry = findEntry(key, lookup, context);
    return entry != null && entry.ttlNanos() > 0 ? entry : null;
  }
}
