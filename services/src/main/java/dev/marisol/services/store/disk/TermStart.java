package dev.marisol.services.store.disk;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The first entry of a term in a log. One process writes all entries of a term, so its random id
 * and an index identify the whole log up to that index, as a hash chain would.
 *
 * <p>In a <em>cold start</em>, every replica of a shard is in its start-up gate at once. A copy of
 * a chain always begins with one.
 *
 * @param id drawn by the term's leader, or {@link #NO_ID}. Release 0.3.0 drew only negative ids. A
 *     positive one has a mark, which tells whether the shard has had a cold start since the
 *     previous entry
 */
public record TermStart(int term, long index, long id) {
  /** The id of every term that format version 1 wrote. */
  static final long NO_ID = 0;

  /** The most terms that a snapshot or a {@link History} lists. */
  static final int MAX_COUNT = 256;

  /** Returns the id of a new term, made from {@code randomBits}. */
  public static long createId(long randomBits, boolean followsColdStart) {
    long negativeId = randomBits | Long.MIN_VALUE;
    return negativeId >>> (followsColdStart ? 2 : 1);
  }

  boolean hasMark() {
    return id > NO_ID;
  }

  boolean followsColdStart() {
    return Long.numberOfLeadingZeros(id) == 2;
  }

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
