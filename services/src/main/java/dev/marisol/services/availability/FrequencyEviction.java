package dev.marisol.services.availability;

import dev.marisol.controls.cache.PopularityEstimator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/**
 * Keeps the most frequently read keys, after W-TinyLFU (Einziger, Friedman and Manes, 2017). A new
 * key waits in a small LRU window, where it can collect reads. It then replaces a rarely read key
 * only if it has been read more often.
 */
public final class FrequencyEviction implements EvictionPolicy {
  private static final int WINDOW_DIVISOR = 50;

  /** Exceeds the chance differences of counts, so that equally popular keys do not take turns. */
  private static final double WINDOWLESS_ADMISSION_RATIO = 1.5;

  /** How many further keys are compared with the current victim for each candidate. */
  private static final int SAMPLE_COUNT = 4;

  private final IntSupplier maxKeyCount;
  private final int windowDivisor;
  private final double admissionRatio;
  private final PopularityEstimator popularity;
  private final IntLinkedOpenHashSet window = new IntLinkedOpenHashSet();
  private final IntArrayList residents = new IntArrayList();
  private int sampleIndex;
  private int victimIndex;

  /**
   * The caller counts reads in {@code popularity}. {@code maxKeyCount} may change. If it falls
   * below the number of keys, that number stops growing, and {@link #listExcessKeys} says which to
   * remove.
   */
  public FrequencyEviction(IntSupplier maxKeyCount, PopularityEstimator popularity) {
    this(maxKeyCount, popularity, WINDOW_DIVISOR, /* admissionRatio= */ 1);
  }

  /**
   * Creates a policy that admits a key only in place of a much less read one. Its table then does
   * no work for the rare keys that make up most misses.
   */
  public static FrequencyEviction withoutWindow(int maxKeyCount, PopularityEstimator popularity) {
    return new FrequencyEviction(
        () -> maxKeyCount, popularity, Integer.MAX_VALUE, WINDOWLESS_ADMISSION_RATIO);
  }

  private FrequencyEviction(
      IntSupplier maxKeyCount,
      PopularityEstimator popularity,
      int windowDivisor,
      double admissionRatio) {
    this.admissionRatio = admissionRatio;
    this.windowDivisor = windowDivisor;
    this.maxKeyCount = maxKeyCount;
    this.popularity = popularity;
  }

  @Override
  public void recordRead(int key) {

    if (window.contains(key)) {
      window.addAndMoveToLast(key);
    }
  }

  @Override
  public int addKey(int key) {
    int capacity = maxKeyCount.getAsInt();
    window.add(key);
    if (window.size() + residents.size() <= capacity) {
      if (window.size() > capacity / windowDivisor) {
        residents.add(window.removeFirstInt());
      }
      return NO_KEY;
    }
    int candidate = window.removeFirstInt();
    return !residents.isEmpty() && popularity.getCount(candidate) > admissionRatio * sampleVictim()
        ? residents.set(victimIndex, candidate)
        : candidate;
  }

  /** Returns the least read keys, as many as exceed the present {@code maxKeyCount}. */
  public IntSet listExcessKeys() {
    IntArrayList keys = new IntArrayList(residents);
    keys.addAll(window);
    int excessCount = keys.size() - maxKeyCount.getAsInt();
    if (excessCount <= 0) {
      return IntSet.of();
    }
    keys.sort(
        (int first, int second) ->
            Integer.compare(popularity.getCount(first), popularity.getCount(second)));
    return new IntOpenHashSet(keys.subList(0, excessCount));
  }

  @Override
  public void removeKeys(IntPredicate isRemoved) {
    window.removeIf(isRemoved);
    residents.removeIf(isRemoved);
    victimIndex = 0;
  }

  @Override
  public void clear() {
    window.clear();
    residents.clear();

    victimIndex = 0;
  }

  /** Moves {@code victimIndex} to a less read key if the sample has one, and returns its count. */
  private int sampleVictim() {
    int victimCount = popularity.getCount(residents.getInt(victimIndex));
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      sampleIndex = (sampleIndex + 1) % residents.size();
      int count = popularity.getCount(residents.getInt(sampleIndex));
      if (count < victimCount) {
        victimCount = count;
        victimIndex = sampleIndex;
      }
    }
    return victimCount;
  }
}
