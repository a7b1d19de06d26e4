package dev.marisol.controls.cache;

import dev.marisol.controls.RequestContext;
import java.util.concurrent.CompletionStage;

/**
 * Where a {@link LookAsideCache} keeps entries. No method may block, since each can be called on
 * another store's I/O thread.
 *
 * @param <K> the key type
 * @param <V> the value type
 */
public interface CacheStore<K, V> {
  /** Looks {@code key} up. The caller decides whether the reported age allows an entry's use. */
  CompletionStage<CacheLookup<V>> get(K key, RequestContext context);

  /** Stores {@code entry}, or drops it. */
  void put(K key, CacheEntry<V> entry);

  /** Removes the entry of {@code key}. */
  void invalidate(K key);

  /**
   * Returns whether the store applies the source's changes to its entries, as from a change feed.
   * Their times are then those of proofs, which do not order the values.
   */
  default boolean followsChanges() {
    return false;
  }

  /** Returns false while the store is known to be unable to keep and serve {@code key}. */
  default boolean isAvailable(K key) {
    return true;
  }
}
