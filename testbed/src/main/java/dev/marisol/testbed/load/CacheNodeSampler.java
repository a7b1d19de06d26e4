package dev.marisol.testbed.load;

import dev.marisol.services.availability.WarmState;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Samples the stationary state of a cache node. Only eviction removes an entry, so a node with room
 * for all its keys holds them all, many of them expired.
 */
record CacheNodeSampler(KeyHistory history, Scenario.Cache cache, RandomGenerator random) {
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
    return new WarmState(keys, ttlNanos, IntList.of(), IntList.of());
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
    return history.sampleIdleSeconds(key, random);
  }

  private long sampleTtlNanos(int key, double idleSeconds, double evictionSeconds) {
    double ttlSeconds = history.sampleTtlAtLastRead(key, evictionSeconds, random) - idleSeconds;
    // How long ago an entry expired matters only within the staleness bound.
    return Math.max((long) (ttlSeconds * 1e9), -cache.maxStaleness().toNanos());
  }
}
