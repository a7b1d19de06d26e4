package dev.marisol.checker.history;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Reads varints from checksummed blocks. A truncated file causes an {@code EOFException}. */
final class BlockInput {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The bit of each byte that says that the varint has another. */
  private static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

  private final DataInputStream stream;
  private final byte[] block = new byte[RiderHistoryFormat.MAX_BLOCK_BYTES];
  private final int version;
  private int position;
  private int limit;

  BlockInput(InputStream source) throws IOException {
    stream = new DataInputStream(source);
    if (stream.readInt() != RiderHistoryFormat.MAGIC) {
      throw new HistoryFormatException("not a rider history");
    }
    version = stream.readInt();
    if (version < 1 || version > RiderHistoryFormat.VERSION) {
      throw new HistoryFormatException(
          "format version must be from 1 to " + RiderHistoryFormat.VERSION + ", got " + version);
    }
  }

  int getVersion() {
    return version;
  }

  /** Starts a record and returns its tag. */
  int readTag() throws IOException {
    if (position == limit) {
      readBlock();
    }
    return block[position++];
  }

  long readUnsigned() throws HistoryFormatException {
    // Most fields have one byte.
    if (position < limit && block[position] >= 0) {
      return block[position++];
    }
    if (position + Long.BYTES <= limit) {
      long word = (long) WORDS.get(block, position);
      long lastByteBits = ~word & CONTINUATION_BITS;
      if (lastByteBits != 0) {
        position += (Long.numberOfTrailingZeros(lastByteBits) + 1) / Byte.SIZE;
        return joinGroups(word & (lastByteBits ^ (lastByteBits - 1)));
      }
    }
    return readByteByByte();
  }

  /**
   * Joins the low 7 bits of each byte of {@code word}: in pairs, in fours, and all eight. A loop
   * would mispredict its end for most times, since their lengths vary.
   */
  private static long joinGroups(long word) {
    long pairs = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
    long fours = (pairs & 0x0000_3FFF_0000_3FFFL) | (pairs & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (fours & 0x0FFF_FFFFL) | (fours & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }

  private long readByteByByte() throws HistoryFormatException {
    long value = 0;
    int index = position;
    for (int shift = 0; shift < Long.SIZE && index < limit; shift += 7) {
      byte next = block[index++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = index;
        return value;
      }
    }
    throw new HistoryFormatException("unterminated varint at block offset " + position);
  }

  long readSigned() throws HistoryFormatException {
    long encoded = readUnsigned();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  /** Reads the unsigned field {@code name}, which must be at most {@code maximum}. */
  long readAtMost(String name, long maximum) throws HistoryFormatException {
    long value = readUnsigned();
    if (value < 0 || value > maximum) {
      throw createRangeException(name, maximum, value);
    }
    return value;
  }

  private static HistoryFormatException createRangeException(
      String name, long maximum, long value) {
    return new HistoryFormatException(name + " must be in [0, " + maximum + "], got " + value);
  }

  /** Reads the unsigned field {@code name}, which must be below {@code count}. */
  int readIndex(String name, int count) throws HistoryFormatException {
    return (int) readAtMost(name, count - 1);
  }

  private void readBlock() throws IOException {
    int length = stream.readInt();
    int expectedChecksum = stream.readInt();
    if (length < 1 || length > block.length) {
      throw new HistoryFormatException(
          "block length must be in [1, " + block.length + "], got " + length);
    }
    stream.readFully(block, 0, length);
    CRC32C checksum = new CRC32C();
    checksum.update(block, 0, length);
    if ((int) checksum.getValue() != expectedChecksum) {
      throw new HistoryFormatException("a block's checksum does not match its content");
    }
    position = 0;
    limit = length;
  }
}
