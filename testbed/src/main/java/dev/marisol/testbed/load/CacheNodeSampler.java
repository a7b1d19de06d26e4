package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Samples the stationary state of a cache node under Poisson reads. Only eviction removes an entry,
 * so a node with room for all its keys holds them all, many of them expired.
 */
record CacheNodeSampler(
    KeyDistribution distribution, double readRate, Scenario.Cache cache, RandomGenerator random) {
  /** Returns the entries of the node that owns {@code ownKeys}, least recently read first. */
  CachePreload.Entries sampleEntries(IntList ownKeys) {
    double[] idleSeconds =
        ownKeys.intStream().mapToDouble(key -> random.nextExponential() / getRate(key)).toArray();
    int[] order = IntStream.range(0, idleSeconds.length).toArray();
    IntArrays.quickSort(
        order, (left, right) -> Double.compare(idleSeconds[left], idleSeconds[right]));
    int entryCount = Math.min(order.length, cache.maxEntries());
    double evictionSeconds =
        entryCount < order.length ? idleSeconds[order[entryCount]] : Double.POSITIVE_INFINITY;
    CachePreload.Entries entries =
        new CachePreload.Entries(new IntArrayList(), new LongArrayList());
    for (int rank = entryCount - 1; rank >= 0; rank--) {
      int key = ownKeys.getInt(order[rank]);
      double ttlSeconds =
          sampleTtlAtLastRead(getRate(key), evictionSeconds) - idleSeconds[order[rank]];
      entries.keys().add(key);
      // How long ago an entry expired matters only within the staleness bound.
      entries
          .remainingTtlNanos()
          .add(Math.max((long) (ttlSeconds * 1e9), -cache.maxStaleness().toNanos()));
    }
    return entries;
  }

  /**
   * A read either fills the entry or hits one of an earlier fill, which has since survived each gap
   * between reads that could have exceeded {@code evictionSeconds}.
   */
  private double sampleTtlAtLastRead(double rate, double evictionSeconds) {
    double lifetimeSeconds = cache.getEntryLifetime().toNanos() / 1e9;
    double evictionRate = Math.max(1e-12, rate * StrictMath.exp(-rate * evictionSeconds));
    double evictedShare = -StrictMath.expm1(-evictionRate * lifetimeSeconds);
    double hitsPerFill = (rate - evictionRate) * evictedShare / evictionRate;
    return random.nextDouble() * (1 + hitsPerFill) < 1
        ? lifetimeSeconds
        : lifetimeSeconds + StrictMath.log1p(-random.nextDouble() * evictedShare) / evictionRate;
  }

  private double getRate(int key) {
    return readRate * distribution.getProbability(key);
  }
}
