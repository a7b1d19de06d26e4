package dev.marisol.services.availability;

import dev.marisol.services.protocol.SeatMap;
import dev.marisol.services.protocol.SeatSnapshot;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A view of the cached seats of one key, at {@code offset} of a chunk of a {@link CacheRowPool}. It
 * is valid until that pool next allocates a row.
 */
@SuppressWarnings("ArrayRecordComponent") // Views are never compared.
record CacheRow(byte[] chunk, int offset) {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private static final int VERSION_OFFSET = 0;
  private static final int SALES_HASH_OFFSET = 8;
  private static final int READ_AT_OFFSET = 16;
  private static final int EXPIRY_OFFSET = 24;
  private static final int KEY_OFFSET = 32;
  private static final int SHARD_OFFSET = 36;
  private static final int FEED_EPOCH_OFFSET = 40;
  private static final int HAS_SALES_OFFSET = 44;

  /** The seats follow, in the layout of {@link SeatMap}. */
  private static final int SEATS_OFFSET = 45;

  /** Returns the size of a row whose seat map has {@code seatByteCount} bytes. */
  static int countBytes(int seatByteCount) {
    return (SEATS_OFFSET + seatByteCount + Long.BYTES - 1) / Long.BYTES * Long.BYTES;
  }

  int getKey() {
    return (int) INTS.get(chunk, offset + KEY_OFFSET);
  }

  int getShard() {
    return (int) INTS.get(chunk, offset + SHARD_OFFSET);
  }

  /** Returns a version of the shard at which exactly these seats were sold. */
  long getVersion() {
    return (long) LONGS.get(chunk, offset + VERSION_OFFSET);
  }

  long getSalesHash() {
    return (long) LONGS.get(chunk, offset + SALES_HASH_OFFSET);
  }

  /** Returns a time at which, or after which, the store read was current. */
  long getReadAtNanos() {
    return (long) LONGS.get(chunk, offset + READ_AT_OFFSET);
  }

  long getExpiryNanos() {
    return (long) LONGS.get(chunk, offset + EXPIRY_OFFSET);
  }

  void setExpiryNanos(long expiryNanos) {
    LONGS.set(chunk, offset + EXPIRY_OFFSET, expiryNanos);
  }

  /** Returns the epoch of the feed in which this row was last brought up to date, or -1. */
  int getFeedEpoch() {
    return (int) INTS.get(chunk, offset + FEED_EPOCH_OFFSET);
  }

  void setFeedEpoch(int epoch) {
    INTS.set(chunk, offset + FEED_EPOCH_OFFSET, epoch);
  }

  /** Replaces all fields. {@code value} must have the seat count that the pool was created for. */
  void assignValue(int key, int shard, SeatSnapshot value) {
    byte[] seats = value.sold().getBytes();
    System.arraycopy(seats, 0, chunk, offset + SEATS_OFFSET, seats.length);
    chunk[offset + HAS_SALES_OFFSET] = (byte) (value.sold().countSold() == 0 ? 0 : 1);
    INTS.set(chunk, offset + KEY_OFFSET, key);
    INTS.set(chunk, offset + SHARD_OFFSET, shard);
    LONGS.set(chunk, offset + READ_AT_OFFSET, value.currentAtNanos());
    setVersion(value.version(), value.salesHash());
    setExpiryNanos(value.expiresAtNanos());
    setFeedEpoch(-1);
  }

  /** Applies a sale of {@code feed}, whose version the row then has. */
  void markSold(int seat, ChangeFeed feed) {
    setVersion(feed.getVersion(), feed.getSalesHash());
    chunk[offset + HAS_SALES_OFFSET] = 1;
    chunk[offset + SEATS_OFFSET + seat / Byte.SIZE] |= (byte) (1 << (seat % Byte.SIZE));
  }

  /** Returns {@code emptySeats} for a row without sales, whose seats then cost no cache miss. */
  SeatMap copySeats(SeatMap emptySeats) {
    int start = offset + SEATS_OFFSET;
    return chunk[offset + HAS_SALES_OFFSET] == 0
        ? emptySeats
        : SeatMap.wrap(Arrays.copyOfRange(chunk, start, start + emptySeats.getBytes().length));
  }

  private void setVersion(long version, long salesHash) {
    LONGS.set(chunk, offset + VERSION_OFFSET, version);
    LONGS.set(chunk, offset + SALES_HASH_OFFSET, salesHash);
  }
}
