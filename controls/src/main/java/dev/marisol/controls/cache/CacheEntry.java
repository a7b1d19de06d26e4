package dev.marisol.controls.cache;

import dev.marisol.controls.NanoClock;
import java.util.Objects;

/**
 * A cached value, dated by points in time on the cache's clock. So it ages by itself, however long
 * it is held or its thread is paused. Convert to an age only to send it to another process.
 *
 * @param currentAtNanos a time at which, or after which, {@code value} was current: the start of
 *     its load, unless the store has a later proof, such as a change feed
 * @param expiresAtNanos when it is due to be loaded again
 * @param maxClockSkewNanos how much too late {@code currentAtNanos} may be, if another process
 *     dated the entry
 * @param <V> the value type
 */
public record CacheEntry<V>(
    V value, NanoClock clock, long currentAtNanos, long expiresAtNanos, long maxClockSkewNanos) {
  /** Rejects a null {@code value}. */
  public CacheEntry {
    Objects.requireNonNull(value, "value");
  }

  /** Creates an entry whose times are exact. */
  public CacheEntry(V value, NanoClock clock, long currentAtNanos, long expiresAtNanos) {
    this(value, clock, currentAtNanos, expiresAtNanos, 0);
  }

  /** Returns an upper bound on the time since the value was current. */
  public long ageNanos() {
    return clock.nanoTime() - currentAtNanos + maxClockSkewNanos;
  }

  /** Returns the time until the entry expires; zero or negative once it has. */
  public long ttlNanos() {
    return expiresAtNanos - clock.nanoTime();
  }

  /** Returns a time at which, or after which, the value was current, whatever the skew. */
  long getEarliestNanos() {
    return currentAtNanos - maxClockSkewNanos;
  }

  /** Returns a time by which the value's load had started, whatever the skew. */
  long getLatestNanos() {
    return currentAtNanos + Math.min(maxClockSkewNanos, clock.nanoTime() - currentAtNanos);
  }

  /** Returns an entry of the same age with {@code dateNanos}, not before the earliest time. */
  CacheEntry<V> withDate(long dateNanos) {
    return new CacheEntry<>(
        value, clock, dateNanos, expiresAtNanos, dateNanos - getEarliestNanos());
  }

  /** Returns an entry of the same age whose {@code currentAtNanos} is never too late. */
  CacheEntry<V> withoutSkew() {
    return maxClockSkewNanos == 0 ? this : withDate(getEarliestNanos());
  }

  /** Returns this entry as one that is due to be loaded again. */
  CacheEntry<V> asExpired() {
    return new CacheEntry<>(value, clock, currentAtNanos, currentAtNanos - 1, maxClockSkewNanos);
  }

  /** Returns whether this entry was current later than {@code other}, which has the same clock. */
  public boolean isFresherThan(CacheEntry<?> other) {
    return currentAtNanos - other.currentAtNanos > 0;
  }
}
