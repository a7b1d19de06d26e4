package dev.marisol.checker.explanation;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.OverloadCause;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import dev.marisol.checker.verdict.RunEvents;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The demand on one resource at the end of a run, per second. Requests that wait in an earlier tier
 * count, since they replace whatever is removed from the resource's own queue.
 *
 * @param healthyRate what the requests would demand of a healthy chain
 * @param originalRate what they demand with the cache as it is, without retries
 * @param eventualRate the same once all entries have expired, if fills are being lost
 * @param retryFactor the attempts that each of those makes, over all layers
 * @param connectionRate new rider connections beyond those of a healthy chain
 */
record Demand(
    double capacity,
    double healthyRate,
    double originalRate,
    double eventualRate,
    double retryFactor,
    double connectionRate) {
  /** A backlog drains too slowly, or not at all, above this share of the capacity. */
  static final double SUSTAINING_SHARE = 0.95;

  /** A smaller increase of the demand is within the error of its estimate. */
  private static final double MIN_INCREASE = 1.1;

  static Demand measureDemand(
      Resource resource, RunEvents events, Traffic traffic, ShardTraffic shards) {
    Interval before = events.getPreTriggerPeriod().trimLastSample();
    Interval last = events.getFinalPeriod().trimLastSample();
    RequestCounts requests = traffic.getRequests();
    double requestRate = requests.requests().getRate(last);
    double growth = requestRate / requests.requests().getRate(before);
    double resendRate = Math.max(0, traffic.getAttempts().getRate(last) - requestRate);
    if (resource.tier() != Tier.STORE) {
      return measureNodeDemand(
          resource, events, before, last, growth, 1 + resendRate / requestRate);
    }
    RequestCounts reads = shards.getReads(resource.group());
    RequestCounts bookings = shards.getBookings(resource.group());
    double firstRate = resource.getRate(SampledMetric.STORE_FIRST_ARRIVALS, last);
    double healthyRate =
        growth
            * events.run().finalQueryRatio()
            * resource.getRate(SampledMetric.STORE_FIRST_ARRIVALS, before);
    // Only lost requests are retried, and the store takes a retry for a first attempt.
    double resendFactor = 1 + resendRate / Math.max(1, requests.getLostRate(last));
    double hitRatio = events.samples().getHitRatio(last);
    // Retried misses depress the hit ratio, but each query is of a lost request or is useful.
    double queryRate =
        Math.min(
            bookings.requests().getRate(last)
                + reads.requests().getRate(last) * (hitRatio > 0 ? 1 - hitRatio : 1),
            bookings.getLostRate(last)
                + reads.getLostRate(last)
                + resource.getRate(SampledMetric.SERVED, last)
                - resource.getRate(SampledMetric.WASTED, last));
    double missRate =
        Math.min(
            reads.requests().getRate(last),
            Math.max(queryRate, firstRate / resendFactor) - healthyRate);
    double originalRate = healthyRate + Math.max(0, missRate);
    return new Demand(
        resource.isOutOfCpu(last)
            ? measureCpuCapacity(resource, before, last)
            : resource.getCapacity(last),
        healthyRate,
        originalRate,
        resource.isServingAbandonedWork(last)
            ? Math.max(
                originalRate, reads.requests().getRate(last) + bookings.requests().getRate(last))
            : originalRate,
        resendFactor
            * Math.max(
                1, resource.getRate(SampledMetric.STORE_ARRIVALS, last) / Math.max(1, firstRate)),
        0);
  }

  private static Demand measureNodeDemand(
      Resource node,
      RunEvents events,
      Interval before,
      Interval last,
      double growth,
      double resendFactor) {
    double tierRateBefore =
        Math.max(1, node.samples().getRate(node.tier(), SampledMetric.REQUESTS, before));
    double arrivalFactor =
        node.samples().getRate(node.tier(), SampledMetric.REQUESTS, last)
            / (growth * tierRateBefore);
    double nodeRate = node.getRate(SampledMetric.REQUESTS, last);
    // A lasting fault can move load between nodes. Any other change of a node's share is retries.
    double healthyRate =
        events.faults().stream()
                .anyMatch(fault -> fault.overlaps(last.startNanos(), last.endNanos()))
            ? nodeRate / arrivalFactor
            : growth * Math.max(1, node.getRate(SampledMetric.REQUESTS, before));

    double connectionRate =
        Math.max(
            0,
            node.getRate(SampledMetric.CONNECTIONS_ACCEPTED, last)
                - growth * node.getRate(SampledMetric.CONNECTIONS_ACCEPTED, before));
    return new Demand(
        node.isOutOfCpu(last)
            ? measureCpuCapacity(node, before, last)
            : node.getCapacity(last) + connectionRate / node.getUtilization(last),
        healthyRate,
        healthyRate,
        healthyRate,
        Math.max(resendFactor, nodeRate / healthyRate),
        connectionRate);
  }

  /**
   * Returns the most that the resource has shown it can serve. What it serves at the end is no
   * measure, since refusals and connections take their share of the same CPU.
   */
  private static double measureCpuCapacity(Resource resource, Interval before, Interval last) {
    return LongStream.iterate(
            before.startNanos(), time -> time < last.endNanos(), time -> time + Nanos.SECOND)
        .mapToObj(time -> new Interval(time, time + Nanos.SECOND))
        .mapToDouble(second -> resource.getRate(SampledMetric.SERVED, second))
        .reduce(resource.getCapacity(before), Math::max);
  }

  /** Returns this demand on a resource that has shown that it cannot serve more than all of it. */
  Demand limitCapacityToDemand() {
    return new Demand(
        Math.min(capacity, getTotalRate()),
        healthyRate,
        originalRate,
        eventualRate,
        retryFactor,
        connectionRate);
  }

  double getTotalRate() {
    return originalRate * retryFactor + connectionRate;
  }

  /**
   * Returns how long the healthy demand would take to drain a backlog; infinite if it would not.
   */
  double getDrainNanos(double backlogNanos) {
    return backlogNanos / Math.max(0, 1 - healthyRate / capacity);
  }

  Map<OverloadCause, Double> computeShares() {
    Map<OverloadCause, Double> shares = new EnumMap<>(OverloadCause.class);
    shares.put(OverloadCause.RETRIES, originalRate * (retryFactor - 1));
    shares.put(OverloadCause.LOST_FILLS, originalRate - healthyRate);
    shares.put(OverloadCause.RECONNECTIONS, connectionRate);
    shares.put(OverloadCause.EXCESS_LOAD, healthyRate);
    shares.replaceAll((cause, rate) -> rate / getTotalRate());
    return shares;
  }

  /**
   * Returns each cause that raises the demand above the healthy one, even if it stays under the
   * capacity.
   */
  List<OverloadCause> findIncreases() {
    return List.copyOf(computeRatesAlone().keySet());
  }

  /** Returns the demand with each cause alone, for the causes that raise it. */
  private Map<OverloadCause, Double> computeRatesAlone() {
    Map<OverloadCause, Double> ratesAlone = new EnumMap<>(OverloadCause.class);
    ratesAlone.put(OverloadCause.RETRIES, healthyRate * retryFactor);
    ratesAlone.put(OverloadCause.LOST_FILLS, eventualRate);
    ratesAlone.put(OverloadCause.RECONNECTIONS, healthyRate + connectionRate);
    ratesAlone.values().removeIf(rate -> rate < MIN_INCREASE * healthyRate);
    return ratesAlone;
  }

  /**
   * Returns each cause that overloads the resource by itself, or else those that do so together.
   */
  List<OverloadCause> findCauses() {
    Map<OverloadCause, Double> ratesAlone = computeRatesAlone();
    double sustainingRate = SUSTAINING_SHARE * capacity;
    if (healthyRate >= sustainingRate) {
      ratesAlone.put(OverloadCause.EXCESS_LOAD, healthyRate);
    }
    if (getTotalRate() < sustainingRate
        || ratesAlone.values().stream().anyMatch(rate -> rate >= sustainingRate)) {
      ratesAlone.values().removeIf(rate -> rate < sustainingRate);
    }
    return List.copyOf(ratesAlone.keySet());
  }
}
