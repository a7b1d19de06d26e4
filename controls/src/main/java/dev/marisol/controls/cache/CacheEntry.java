package dev.marisol.controls.cache;

import java.util.Objects;

/**
 * A cached value. Both times are as of the moment at which the entry is handed over.
 *
 * @param ageNanos an upper bound on the time since {@code value} was current. It runs from the
 *     start of the load, unless the store has a later proof, such as a change feed
 * @param ttlNanos the time until the entry expires; zero or negative once it has
 * @param <V> the value type
 */
public record CacheEntry<V>(V value, long ageNanos, long ttlNanos) {
  /** Rejects a null {@code value}. */
  public CacheEntry {
    Objects.requireNonNull(value, "value must not be null; use Optional for an absent one");
  }

  /** Returns this entry as it is {@code elapsedNanos} later. */
  public CacheEntry<V> plusAge(long elapsedNanos) {
    return new CacheEntry<>(value, ageNanos + elapsedNanos, ttlNanos - elapsedNanos);
  }
}
