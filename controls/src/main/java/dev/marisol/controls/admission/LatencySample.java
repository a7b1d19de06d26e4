package dev.marisol.controls.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latency of one request, and the concurrency at which it started. Guarded by the lock of its
 * {@link GateQueue}.
 */
final class LatencySample {
  /** Tests are made on single requests, and on the slowest of this many. */
  static final int BLOCK_SIZE = 8;

  static final Comparator<LatencySample> BY_CONCURRENCY =
      (first, second) -> Integer.compare(first.concurrency, second.concurrency);

  final Partition partition;
  final int concurrency;
  final long startNanos;

  /** The caller's timeout, or {@code Deadline.NEVER}. */
  final long timeoutNanos;

  /** The partition's mean service time at the start, or 0 if it had none. */
  final long expectedNanos;

  /** Whether neither this request nor a later one of its partition has ended. */
  boolean isPending;

  /** Whether the request may be waiting for an event, without a thread. */
  boolean isAsynchronous;

  /** Negative until the request completes. */
  long latencyNanos = -1;

  /** Whether the latency says nothing about this gate, as that of a discarded permit. */
  boolean isIgnored;

  /** The request that a {@link KneeEstimator} compares with this one. */
  @Nullable LatencySample paired;

  /** Whether it has waited for a resource with a limit of its own. Latency excludes that time. */
  boolean hasPaused;

  private int pauseCount;
  private long pauseStartNanos;
  private long pausedNanos;

  LatencySample(Partition partition, int concurrency, long startNanos, long timeoutNanos) {
    this.partition = partition;
    this.concurrency = concurrency;
    this.startNanos = startNanos;
    this.timeoutNanos = timeoutNanos;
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

  static List<LatencySample> sortByConcurrency(List<LatencySample> samples) {
    List<LatencySample> sorted = new ArrayList<>(samples);
    sorted.sort(BY_CONCURRENCY);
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

  /**
   * Returns the share of {@code samples} that ran past their timeout, among those that started long
   * enough ago to tell. It is NaN if they are too few.
   */
  static double computeLateShare(List<LatencySample> samples, long nowNanos) {
    int dueCount = 0;
    int lateCount = 0;
    for (LatencySample sample : samples) {
      if (!sample.isIgnored && nowNanos - sample.startNanos > sample.timeoutNanos) {
        dueCount++;
        lateCount += sample.getMinLatencyNanos(nowNanos) > sample.timeoutNanos ? 1 : 0;
      }
    }
    return dueCount < BLOCK_SIZE ? Double.NaN : (double) lateCount / dueCount;
  }

  boolean isMeasured() {
    return latencyNanos >= 0 && !isIgnored;
  }

  long getMinLatencyNanos(long nowNanos) {
    return latencyNanos >= 0 ? latencyNanos : getAgeNanos(nowNanos);
  }

  /** Returns the time since the start, without pauses. */
  long getAgeNanos(long nowNanos) {
    return (pauseCount > 0 ? pauseStartNanos : nowNanos) - startNanos - pausedNanos;
  }

  /** Pauses may overlap. Each needs a call of {@link #endPause}. */
  void startPause(long nowNanos) {
    hasPaused = true;
    if (pauseCount++ == 0) {
      pauseStartNanos = nowNanos;
    }
  }

  void endPause(long nowNanos) {
    if (--pauseCount == 0) {
      pausedNanos += nowNanos - pauseStartNanos;
    }
  }

  /**
   * Returns whether it is known that this latency exceeds that of {@code other} by over {@code
   * marginNanos}. A running request's latency is at least its age.
   */
  boolean isSlowerThan(LatencySample other, double marginNanos, long nowNanos) {
    return other.latencyNanos >= 0
        && (double) (getMinLatencyNanos(nowNanos) - other.latencyNanos) > marginNanos;
  }

  /**
   * Returns 1 if it is known that this latency is over {@code ratio} times that of {@code other},
   * -1 if it is known to be less, and otherwise 0.
   */
  int compareRatio(LatencySample other, double ratio, long nowNanos) {
    if (isSlowerThan(other, (ratio - 1) * other.latencyNanos, nowNanos)) {
      return 1;
    }
    return other.isSlowerThan(this, (1 / ratio - 1) * latencyNanos, nowNanos) ? -1 : 0;
  }

  /** Returns whether it is known that latency rises to {@code higher} by {@code elasticity}. */
  boolean risesTo(LatencySample higher, double elasticity, long nowNanos) {
    // The comparison without a margin saves most calls of pow.
    return concurrency < higher.concurrency
        && higher.isSlowerThan(this, 0, nowNanos)
        && higher.isSlowerThan(this, latencyNanos * computeRise(higher, elasticity), nowNanos);
  }

  /** Returns by what share latency rises from here to {@code higher}, at {@code elasticity}. */
  double computeRise(LatencySample higher, double elasticity) {
    return StrictMath.pow((double) higher.concurrency / concurrency, elasticity) - 1;
  }
}
