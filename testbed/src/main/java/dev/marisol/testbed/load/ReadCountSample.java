package dev.marisol.testbed.load;

import dev.marisol.controls.cache.PopularityEstimator;
import dev.marisol.services.availability.WarmState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The counts of a node's {@link PopularityEstimator} in the steady state, midway between two
 * halvings.
 *
 * @param keys most read first
 * @param counts parallel to {@code keys}
 */
record ReadCountSample(IntList keys, IntList counts) {
  /** Halving leaves a count with 5/9 of the variance of a Poisson variable of the same mean. */
  private static final double VARIANCE_RATIO = 5.0 / 9;

  private static final double MIN_GAUSSIAN_MEAN = 12;

  /** Samples a node that reads each of {@code ownKeys} in proportion to its {@code weight}. */
  static ReadCountSample of(
      IntList ownKeys, IntToDoubleFunction weight, int trackedKeyCount, RandomGenerator random) {
    double readsPerWeight =
        0.75
            * PopularityEstimator.getSampleSize(trackedKeyCount)
            / ownKeys.intStream().mapToDouble(weight).sum();
    long[] sorted = new long[ownKeys.size()];
    for (int index = 0; index < sorted.length; index++) {
      int key = ownKeys.getInt(index);
      double count =
          VARIANCE_RATIO
              * samplePoisson(readsPerWeight * weight.applyAsDouble(key) / VARIANCE_RATIO, random);
      sorted[index] = (-(long) (count + random.nextDouble()) << 32) | key;
    }
    Arrays.sort(sorted);
    return new ReadCountSample(
        IntArrayList.toList(Arrays.stream(sorted).mapToInt(pair -> (int) pair)),
        IntArrayList.toList(Arrays.stream(sorted).mapToInt(pair -> (int) -(pair >> 32))));
  }

  /** Returns the state of a node with these counts and the given entries. */
  WarmState toState(IntList cachedKeys, LongArrayList remainingTtlNanos) {
    int readKeyCount = (int) counts.intStream().filter(count -> count > 0).count();
    return new WarmState(
        cachedKeys,
        remainingTtlNanos,
        keys.subList(0, readKeyCount),
        counts.subList(0, readKeyCount));
  }

  private static double samplePoisson(double mean, RandomGenerator random) {
    if (mean >= MIN_GAUSSIAN_MEAN) {
      return Math.max(0, random.nextGaussian(mean, Math.sqrt(mean)));
    }
    int count = 0;
    for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
      count++;
    }
    return count;
  }
}
