package dev.marisol.services.store.disk;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.ledger.BookingFormat;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;

/** The binary form of a Raft log entry, on disk and between replicas. */
public final class LogEntryFormat {
  /** The operations other than {@link BookSeat}. */
  public enum Marker {
    /** The first entry of a leader's term, or a probe of the commit latency. */
    EMPTY
  }

  private static final byte EMPTY_TAG = 0;
  private static final byte BOOK_SEAT_TAG = 1;

  private LogEntryFormat() {}

  public static void writeEntry(LogEntry entry, ByteBuf output) {
    output.writeLong(entry.getIndex()).writeInt(entry.getTerm());
    if (entry.getOperation() instanceof BookSeat request) {
      BookingFormat.writeRequest(request, output.writeByte(BOOK_SEAT_TAG));
    } else if (entry.getOperation() instanceof Marker marker) {
      output.writeByte(
          switch (marker) {
            case EMPTY -> EMPTY_TAG;
          });
    } else {
      throw new IllegalArgumentException("no format for the operation " + entry.getOperation());
    }
  }

  public static LogEntry readEntry(ByteBuf input) {
    return new DefaultLogEntryOrBuilder()
        .setIndex(input.readLong())
        .setTerm(input.readInt())
        .setOperation(readOperation(input))
        .build();
  }

  private static Object readOperation(ByteBuf input) {
    byte tag = input.readByte();
    return switch (tag) {
      case EMPTY_TAG -> Marker.EMPTY;
      case BOOK_SEAT_TAG -> BookingFormat.readRequest(input);
      default -> throw new IllegalArgumentException("unknown operation tag " + tag);
    };
  }
}
