package dev.marisol.controls.retry;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;

/**
 * The latencies of the last one to two seconds, in four buckets per power of two. Not thread-safe.
 */
final class LatencyHistogram {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);
  private static final int SUB_BUCKET_BITS = 2;
  private static final int SUB_BUCKET_COUNT = 1 << SUB_BUCKET_BITS;
  private static final int BUCKET_COUNT = SUB_BUCKET_COUNT * Long.SIZE;

  private int[] counts = new int[BUCKET_COUNT];
  private int[] previousCounts = new int[BUCKET_COUNT];
  private long windowStartNanos;

  LatencyHistogram(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void recordLatency(long latencyNanos, long nowNanos) {
    rotateWindows(nowNanos);
    long value = Math.max(SUB_BUCKET_COUNT, latencyNanos);
    int shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(value) - SUB_BUCKET_BITS;
    counts[shift * SUB_BUCKET_COUNT + (int) (value >> shift) - SUB_BUCKET_COUNT]++;
  }

  /** Returns the upper bound of the bucket that holds {@code quantile}, or 0 without samples. */
  long getQuantileNanos(double quantile, long nowNanos) {
    rotateWindows(nowNanos);
    long sampleCount = 0;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      sampleCount += counts[index] + previousCounts[index];
    }
    long excludedCount = (long) ((1 - quantile) * sampleCount);
    for (int index = BUCKET_COUNT - 1; index >= 0; index--) {
      excludedCount -= counts[index] + previousCounts[index];
      if (excludedCount < 0) {
        return (SUB_BUCKET_COUNT + index % SUB_BUCKET_COUNT + 1L) << (index / SUB_BUCKET_COUNT);
      }
    }
    return 0;
  }

  private void rotateWindows(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    for (long step = Math.min(2, elapsedNanos / WINDOW_NANOS); step > 0; step--) {
      int[] oldest = previousCounts;
      previousCounts = counts;
      counts = oldest;
      Arrays.fill(counts, 0);
    }
    windowStartNanos = nowNanos;
  }
}
