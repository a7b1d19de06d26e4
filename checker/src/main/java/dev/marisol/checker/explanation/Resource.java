package dev.marisol.checker.explanation;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.verdict.RunEvents;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** What can saturate: a shard, or one node of another tier. Rates are per second. */
record Resource(
    String name,
    Tier tier,
    int group,
    List<Integer> nodes,
    ClusterSamples samples,
    CpuUse cpu,
    long callerTimeoutNanos) {
  private static final double SATURATED_UTILIZATION = 0.95;

  private static final double EXHAUSTED_CPU_SHARE = 0.9;

  static List<Resource> listResources(RunEvents events) {
    ClusterSamples samples = events.samples();
    List<Resource> resources = new ArrayList<>();
    for (int shard = 0; shard < events.run().countGroups(Tier.STORE); shard++) {
      resources.add(
          create(events, "store-" + shard, Tier.STORE, shard, samples.getReplicas(shard)));
    }
    for (int index = 0; index < events.run().nodes().size(); index++) {
      RunDescription.Node node = events.run().nodes().get(index);
      if (node.tier() != Tier.STORE) {
        resources.add(create(events, node.name(), node.tier(), node.group(), List.of(index)));
      }
    }
    return resources;
  }

  private static Resource create(
      RunEvents events, String name, Tier tier, int group, List<Integer> nodes) {
    long callerTimeoutNanos =
        events.run().tiers().stream()
            .filter(settings -> settings.tier() == tier)
            .mapToLong(RunDescription.TierSettings::callerTimeoutNanos)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return new Resource(
        name,
        tier,
        group,
        nodes,
        events.samples(),
        new CpuUse(events, tier, nodes),
        callerTimeoutNanos);
  }

  static Optional<Resource> findBusiest(List<Resource> resources, Interval interval) {
    return resources.stream()
        .max(Comparator.comparingDouble(resource -> resource.getUtilization(interval)));
  }

  double getRate(SampledMetric counter, Interval interval) {
    return samples.sumIncreases(nodes, counter, interval) / interval.getLengthSeconds();
  }

  /** Returns the busy share of its workers or its loop, or of its CPU limit if that is higher. */
  double getUtilization(Interval interval) {
    double busyShare = Nanos.toSeconds(getRate(SampledMetric.BUSY_NANOS, interval));
    return Math.min(1, Math.max(busyShare, cpu.getShareOfLimit(interval)));
  }

  /** Returns whether it was saturated, and used all of its limit or of its loop's one core. */
  boolean isOutOfCpu(Interval interval) {
    return isSaturated(interval)
        && Math.max(cpu.getShareOfLimit(interval), cpu.getCores(interval)) >= EXHAUSTED_CPU_SHARE;
  }

  /** Returns the share of the requests that it read and then refused. */
  double getRefusedShare(Interval interval) {
    double refusalRate =
        Math.max(
            getRate(SampledMetric.RIDER_FAILURES, interval),
            getRate(SampledMetric.SHED, interval) + getRate(SampledMetric.EXPIRED, interval));
    return Math.min(1, refusalRate / Math.max(1, getRate(SampledMetric.REQUESTS, interval)));
  }

  boolean isSaturated(Interval interval) {
    return getUtilization(interval) >= SATURATED_UTILIZATION;
  }

  /** Shards behind one exhausted pool saturate in turn, so that none is busy all the time. */
  boolean isOverloaded(Interval interval) {
    return isSaturated(interval)
        || (isServingAbandonedWork(interval)
            && getRate(SampledMetric.QUEUE_DELAY_NANOS, interval) > 0);
  }

  /** Returns whether requests waited in its queue until their callers had timed out. */
  boolean isQueueOverTimeout(Interval interval) {
    return getQueueDelayNanos(interval) > callerTimeoutNanos;
  }

  /** Returns whether it was held back by its pool of calls, with workers and CPU to spare. */
  boolean isLimitedByPool(Interval interval) {
    return (tier == Tier.GATEWAY || tier == Tier.BOOKING)
        && !isSaturated(interval)
        && isQueueOverTimeout(interval);
  }

  boolean isServingAbandonedWork(Interval interval) {
    return getAbandonedShare(interval) > 0.5;
  }

  /** Returns the rate at which the resource served while it was busy. */
  double getCapacity(Interval interval) {
    return getRate(SampledMetric.SERVED, interval) / getUtilization(interval);
  }

  double getAbandonedShare(Interval interval) {
    return getRate(SampledMetric.WASTED, interval)
        / Math.max(Double.MIN_NORMAL, getRate(SampledMetric.SERVED, interval));
  }

  /**
   * Returns the mean wait for a worker or, by Little's law, for a slot of the node's pool; NaN if
   * nothing was served.
   */
  double getQueueDelayNanos(Interval interval) {
    double servedRate = getRate(SampledMetric.SERVED, interval);
    if (servedRate * interval.getLengthSeconds() < 1) {
      return Double.NaN;
    }
    // A retry waits for a slot of the pool again.
    double arrivalRate =
        Math.max(servedRate, getRate(SampledMetric.REQUESTS, interval))
            + getRate(SampledMetric.RETRIES, interval);
    long queueLength = samples.sumLevels(nodes, SampledMetric.QUEUE_LENGTH, interval.endNanos());
    return Math.max(
        getRate(SampledMetric.QUEUE_DELAY_NANOS, interval) / servedRate,
        queueLength / arrivalRate * Nanos.SECOND);
  }
}
