package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The first entry of a term in a log. One process writes all entries of a term, so its random id
 * and an index identify the whole log up to that index, as a hash chain would.
 *
 * @param id drawn by the term's leader, or {@link #NO_ID}
 */
public record TermStart(int term, long index, long id) {
  /** The id of every term that format version 1 wrote. */
  static final long NO_ID = 0;

  /** The most terms that a snapshot or a {@link History} lists. */
  static final int MAX_COUNT = 256;

  boolean hasId() {
    return id != NO_ID;
  }

  static List<TermStart> copyLatest(List<TermStart> starts) {
    return List.copyOf(starts.subList(Math.max(0, starts.size() - MAX_COUNT), starts.size()));
  }

  static void writeList(List<TermStart> starts, ByteBuf output) {
    output.writeShort(starts.size());
    starts.forEach(start -> output.writeInt(start.term).writeLong(start.index).writeLong(start.id));
  }

  static List<TermStart> readList(ByteBuf input) {
    List<TermStart> starts = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      starts.add(new TermStart(input.readInt(), input.readLong(), input.readLong()));
    }
    return starts;
  }
}
