package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The latency of one request, and the concurrency at which it started. Guarded by the lock of its
 * {@link GateQueue}.
 */
final class LatencySample {
  /** Tests are made on single requests, and on the slowest of this many. */
  static final int BLOCK_SIZE = 8;

  static final Comparator<LatencySample> BY_CONCURRENCY =
      Comparator.comparingInt(sample -> sample.concurrency);

  final Partition partition;
  final int concurrency;
  final long startNanos;

  /** Negative until the request completes. */
  long latencyNanos = -1;

  /** Whether the latency says nothing about this gate, as that of a discarded permit. */
  boolean isIgnored;

  LatencySample(Partition partition, int concurrency, long startNanos) {
    this.partition = partition;
    this.concurrency = concurrency;
    this.startNanos = startNanos;
  }

  static Map<Partition, List<LatencySample>> groupByPartition(List<LatencySample> samples) {
    return samples.stream()
        .filter(sample -> !sample.isIgnored)
        .collect(
            Collectors.groupingBy(
                sample -> sample.partition, LinkedHashMap::new, Collectors.toList()));
  }

  /**
   * Returns the slowest of each {@code blockSize} consecutive {@code samples}. Contention that
   * delays only some requests, such as cache misses, shows in those.
   */
  static List<LatencySample> findSlowest(
      List<LatencySample> samples, int blockSize, long nowNanos) {
    Comparator<LatencySample> byLatency =
        Comparator.comparingLong(sample -> sample.getMinLatencyNanos(nowNanos));
    List<LatencySample> slowest = new ArrayList<>();
    for (int end = blockSize; end <= samples.size(); end += blockSize) {
      slowest.add(Collections.max(samples.subList(end - blockSize, end), byLatency));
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
    return StrictMath.pow((double) higher.concurrency / concurrency, elasticity) - 1;
  }
}
