package dev.marisol.controls.cache;

import dev.marisol.controls.Priority;

/**
 * Ranks keys by how often they were requested recently, so that scarce fills go to the keys that
 * will save the most misses. Thread-safe; a racing increment may be lost, which an estimate can
 * bear.
 *
 * <p>A count-min sketch (Cormode and Muthukrishnan, 2005) with conservative update. A key's two
 * counters share a cache line, and all counters are halved periodically, as in TinyLFU.
 */
public final class PopularityEstimator {
  private static final int MAX_COUNT = 127;
  private static final int LINE_MASK = 63;
  private static final int COUNTERS_PER_KEY = 8;
  private static final int MAX_KEY_COUNT = 1 << 21;
  private static final int REQUESTS_PER_COUNTER = 8;

  private final byte[] counters;
  private int requestCount;

  /**
   * Creates an estimator that takes 8 to 16 bytes for each of {@code expectedKeyCount} keys, up to
   * 16 MiB.
   */
  public PopularityEstimator(int expectedKeyCount) {
    if (expectedKeyCount < 1) {
      throw new IllegalArgumentException(
          "expectedKeyCount must be at least 1, got " + expectedKeyCount);
    }
    int minLength =
        Math.max(LINE_MASK + 1, COUNTERS_PER_KEY * Math.min(expectedKeyCount, MAX_KEY_COUNT));
    counters = new byte[Integer.highestOneBit(2 * minLength - 1)];
  }

  /** Counts one request for the key with {@code keyHash}, and returns its count, from 1 to 127. */
  public int recordRequest(int keyHash) {
    long hash = mixBits(keyHash);
    int firstIndex = (int) (hash >>> 32) & (counters.length - 1);
    int secondIndex = firstIndex ^ (((int) (hash >>> 26) & LINE_MASK) | 1);
    int count = Math.min(MAX_COUNT, Math.min(counters[firstIndex], counters[secondIndex]) + 1);
    counters[firstIndex] = (byte) Math.max(counters[firstIndex], count);
    counters[secondIndex] = (byte) Math.max(counters[secondIndex], count);
    if (++requestCount >= REQUESTS_PER_COUNTER * counters.length) {
      requestCount = 0;
      for (int index = 0; index < counters.length; index++) {
        counters[index] = (byte) (counters[index] >> 1);
      }
    }
    return count;
  }

  static long mixBits(long value) {
    long hash = (value + 1) * 0x9E3779B97F4A7C15L;
    return (hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L;
  }

  /**
   * Returns the priority of a fill for a key with {@code count} requests, on a logarithmic scale.
   */
  public static Priority toPriority(int count) {
    return Priority.ofRank(Math.log(count) / Math.log(MAX_COUNT));
  }
}
