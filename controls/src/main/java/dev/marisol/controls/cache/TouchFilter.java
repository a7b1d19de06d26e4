package dev.marisol.controls.cache;

import java.util.Arrays;

/**
 * Selects the first read of each key in each period. Thread-safe: a race or a hash collision costs
 * one selection, and the hash changes with the period.
 */
final class TouchFilter {
  private static final int MAX_WORD_COUNT = 1 << 20;

  private final int periodReadCount;
  private final long[] seenBits;
  private int readCount;
  private long periodIndex;

  TouchFilter(int periodReadCount) {
    this.periodReadCount = periodReadCount;
    this.seenBits = new long[Math.min(MAX_WORD_COUNT, 1 + periodReadCount / 8)];
  }

  boolean isFirstOfPeriod(int keyHash) {
    if (++readCount >= periodReadCount) {
      readCount = 0;
      periodIndex++;
      Arrays.fill(seenBits, 0);
    }
    long hash = PopularityEstimator.mixBits((periodIndex << 32) + keyHash);
    int index = (int) (hash >>> 38) % seenBits.length;
    long bit = 1L << (hash >>> 32);
    boolean isFirst = (seenBits[index] & bit) == 0;
    seenBits[index] |= bit;
    return isFirst;
  }
}
