package dev.marisol.services.protocol;

import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.runtime.Message;

/**
 * The sold seats of one key.
 *
 * @param ageNanos an upper bound on the time since {@code sold} was current. Between nodes it is as
 *     of the request's arrival, so it can be negative, and the caller adds its round trip. In a
 *     gateway's reply it is as of the reply
 * @param version how many seats the shard had sold, over all keys, when {@code sold} was current.
 *     It is 0 in a reply to a rider
 * @param ttlNanos how much longer a cache may serve it without a reload. It is 0 from the store and
 *     to a rider
 */
public record Availability(SeatMap sold, long ageNanos, long version, long ttlNanos)
    implements Message {
  public Availability(SeatMap sold, long ageNanos, long version) {
    this(sold, ageNanos, version, 0);
  }

  /** Returns the value of {@code entry}, with the entry's age and TTL. */
  public static Availability of(CacheEntry<Availability> entry) {
    return new Availability(
        entry.value().sold, entry.ageNanos(), entry.value().version, entry.ttlNanos());
  }

  public CacheEntry<Availability> toEntry() {
    return new CacheEntry<>(this, ageNanos, ttlNanos);
  }

  public Availability plusAge(long elapsedNanos) {
    return new Availability(sold, ageNanos + elapsedNanos, version, ttlNanos - elapsedNanos);
  }
}
