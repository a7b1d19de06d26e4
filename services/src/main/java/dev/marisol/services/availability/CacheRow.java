package dev.marisol.services.availability;

import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;

/** The cached seats of one key. */
final class CacheRow {
  /** The shard's version at the store read that produced this entry. */
  long version;

  /** A time at which, or after which, that read was current. */
  long readAtNanos;

  long expiryNanos;
  final ChangeFeed feed;
  SeatMap sold;

  /** The epoch of the feed in which this entry was last brought up to date. */
  int feedEpoch = -1;

  CacheRow(SeatSnapshot value, ChangeFeed feed) {
    this.sold = value.sold();
    this.version = value.version();
    this.readAtNanos = value.currentAtNanos();
    this.expiryNanos = value.expiresAtNanos();
    this.feed = feed;
  }

  /**
   * Takes the values of {@code newer}. An entry outlives the young generation, so replacing it at
   * each fill would grow the heap until a full collection.
   */
  void copyFrom(CacheRow newer) {
    version = newer.version;
    readAtNanos = newer.readAtNanos;
    expiryNanos = newer.expiryNanos;
    feedEpoch = newer.feedEpoch;
    if (!sold.equals(newer.sold)) {
      sold = newer.sold;
    }
  }
}
