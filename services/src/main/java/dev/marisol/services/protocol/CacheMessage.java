package dev.marisol.services.protocol;

import dev.marisol.runtime.Message;
import org.jspecify.annotations.Nullable;

/** What booking nodes exchange with cache nodes. */
public sealed interface CacheMessage extends Message {
  /** Answered by {@link SeatSnapshot} on a hit, or by {@link Miss} or {@link Refusal}. */
  record Get(int key) implements CacheMessage {}

  /** Answered at once by {@link EntryCount}. */
  record ReadEntryCount() implements CacheMessage {}

  /** As in a {@link Miss}, for a caller that has had none. */
  record EntryCount(int entryCount) implements CacheMessage {}

  /** Answered at once by {@link FillToken}, for a cache node that copies entries to another. */
  record ReadFillToken() implements CacheMessage {}

  /** The cache process and its clock at a reply. A later store read is at least this recent. */
  record FillToken(long incarnation, long issuedAtNanos) implements CacheMessage {}

  /**
   * No entry is within its TTL and the staleness bound.
   *
   * @param expired an entry past its TTL that is still within the staleness bound
   * @param feedCurrent whether the cache can keep a fill of this key fresh
   * @param entryCount the entries that the cache holds, expired ones included
   * @param emptiedAtNanos when the cache last started or was flushed
   */
  record Miss(
      FillToken token,
      @Nullable SeatSnapshot expired,
      boolean feedCurrent,
      int entryCount,
      long emptiedAtNanos)
      implements CacheMessage {
    /** The token stays on the cache's clock, to which it returns. */
    @Override
    public Miss shiftTimes(long offsetNanos) {
      return new Miss(
          token,
          expired == null ? null : expired.shiftTimes(offsetNanos),
          feedCurrent,
          entryCount,
          emptiedAtNanos + offsetNanos);
    }
  }

  /**
   * Stores a value that was current at {@code version}, no earlier than {@code token}. No reply.
   */
  record Fill(int key, FillToken token, SeatMap sold, long version, long salesHash, long ttlNanos)
      implements CacheMessage {}
}
