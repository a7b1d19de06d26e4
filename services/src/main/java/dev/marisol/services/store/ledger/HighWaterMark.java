package dev.marisol.services.store.ledger;

/**
 * Identifies a shard and the bookings that it is known to have committed. Every later state of the
 * shard includes them.
 *
 * @param shardId the random id of the shard's first term, or {@link #UNKNOWN_ID}
 * @param hash the hash chain of the first {@code bookingCount} bookings
 */
public record HighWaterMark(long shardId, int bookingCount, long hash) {
  /** The id of a shard whose first term predates ids, or is too old for its log to list. */
  public static final long UNKNOWN_ID = 0;

  /** The mark of a shard of which nothing is known. */
  public static final HighWaterMark NONE = new HighWaterMark(UNKNOWN_ID, 0, 0);

  public HighWaterMark {
    if (bookingCount < 0) {
      throw new IllegalArgumentException("bookingCount must be at least 0, got " + bookingCount);
    }
  }
}
