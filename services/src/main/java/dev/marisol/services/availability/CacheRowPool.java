package dev.marisol.services.availability;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The rows of one table, in large byte arrays and addressed by index. A row is contiguous, so a
 * read costs one cache miss. It holds no reference, so the collector never scans or copies it. See
 * journal/read-path.md.
 */
final class CacheRowPool {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final int rowBytes;
  private final int chunkShift;
  private final IntArrayList freeIndexes = new IntArrayList();

  /** The first chunk doubles until it has the size of the others, so a small table stays small. */
  private byte[][] chunks;

  private int nextIndex;

  CacheRowPool(int seatByteCount) {
    rowBytes = CacheRow.countBytes(seatByteCount);
    chunkShift = 31 - Integer.numberOfLeadingZeros(Math.max(1, MAX_CHUNK_BYTES / rowBytes));
    chunks = new byte[][] {new byte[rowBytes]};
  }

  CacheRow getRow(int index) {
    return new CacheRow(chunks[index >>> chunkShift], getOffset(index));
  }

  /** Returns the index of an unused row, which may still have the content of a released one. */
  int allocateRow() {
    if (!freeIndexes.isEmpty()) {
      return freeIndexes.popInt();
    }
    int chunkIndex = nextIndex >>> chunkShift;
    if (chunkIndex == chunks.length) {
      chunks = Arrays.copyOf(chunks, chunkIndex + 1);
      chunks[chunkIndex] = new byte[rowBytes << chunkShift];
    } else if (getOffset(nextIndex) == chunks[chunkIndex].length) {
      chunks[chunkIndex] = Arrays.copyOf(chunks[chunkIndex], 2 * chunks[chunkIndex].length);
    }
    return nextIndex++;
  }

  void releaseRow(int index) {
    freeIndexes.push(index);
  }

  /** Releases every row, and keeps the memory. Rows are allocated from index 0 again. */
  void releaseAll() {
    freeIndexes.clear();
    nextIndex = 0;
  }

  private int getOffset(int index) {
    return (index & ((1 << chunkShift) - 1)) * rowBytes;
  }
}
