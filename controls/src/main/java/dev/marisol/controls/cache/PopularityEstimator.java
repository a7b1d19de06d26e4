package dev.marisol.controls.cache;

import java.util.Arrays;
import java.util.List;

/**
 * Ranks keys by how often they were requested recently, so that scarce fills go to the keys that
 * will save the most misses. Thread-safe; a racing increment may be lost, which an estimate
 * tolerates.
 *
 * <p>A count-min sketch (Cormode and Muthukrishnan, 2005) with conservative update. A key's two
 * counters are at most 64 bytes apart. As in TinyLFU, all counts are halved whenever their sum
 * reaches the sample size.
 */
public final class PopularityEstimator {
  private static final int MAX_COUNT = Character.MAX_VALUE;
  private static final int LINE_MASK = 31;
  private static final int COUNTERS_PER_KEY = 8;
  private static final int MAX_KEY_COUNT = 1 << 19;
  private static final int REQUESTS_PER_KEY = 128;

  private final char[] counters;
  private final int sampleSize;
  private final PopularityHistogram histogram = new PopularityHistogram();
  private int totalCount;

  /**
   * Creates an estimator that takes 16 to 32 bytes for each of {@code expectedKeyCount} keys, up to
   * 8 MiB.
   */
  public PopularityEstimator(int expectedKeyCount) {
    if (expectedKeyCount < 1) {
      throw new IllegalArgumentException(
          "expectedKeyCount must be at least 1, got " + expectedKeyCount);
    }
    int minLength =
        Math.max(LINE_MASK + 1, COUNTERS_PER_KEY * Math.min(expectedKeyCount, MAX_KEY_COUNT));
    counters = new char[Integer.highestOneBit(2 * minLength - 1)];
    sampleSize = getSampleSize(expectedKeyCount);
  }

  /**
   * Returns the sum of all counts at which an estimator for {@code expectedKeyCount} halves them.
   */
  public static int getSampleSize(int expectedKeyCount) {
    return REQUESTS_PER_KEY * Math.min(expectedKeyCount, MAX_KEY_COUNT);
  }

  /**
   * Counts one request for the key with {@code keyHash}, and returns its count, from 1 to 65,535.
   */
  public int recordRequest(int keyHash) {
    int count = addCount(keyHash, 1);
    histogram.recordRequest(count, totalCount);
    if (totalCount >= sampleSize) {
      totalCount = sampleSize / 2;
      for (int index = 0; index < counters.length; index++) {
        counters[index] = (char) (counters[index] >> 1);
      }
    }
    return count;
  }

  /** Adds {@code count} earlier requests, such as those that a previous process counted. */
  public void restoreCount(int keyHash, int count) {
    if (count < 0) {
      throw new IllegalArgumentException("count must not be negative, got " + count);
    }
    addCount(keyHash, Math.min(count, sampleSize));
  }

  /** Returns the count of the key with {@code keyHash}. */
  public int getCount(int keyHash) {
    long hash = mixBits(keyHash);
    return Math.min(counters[getFirstIndex(hash)], counters[getSecondIndex(hash)]);
  }

  /** Returns the number of recent requests, which is halved together with the counts. */
  public int getTotalCount() {
    return totalCount;
  }

  /** Returns the distribution of recent requests over their keys. */
  public List<KeyGroup> listKeyGroups() {
    return histogram.listGroups();
  }

  /** Forgets every request. */
  public void clear() {
    Arrays.fill(counters, (char) 0);
    totalCount = 0;
    histogram.scaleCounts(0);
  }

  private static long mixBits(long value) {
    long hash = (value + 1) * 0x9E3779B97F4A7C15L;
    return (hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L;
  }

  private int addCount(int keyHash, int addedCount) {
    long hash = mixBits(keyHash);
    int firstIndex = getFirstIndex(hash);
    int secondIndex = getSecondIndex(hash);
    int count =
        Math.min(MAX_COUNT, Math.min(counters[firstIndex], counters[secondIndex]) + addedCount);
    counters[firstIndex] = (char) Math.max(counters[firstIndex], count);
    counters[secondIndex] = (char) Math.max(counters[secondIndex], count);
    totalCount = Math.min(sampleSize, totalCount + addedCount);
    return count;
  }

  private int getFirstIndex(long hash) {
    return (int) (hash >>> 32) & (counters.length - 1);
  }

  private int getSecondIndex(long hash) {
    return getFirstIndex(hash) ^ ((int) (hash >>> 59) | 1);
  }
}
