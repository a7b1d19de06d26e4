package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * The main store of a cache and, if it has one, its near cache: a small in-process store with
 * copies of the main store's entries. Every entry that passes is offered to {@code near}, whose
 * admission policy keeps the most requested. A copy keeps the age and the expiry of its original.
 */
record CacheStores<K, V>(
    CacheStore<K, V> main,
    @Nullable CacheStore<K, V> near,
    NearCacheMode mode,
    StalenessBound<K> bound) {

  /** Returns the entry of {@code nearLookup}, if it answers the read without {@code main}. */
  @Nullable CacheEntry<V> findNearHit(K key, CacheLookup<V> nearLookup, RequestContext context) {
    return mode == NearCacheMode.READ_FIRST ? bound.findHit(key, nearLookup, context) : null;
  }

  /** Returns {@code mainLookup}, or else the copy in {@code nearLookup} if only that is usable. */
  CacheLookup<V> mergeLookups(
      K key,
      RequestContext context,
      CacheLookup<V> mainLookup,
      @Nullable CacheLookup<V> nearLookup) {
    if (near == null || nearLookup == null) {
      return mainLookup;
    }
    CacheEntry<V> original = bound.findEntry(key, mainLookup, context);
    if (original != null) {
      near.put(key, original);
      return mainLookup;
    }
    CacheEntry<V> copy = bound.findEntry(key, nearLookup, context);
    if (copy == null) {
      return mainLookup;
    }
    return CacheLookup.of(mainLookup instanceof CacheLookup.Unavailable ? copy : copy.asExpired());
  }

  void put(K key, CacheEntry<V> entry) {
    if (near != null) {
      near.put(key, entry);
    }
    main.put(key, entry);
  }

  void invalidate(K key) {
    if (near != null) {
      near.invalidate(key);
    }
    main.invalidate(key);
  }
}
