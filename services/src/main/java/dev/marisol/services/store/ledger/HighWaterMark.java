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

  /** Returns whether this mark's id and {@code otherId} are both known, and differ. */
  public boolean hasOtherId(long otherId) {
    return shardId != UNKNOWN_ID && otherId != UNKNOWN_ID && shardId != otherId;
  }

  /** Returns whether the two marks alone prove that they are not of one shard. */
  public boolean contradicts(HighWaterMark other) {
    return hasOtherId(other.shardId) || (bookingCount == other.bookingCount && hash != other.hash);
  }

  /** Returns the higher of two marks of one shard, with the id of either. */
  public HighWaterMark mergeWith(HighWaterMark other) {
    HighWaterMark higher = other.bookingCount > bookingCount ? other : this;
    return new HighWaterMark(
        shardId == UNKNOWN_ID ? other.shardId : shardId, higher.bookingCount, higher.hash);
  }
}
