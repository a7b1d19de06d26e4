package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;

/** The term and index of a log's last entry, in Raft's order of being up to date. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  public boolean isBehind(LogPosition other) {
    return compareTo(other) < 0;
  }

  /** Returns {@code output}. */
  public ByteBuf writeTo(ByteBuf output) {
    return output.writeInt(term).writeLong(index);
  }

  public static LogPosition readFrom(ByteBuf input) {
    return new LogPosition(input.readInt(), input.readLong());
  }

  @Override
  public int compareTo(LogPosition other) {
    return term == other.term
        ? Long.compare(index, other.index)
        : Integer.compare(term, other.term);
  }
}
