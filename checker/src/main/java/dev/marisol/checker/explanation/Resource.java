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
record Resource(String name, Tier tier, int group, List<Integer> nodes, ClusterSamples samples) {
  private static final double SATURATED_UTILIZATION = 0.95;

  static List<Resource> listResources(RunEvents events) {
    ClusterSamples samples = events.samples();
    List<Resource> resources = new ArrayList<>();
    for (int shard = 0; shard < events.run().countGroups(Tier.STORE); shard++) {
      resources.add(
          new Resource("store-" + shard, Tier.STORE, shard, samples.getReplicas(shard), samples));
    }
    for (int index = 0; index < events.run().nodes().size(); index++) {
      RunDescription.Node node = events.run().nodes().get(index);
      if (node.tier() != Tier.STORE) {
        resources.add(
            new Resource(node.name(), node.tier(), node.group(), List.of(index), samples));
      }
    }
    return resources;
  }

  static Optional<Resource> findBusiest(List<Resource> resources, Interval interval) {
    return resources.stream()
        .max(Comparator.comparingDouble(resource -> resource.getUtilization(interval)));
  }

  double getRate(SampledMetric counter, Interval interval) {
    return samples.sumIncreases(nodes, counter, interval) / interval.getLengthSeconds();
  }

  double getUtilization(Interval interval) {
    return Math.min(1, Nanos.toSeconds(getRate(SampledMetric.BUSY_NANOS, interval)));
  }

  boolean isSaturated(Interval interval) {
    return getUtilization(interval) >= SATURATED_UTILIZATION;
  }

  /** Shards behind one exhausted pool saturate in turn, so that none is busy all the time. */
  boolean isOverloaded(Interval interval) {
    return isSaturated(interval) || isServingAbandonedWork(interval);
  }

  boolean isServingAbandonedWork(Interval interval) {
    return getAbandonedShare(interval) > 0.5;
  }

  /** Returns the rate at which the resource served while it was busy. */
  double getCapacity(Interval interval) {
    return getRate(SampledMetric.SERVED, interval) / getUtilization(interval);
  }

  double getAbandonedShare(Interval interval) {
    return getRate(SampledMetric.WASTED, interval) / getRate(SampledMetric.SERVED, interval);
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
