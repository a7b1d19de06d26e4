package dev.marisol.controls.cache;

import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CacheStore} found for a key.
 *
 * @param <V> the value type
 */
public sealed interface CacheLookup<V> {
  /** An entry. The cache decides whether its TTL and its age allow its use. */
  record Hit<V>(CacheEntry<V> entry) implements CacheLookup<V> {}

  /** The store has no entry. */
  record Miss<V>() implements CacheLookup<V> {}

  /**
   * The store gave no answer.
   *
   * @param retry for a store that may only have paused: starts a lookup that waits until the store
   *     answers or is known to be down
   */
  record Unavailable<V>(@Nullable Supplier<CompletionStage<CacheLookup<V>>> retry)
      implements CacheLookup<V> {
    /** Creates the result of a store that is not worth waiting for. */
    public Unavailable() {
      this(null);
    }
  }

  /** Returns a {@link Hit}, or a {@link Miss} for null. */
  static <V> CacheLookup<V> of(@Nullable CacheEntry<V> entry) {
    return entry == null ? new Miss<>() : new Hit<>(entry);
  }

  /** Returns the entry of a {@link Hit}, and null otherwise. */
  default @Nullable CacheEntry<V> entry() {
    return null;
  }
}
