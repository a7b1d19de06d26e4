package dev.marisol.services.availability;

import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import java.util.Arrays;

/**
 * The cached seats of one key. A row outlives the young generation, so it is updated in place and
 * reused: each replaced object would stay in the old generation; see journal/node-memory.md.
 */
final class CacheRow {
  int key;

  /** A version of the shard at which exactly these seats were sold, and its sales hash. */
  long version;

  long salesHash;

  /** A time at which, or after which, the store read was current. */
  long readAtNanos;

  long expiryNanos;
  ChangeFeed feed;

  /** The epoch of the feed in which this entry was last brought up to date. */
  int feedEpoch;

  /** In the layout of {@link SeatMap}. Never shared. */
  private final byte[] soldBits;

  CacheRow(int key, SeatSnapshot value, ChangeFeed feed) {
    this.soldBits = new byte[value.sold().getBytes().length];
    this.feed = feed;
    assignValue(key, value, feed);
  }

  /** Replaces all fields. {@code value} must have the seat count of the constructor's value. */
  CacheRow assignValue(int valueKey, SeatSnapshot value, ChangeFeed valueFeed) {
    System.arraycopy(value.sold().getBytes(), 0, soldBits, 0, soldBits.length);
    key = valueKey;
    version = value.version();
    salesHash = value.salesHash();
    readAtNanos = value.currentAtNanos();
    expiryNanos = value.expiresAtNanos();
    feed = valueFeed;
    feedEpoch = -1;
    return this;
  }

  /** Applies a sale of the feed, whose version the row then has. */
  void markSold(int seat) {
    version = feed.getVersion();
    salesHash = feed.getSalesHash();
    SeatMap.markSold(soldBits, seat);
  }

  SeatMap copySeats() {
    return SeatMap.wrap(Arrays.copyOf(soldBits, soldBits.length));
  }
}
