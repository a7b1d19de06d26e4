package dev.marisol.controls.cache;

import org.jspecify.annotations.Nullable;

/**
 * Finds keys that have only just become popular. Their long-term counts are low, but their misses
 * follow each other quickly while their loads are refused. The table is direct-mapped, so a
 * collision restarts a streak. Thread-safe; a racing update may be lost.
 */
final class MissStreaks {
  private static final int INDEX_BITS = 14;

  /** The unmarked retries of one or two refused requests must not make a streak. */
  private static final int MIN_MISS_COUNT = 16;

  /** Chance rarely makes a streak this many times faster than its key's long-term rate. */
  private static final double MIN_RATE_RATIO = 8;

  /**
   * The misses of one key since it was last loaded.
   *
   * @param startTotal the {@link PopularityEstimator#getTotalCount} at the first of them
   */
  private record Streak(int keyHash, int missCount, int startTotal) {}

  private final @Nullable Streak[] streaks = new Streak[1 << INDEX_BITS];

  private final PopularityEstimator popularity;

  MissStreaks(PopularityEstimator popularity) {
    this.popularity = popularity;
  }

  /**
   * Counts a miss. Returns {@code requestCount}, or the count that the rate of the streak would
   * have given, if that is much higher.
   */
  int recordMiss(int keyHash, int requestCount) {
    int totalCount = popularity.getTotalCount();
    Streak previous = streaks[getIndex(keyHash)];
    Streak streak =
        previous != null && previous.keyHash() == keyHash && previous.startTotal() <= totalCount
            ? new Streak(keyHash, previous.missCount() + 1, previous.startTotal())
            : new Streak(keyHash, 1, totalCount);
    streaks[getIndex(keyHash)] = streak;
    // One less than the number of intervals gives an unbiased estimate of a Poisson rate.
    double streakCount =
        (streak.missCount() - 2.0) * totalCount / Math.max(1, totalCount - streak.startTotal());
    return streak.missCount() >= MIN_MISS_COUNT && streakCount > MIN_RATE_RATIO * requestCount
        ? (int) Math.min(PopularityEstimator.MAX_COUNT, streakCount)
        : requestCount;
  }

  void endStreak(int keyHash) {
    streaks[getIndex(keyHash)] = null;
  }

  private static int getIndex(int keyHash) {
    return (keyHash * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
  }
}
