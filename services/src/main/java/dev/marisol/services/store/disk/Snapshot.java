package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A snapshot. Its content is a prefix of the ledger, so taking one copies nothing.
 *
 * @param position the last log entry that the snapshot replaces
 * @param bookingCount a ledger length that includes every booking up to {@code position}
 * @param termStarts the latest terms up to {@code position}
 */
public record Snapshot(LogPosition position, int bookingCount, List<TermStart> termStarts) {
  static final Snapshot NONE = new Snapshot(LogPosition.EMPTY, 0, List.of());

  public void writeTo(ByteBuf output) {
    TermStart.writeList(termStarts, position.writeTo(output).writeInt(bookingCount));
  }

  public static Snapshot readFrom(ByteBuf input) {
    return new Snapshot(LogPosition.readFrom(input), input.readInt(), TermStart.readList(input));
  }

  /** Format version 1 names only the last term, which is taken to start at the snapshot. */
  static Snapshot readVersion1(ByteBuf input) {
    LogPosition position = LogPosition.readFrom(input);
    TermStart start = new TermStart(position.term(), position.index(), TermStart.NO_ID);
    return new Snapshot(
        position, input.readInt(), position.index() == 0 ? List.of() : List.of(start));
  }
}
