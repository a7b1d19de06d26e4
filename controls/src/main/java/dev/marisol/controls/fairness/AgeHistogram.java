package dev.marisol.controls.fairness;

import java.util.Arrays;

/**
 * The ages of the tickets that clients have presented, in steps of 200 ms up to 54 minutes. Older
 * tickets count as that old. Not thread-safe.
 */
final class AgeHistogram {
  private static final long STEP_MILLIS = 200;

  private final int[] counts = new int[1 << 14];
  private int maxIndex;

  void recordAge(long ageMillis) {
    int index = (int) Math.max(0, Math.min(counts.length - 1, ageMillis / STEP_MILLIS));
    counts[index]++;
    maxIndex = Math.max(maxIndex, index);
  }

  /**
   * Returns the highest age that {@code minCount} tickets have reached, or 0 if there are fewer.
   */
  long findAgeMillis(double minCount) {
    long olderCount = 0;
    for (int index = maxIndex; index > 0; index--) {
      olderCount += counts[index];
      if ((double) olderCount >= minCount) {
        return index * STEP_MILLIS;
      }
    }
    return 0;
  }

  void clear() {
    Arrays.fill(counts, 0, maxIndex + 1, 0);
    maxIndex = 0;
  }
}
