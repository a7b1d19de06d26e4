package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The latency of one request, and the concurrency at which it started. Guarded by the lock of its
 * {@link GateQueue}.
 */
final class LatencySample {
  /** Tests are made on single requests, and on the slowest of this many. */
  static final int BLOCK_SIZE = 8;

  final Partition partition;
  final int concurrency;
  final long startNanos;

  /** The partition's mean service time at the start, or 0 if it had none. */
  final long expectedNanos;

  /** Whether neither this request nor a later one of its partition has ended. */
  boolean isPending;

  /** Negative until the request completes. */
  long latencyNanos = -1;

  /** Whether the latency says nothing about this gate, as that of a discarded permit. */
  boolean isIgnored;

  LatencySample(Partition partition, int concurrency, long startNanos) {
    this.partition = partition;
    this.concurrency = concurrency;
    this.startNanos = startNanos;
    this.expectedNanos = partition.controller.getServiceTimeNanos();
  }

  static Map<Partition, List<LatencySample>> groupByPartition(List<LatencySample> samples) {
    Map<Partition, List<LatencySample>> groups = new LinkedHashMap<>();
    Partition partition = null;
    List<LatencySample> group = new ArrayList<>();
    for (LatencySample sample : samples) {
      if (sample.isIgnored) {
        continue;
      }
      if (sample.partition != partition) {
        partition = sample.partition;
        group = groups.computeIfAbsent(partition, unused -> new ArrayList<>());
      }
      group.add(sample);
    }
    return groups;
  }

  /** Returns {@code samples}, which must not be empty, after a stable counting sort. */
  static List<LatencySample> sortByConcurrency(List<LatencySample> samples) {
    int min = Integer.MAX_VALUE;
    int max = 0;
    LatencySample[] unsorted = samples.toArray(new LatencySample[0]);
    for (LatencySample sample : unsorted) {
      min = Math.min(min, sample.concurrency);
      max = Math.max(max, sample.concurrency);
    }
    int[] offsets = new int[max - min + 2];
    for (LatencySample sample : unsorted) {
      offsets[sample.concurrency - min + 1]++;
    }
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] += offsets[index - 1];
    }
    List<LatencySample> sorted = new ArrayList<>(samples);
    for (LatencySample sample : unsorted) {
      sorted.set(offsets[sample.concurrency - min]++, sample);
    }
    return sorted;
  }

  /**
   * Returns the slowest of each {@code blockSize} consecutive {@code samples}. Contention that
   * delays only some requests, such as cache misses, shows in those.
   */
  static List<LatencySample> findSlowest(
      List<LatencySample> samples, int blockSize, long nowNanos) {
    List<LatencySample> slowest = new ArrayList<>();
    for (int end = blockSize; end <= samples.size(); end += blockSize) {
      LatencySample max = samples.get(end - blockSize);
      for (int index = end - blockSize + 1; index < end; index++) {
        LatencySample sample = samples.get(index);
        max = sample.getMinLatencyNanos(nowNanos) > max.getMinLatencyNanos(nowNanos) ? sample : max;
      }
      slowest.add(max);
    }
    return slowest;
  }

  private long getMinLatencyNanos(long nowNanos) {
    return latencyNanos >= 0 ? latencyNanos : nowNanos - startNanos;
  }

  /**
   * Returns whether it is known that this latency exceeds that of {@code other} by over {@code
   * marginNanos}. A running request's latency is at least its age.
   */
  boolean isSlowerThan(LatencySample other, double marginNanos, long nowNanos) {
    return other.latencyNanos >= 0
        && (double) (getMinLatencyNanos(nowNanos) - other.latencyNanos) > marginNanos;
  }

  /** Returns by what share latency rises from here to {@code higher}, at {@code elasticity}. */
  double computeRise(LatencySample higher, double elasticity) {
    return Math.pow((double) higher.concurrency / concurrency, elasticity) - 1;
  }
}
