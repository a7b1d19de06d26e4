package dev.marisol.checker.samples;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A growing list of longs with random access. Each block of 64 keeps its minimum, and the
 * differences from it in as few bits as they need, so a constant block takes none. Not thread-safe
 * while it changes.
 */
final class PackedLongs {
  private static final int BLOCK_SIZE = Long.SIZE;

  /** The minimum, and then one word for each bit of the differences' width. */
  private final List<long[]> blocks = new ArrayList<>();

  private final LongArrayList tail = new LongArrayList();
  private int startIndex;

  /** Returns the lowest index that has not been discarded. */
  int getStartIndex() {
    return startIndex;
  }

  /** Returns the number of values added, discarded ones included. */
  int getEndIndex() {
    return (startIndex / BLOCK_SIZE + blocks.size()) * BLOCK_SIZE + tail.size();
  }

  long getLast() {
    return tail.topLong();
  }

  void add(long value) {
    if (tail.size() == BLOCK_SIZE) {
      blocks.add(packTail());
      tail.clear();
    }
    tail.add(value);
  }

  long get(int index) {
    int blockIndex = index / BLOCK_SIZE - startIndex / BLOCK_SIZE;
    if (blockIndex == blocks.size()) {
      return tail.getLong(index % BLOCK_SIZE);
    }
    long[] block = blocks.get(blockIndex);
    int width = block.length - 1;
    if (width == 0) {
      return block[0];
    }
    int bitIndex = index % BLOCK_SIZE * width;
    int wordIndex = 1 + bitIndex / Long.SIZE;
    int shift = bitIndex % Long.SIZE;
    long bits = block[wordIndex] >>> shift;
    if (shift + width > Long.SIZE) {
      bits |= block[wordIndex + 1] << (Long.SIZE - shift);
    }
    return block[0] + (bits & (-1L >>> (Long.SIZE - width)));
  }

  /** Discards the values before the one at {@code index}. Later values keep their indexes. */
  void discardBefore(int index) {
    if (index > startIndex) {
      blocks.subList(0, index / BLOCK_SIZE - startIndex / BLOCK_SIZE).clear();
      startIndex = index;
    }
  }

  private long[] packTail() {
    long[] values = tail.elements();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < BLOCK_SIZE; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    long[] block = new long[1 + width];
    block[0] = min;
    for (int index = 0; width > 0 && index < BLOCK_SIZE; index++) {
      long difference = values[index] - min;
      int wordIndex = 1 + index * width / Long.SIZE;
      int shift = index * width % Long.SIZE;
      block[wordIndex] |= difference << shift;
      if (shift + width > Long.SIZE) {
        block[wordIndex + 1] |= difference >>> (Long.SIZE - shift);
      }
    }
    return block;
  }
}
