package dev.marisol.checker.bound;

import dev.marisol.checker.bound.Resource.Overload;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Finds, in one history, the reads that need a booking node although the gateways have edge caches.
 *
 * <p>No control foresees the arrivals. So in the mean the edge caches answer the most reads if
 * those that a request tries hold the most probable keys, and every other key is <em>uncommon</em>.
 * A read of such a key may still share the call of an earlier one, which stays open for at most the
 * rider's timeout.
 */
final class UncommonReads {
  /** Chance alone exceeds this many standard deviations once in 30,000 times. */
  private static final double STANDARD_DEVIATION_COUNT = 4;

  private final long timeoutNanos;

  /** Each arrival time is shifted left by one bit, which says whether the read is demand. */
  private final Long2ObjectOpenHashMap<LongArrayList> arrivalsByKey =
      new Long2ObjectOpenHashMap<>();

  UncommonReads(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Returns how many of {@code readCount} reads of uncommon keys a cache of other keys can save by
   * chance. Its gain is the difference of two Poisson counts, and the variance of each is at most
   * {@code readCount} where their means are equal.
   */
  static double getAllowance(double readCount) {
    return STANDARD_DEVIATION_COUNT * Math.sqrt(2 * readCount);
  }

  /** Reduces each of {@code overloads} by the allowance for its bins of {@code readCounts}. */
  static List<Overload> subtractAllowances(List<Overload> overloads, int[] readCounts) {
    return overloads.stream()
        .map(
            overload -> {
              int firstBin = overload.firstBin();
              int lastBin = overload.lastBin();
              long count = Arrays.stream(readCounts, firstBin, lastBin + 1).asLongStream().sum();
              return new Overload(
                  firstBin, lastBin, overload.loss() - getAllowance((double) count));
            })
        .filter(overload -> overload.loss() > 0)
        .toList();
  }

  /** Adds a read. One that is not {@code isDemand} only opens a call that later ones may share. */
  void addRead(long key, long arrivalNanos, boolean isDemand) {
    arrivalsByKey
        .computeIfAbsent(key, unused -> new LongArrayList(2))
        .add(arrivalNanos << 1 | (isDemand ? 1 : 0));
  }

  /** Passes on the arrival of each read that needs a call of its own, and frees all reads. */
  void drainReads(LongConsumer consumer) {
    for (LongArrayList arrivals : arrivalsByKey.values()) {
      arrivals.unstableSort(null);
      for (int index = 0; index < arrivals.size(); index++) {
        long arrivalNanos = arrivals.getLong(index) >> 1;
        boolean isDemand = (arrivals.getLong(index) & 1) == 1;
        if (isDemand
            && (index == 0 || arrivalNanos - (arrivals.getLong(index - 1) >> 1) > timeoutNanos)) {
          consumer.accept(arrivalNanos);
        }
      }
    }
    arrivalsByKey.clear();
  }
}
