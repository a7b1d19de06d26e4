package dev.marisol.services.store.disk;

import dev.marisol.services.protocol.RiderRequest.BookSeat;
import dev.marisol.services.store.ledger.BookingFormat;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import java.util.Objects;

/** The binary form of a Raft log entry, on disk and between replicas. */
public final class LogEntryFormat {
  /** An operation without an effect. */
  public enum Marker {
    /** A probe of the commit latency, or the first entry of a term in format version 1. */
    EMPTY
  }

  /** The first operation of a term. See {@link TermStart}. */
  public record NewTerm(long id) {}

  /** Makes the machine with {@code generation} the member {@code replica}, once it is committed. */
  public record Replacement(int replica, int generation) {
    public Replacement {
      Objects.checkIndex(replica, Byte.MAX_VALUE);
      Generations.requireValid(generation);
    }

    public static Replacement readFrom(ByteBuf input) {
      return new Replacement(input.readByte(), input.readInt());
    }

    public void writeTo(ByteBuf output) {
      output.writeByte(replica).writeInt(generation);
    }
  }

  private static final byte EMPTY_TAG = 0;
  private static final byte BOOK_SEAT_TAG = 1;
  private static final byte NEW_TERM_TAG = 2;
  private static final byte REPLACEMENT_TAG = 3;

  private LogEntryFormat() {}

  public static void writeEntry(LogEntry entry, ByteBuf output) {
    output.writeLong(entry.getIndex()).writeInt(entry.getTerm());
    if (entry.getOperation() instanceof BookSeat request) {
      BookingFormat.writeRequest(request, output.writeByte(BOOK_SEAT_TAG));
    } else if (entry.getOperation() instanceof NewTerm newTerm) {
      output.writeByte(NEW_TERM_TAG).writeLong(newTerm.id());
    } else if (entry.getOperation() instanceof Replacement replacement) {
      replacement.writeTo(output.writeByte(REPLACEMENT_TAG));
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
      case NEW_TERM_TAG -> new NewTerm(input.readLong());
      case REPLACEMENT_TAG -> Replacement.readFrom(input);
      default -> throw new IllegalArgumentException("unknown operation tag " + tag);
    };
  }
}
