package dev.marisol.node.process;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/**
 * Encodes each number of a list as its difference from the previous one, in a ZigZag varint as in
 * Protocol Buffers. A warm state's counts are sorted, and so are the keys of one count, so most of
 * them take one byte. See journal/start-up-time.md.
 */
final class DeltaVarints {
  private static final int BITS_PER_BYTE = 7;
  private static final int VALUE_MASK = 0x7f;
  private static final int CONTINUATION_FLAG = 0x80;
  private static final int MAX_BYTES_PER_VALUE = 10;

  private DeltaVarints() {}

  static byte[] encodeValues(int valueCount, IntToLongFunction valueOfIndex) {
    byte[] bytes = new byte[valueCount];
    int length = 0;
    long previous = 0;
    for (int index = 0; index < valueCount; index++) {
      if (bytes.length - length < MAX_BYTES_PER_VALUE) {
        bytes = Arrays.copyOf(bytes, 2 * length + MAX_BYTES_PER_VALUE);
      }
      long delta = valueOfIndex.applyAsLong(index) - previous;
      previous += delta;
      long rest = (delta << 1) ^ (delta >> (Long.SIZE - 1));
      for (; (rest & ~VALUE_MASK) != 0; rest >>>= BITS_PER_BYTE) {
        bytes[length++] = (byte) (rest | CONTINUATION_FLAG);
      }
      bytes[length++] = (byte) rest;
    }
    return Arrays.copyOf(bytes, length);
  }

  static int countValues(byte[] bytes) {
    int count = 0;
    for (byte next : bytes) {
      count += (next & CONTINUATION_FLAG) == 0 ? 1 : 0;
    }
    return count;
  }

  /** Passes each value to {@code consumer}, and throws if {@code bytes} ends within one. */
  static void decodeValues(byte[] bytes, LongConsumer consumer) throws IOException {
    long value = 0;
    long zigZag = 0;
    int shift = 0;
    for (byte next : bytes) {
      zigZag |= (long) (next & VALUE_MASK) << shift;
      shift += BITS_PER_BYTE;
      if ((next & CONTINUATION_FLAG) == 0) {
        value += (zigZag >>> 1) ^ -(zigZag & 1);
        consumer.accept(value);
        zigZag = 0;
        shift = 0;
      }
    }
    if (shift > 0) {
      throw new IOException("a list of " + bytes.length + " bytes ends within a number");
    }
  }
}
