package dev.marisol.services.protocol;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.cache.CacheEntry;
import dev.marisol.runtime.Message;

/**
 * The sold seats of one key, dated by points in time on the clock of the process that holds it. A
 * pause therefore cannot make it look fresh. See journal/freshness-as-a-point-in-time.md.
 *
 * @param version how many seats the shard had sold, over all keys, when {@code sold} was current
 * @param salesHash the sum of {@link StoreMessage.Sale#getHash} over those seats
 * @param currentAtNanos {@code sold} has every sale acknowledged before this time
 * @param expiresAtNanos when a cache should reload it; {@code currentAtNanos} from the store
 */
public record SeatSnapshot(
    SeatMap sold, long version, long salesHash, long currentAtNanos, long expiresAtNanos)
    implements Message {
  /** Returns the value of {@code entry}, with the entry's times. */
  public static SeatSnapshot of(CacheEntry<SeatSnapshot> entry) {
    SeatSnapshot value = entry.value();
    return new SeatSnapshot(
        value.sold, value.version, value.salesHash, entry.currentAtNanos(), entry.expiresAtNanos());
  }

  public CacheEntry<SeatSnapshot> toEntry(NanoClock clock) {
    return new CacheEntry<>(this, clock, currentAtNanos, expiresAtNanos);
  }

  @Override
  public SeatSnapshot shiftTimes(long offsetNanos) {
    return new SeatSnapshot(
        sold, version, salesHash, currentAtNanos + offsetNanos, expiresAtNanos + offsetNanos);
  }
}
