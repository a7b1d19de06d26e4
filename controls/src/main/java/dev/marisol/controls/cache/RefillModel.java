package dev.marisol.controls.cache;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A fluid model of how an emptied {@link LookAsideCache} refills: the source's spare capacity loads
 * the most popular of the missing keys that are being read. See journal/advertised-capacity.md.
 *
 * @param groups all keys, by popularity
 * @param sourceCapacity the queries per second that the source can serve
 * @param writeShare the share of requests that each take a query, whatever is cached
 * @param maxEntries the cache's capacity
 * @param lifetimeSeconds how long an entry can be served under overload; may be infinite
 */
public record RefillModel(
    List<KeyGroup> groups,
    double sourceCapacity,
    double writeShare,
    double maxEntries,
    double lifetimeSeconds) {
  private static final int TIME_STEP_COUNT = 48;
  private static final int BISECTION_STEP_COUNT = 10;

  /**
   * What a refill must achieve.
   *
   * @param answeredShare the share of requests that must be answered after {@code seconds}
   * @param survivingKeyCount how many of the most popular keys are still cached at the start
   */
  public record Goal(double answeredShare, double seconds, double survivingKeyCount) {}

  /** Sorts {@code groups}, most popular first. */
  public RefillModel {
    groups =
        groups.stream()
            .sorted(Comparator.comparingDouble(group -> group.keyCount() / group.readShare()))
            .toList();
  }

  /** Returns the highest request rate, up to {@code maxRate}, at which {@code goal} is met. */
  public double findMaxRate(Goal goal, double maxRate) {
    if (predictAnsweredShare(goal, maxRate) >= goal.answeredShare()) {
      return maxRate;
    }
    double low = Math.min(maxRate, sourceCapacity);
    double high = maxRate;
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double middle = Math.sqrt(low * high);
      if (predictAnsweredShare(goal, middle) >= goal.answeredShare()) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private double predictAnsweredShare(Goal goal, double requestRate) {
    double loadRate = sourceCapacity - writeShare * requestRate;
    // Entries that expire reach their equilibrium within a few lifetimes.
    double stepSeconds = Math.min(goal.seconds(), 4 * lifetimeSeconds) / TIME_STEP_COUNT;
    double[] loadBudgets = new double[TIME_STEP_COUNT];
    Arrays.fill(loadBudgets, Math.max(0, loadRate) * stepSeconds);
    double survivorCount = goal.survivingKeyCount();
    double freeEntryCount = maxEntries;
    double missRate = 0;
    for (KeyGroup group : groups) {
      double keyRate = requestRate * (1 - writeShare) * group.readShare() / group.keyCount();
      double readProbability = -StrictMath.expm1(-keyRate * stepSeconds);
      double cachedCount = Math.min(survivorCount, group.keyCount());
      survivorCount -= cachedCount;
      for (int step = 0; step < TIME_STEP_COUNT; step++) {
        cachedCount -= cachedCount * stepSeconds / lifetimeSeconds;
        double missedCount = (group.keyCount() - cachedCount) * readProbability;
        double loadedCount =
            Math.min(Math.min(missedCount, loadBudgets[step]), freeEntryCount - cachedCount);
        loadBudgets[step] -= loadedCount;
        cachedCount += loadedCount;
      }
      freeEntryCount -= cachedCount;
      missRate +=
          Math.max((group.keyCount() - cachedCount) * keyRate, cachedCount / lifetimeSeconds);
    }
    return 1 - Math.max(0, missRate - loadRate) / requestRate;
  }
}
