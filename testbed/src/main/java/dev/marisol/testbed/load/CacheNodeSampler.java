package dev.marisol.testbed.load;

import dev.marisol.services.availability.WarmState;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.ReadPattern;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Samples the stationary state of a cache node under Poisson reads. Only eviction removes an entry,
 * so a node with room for all its keys holds them all, many of them expired.
 *
 * <p>A key read {@code r} times a second is within its TTL with probability {@code r * ttl / (1 + r
 * * ttl)}. The reads of a journey count as one cluster, which begins as a single read would.
 */
record CacheNodeSampler(
    KeyDistribution distribution,
    ReadPattern reads,
    OpenJourneyReads openReads,
    Scenario.Cache cache,
    RandomGenerator random) {
  /** Returns the entries of the node that owns {@code ownKeys}, least recently read first. */
  WarmState sampleMostRecent(IntList ownKeys) {
    double[] idleSeconds = ownKeys.intStream().mapToDouble(this::sampleIdleSeconds).toArray();
    int[] order = IntStream.range(0, idleSeconds.length).toArray();
    DoubleArrays.radixSortIndirect(order, idleSeconds, /* stable= */ false);
    int entryCount = Math.min(order.length, cache.maxEntries());
    double evictionSeconds =
        entryCount < order.length ? idleSeconds[order[entryCount]] : Double.POSITIVE_INFINITY;
    IntList keys = new IntArrayList();
    LongArrayList ttlNanos = new LongArrayList();
    for (int rank = entryCount - 1; rank >= 0; rank--) {
      int key = ownKeys.getInt(order[rank]);
      keys.add(key);
      ttlNanos.add(sampleTtlNanos(key, idleSeconds[order[rank]], evictionSeconds));
    }
    return new WarmState(keys, ttlNanos, List.of(), List.of());
  }

  /** Returns the entries of a node that evicts by {@code counts}. */
  WarmState sampleMostFrequent(ReadCountSample counts) {
    IntList keys = counts.keys().subList(0, Math.min(counts.keys().size(), cache.maxEntries()));
    LongStream ttlNanos =
        keys.intStream()
            .mapToLong(
                key -> sampleTtlNanos(key, sampleIdleSeconds(key), Double.POSITIVE_INFINITY));
    return counts.toState(keys, LongArrayList.toList(ttlNanos));
  }

  private double sampleIdleSeconds(int key) {
    // The last reads of the clusters that have ended form a Poisson process.
    return Math.min(
        openReads.getIdleSeconds(key),
        random.nextExponential() / (reads.clusterRate() * distribution.getProbability(key)));
  }

  private long sampleTtlNanos(int key, double idleSeconds, double evictionSeconds) {
    double rate = reads.getIndependentRate(distribution.getProbability(key));
    double ageSeconds =
        idleSeconds == openReads.getIdleSeconds(key)
            ? openReads.getAgeSeconds(key)
            : sampleAgeSeconds();
    double ttlAtLastRead = sampleTtlAtRead(rate, evictionSeconds) - ageSeconds;
    if (ttlAtLastRead < 0 && ageSeconds > 0) {
      // The entry expired during the cluster, and the next read by anyone filled it again.
      double waitSeconds =
          Math.min(
              random.nextDouble() * reads.meanGapSeconds(),
              random.nextExponential() / (reads.readRate() * distribution.getProbability(key)));
      ttlAtLastRead =
          cache.getEntryLifetime().toNanos() / 1e9 + Math.min(0, ttlAtLastRead + waitSeconds);
    }
    double ttlSeconds = ttlAtLastRead - idleSeconds;
    // How long ago an entry expired matters only within the staleness bound.
    return Math.max((long) (ttlSeconds * 1e9), -cache.maxStaleness().toNanos());
  }

  /**
   * A read either fills the entry or hits one of an earlier fill, which has since survived each gap
   * between reads that could have exceeded {@code evictionSeconds}.
   */
  private double sampleTtlAtRead(double rate, double evictionSeconds) {
    double lifetimeSeconds = cache.getEntryLifetime().toNanos() / 1e9;
    double evictionRate = Math.max(1e-12, rate * StrictMath.exp(-rate * evictionSeconds));
    double evictedShare = -StrictMath.expm1(-evictionRate * lifetimeSeconds);
    double hitsPerFill = (rate - evictionRate) * evictedShare / evictionRate;
    return random.nextDouble() * (1 + hitsPerFill) < 1
        ? lifetimeSeconds
        : lifetimeSeconds + StrictMath.log1p(-random.nextDouble() * evictedShare) / evictionRate;
  }

  /** Returns {@link ReadPattern.Cluster#finalAgeSeconds} of a random cluster. */
  private double sampleAgeSeconds() {
    List<ReadPattern.Cluster> clusters = reads.clusters();
    double remainingRate = clusters.size() == 1 ? 0 : random.nextDouble() * reads.clusterRate();
    int index = 0;
    while (index < clusters.size() - 1 && remainingRate >= clusters.get(index).rate()) {
      remainingRate -= clusters.get(index++).rate();
    }
    return clusters.get(index).finalAgeSeconds();
  }
}
