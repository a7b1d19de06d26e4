package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;

/**
 * A snapshot. Its content is a prefix of the ledger, so taking one copies nothing.
 *
 * @param position the last log entry that the snapshot replaces
 * @param bookingCount a ledger length that includes every booking up to {@code position}
 */
public record Snapshot(LogPosition position, int bookingCount) {
  static final Snapshot NONE = new Snapshot(LogPosition.EMPTY, 0);

  public void writeTo(ByteBuf output) {
    position.writeTo(output).writeInt(bookingCount);
  }

  public static Snapshot readFrom(ByteBuf input) {
    return new Snapshot(LogPosition.readFrom(input), input.readInt());
  }
}
