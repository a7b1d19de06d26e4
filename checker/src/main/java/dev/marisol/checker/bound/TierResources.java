package dev.marisol.checker.bound;

import dev.marisol.checker.events.RunDescription.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Builds the resources of one tier. Gateways and booking nodes pool their capacity. A shard has
 * that of its best replica, since only its leader serves.
 */
record TierResources(LossBound chain, Tier tier, NodeCapacities capacities) {
  /** More than can arrive in one bin, and small enough that sums stay precise. */
  private static final double MAX_CAPACITY_PER_NANO = 1;

  /** Returns the workers of {@code nodes}, and their CPU, as far as each has a limit. */
  List<Resource> createResources(List<Integer> nodes) {
    int servingCount = tier == Tier.STORE ? 1 : nodes.size();
    Function<List<Integer>, Route> reply = group -> chain.routes.createOutboundRoute(tier, group);
    Resource.Costs workerCosts = capacities.getWorkerCosts(servingCount);
    List<Resource> resources = new ArrayList<>();
    if (capacities.hasWorkers()) {
      // A gateway's workers come before its call.
      Function<List<Integer>, Route> outbound =
          tier == Tier.GATEWAY && !chain.gatewayCaches
              ? group -> chain.routes.createBookingCall(group).append(reply.apply(group))
              : reply;
      resources.add(createResource(nodes, capacities::measureWorkers, outbound, workerCosts));
    }
    if (nodes.stream().noneMatch(capacities::hasCpuLimit)) {
      return resources;
    }
    Resource.Costs cpuCosts = capacities.getCpuCosts(nodes);
    resources.add(createResource(nodes, capacities::measureCpu, reply, cpuCosts));
    if (tier != Tier.STORE
        && capacities.hasWorkers()
        && !nodes.stream().allMatch(capacities::hasCpuLimit)) {
      // Each node is bound by either limit, so the mix of the two is a resource too.
      resources.add(
          createResource(
              nodes,
              node ->
                  capacities.hasCpuLimit(node)
                      ? capacities.measureCpu(node)
                      : capacities.measureWorkers(node),
              reply,
              new Resource.Costs(
                  Math.min(workerCosts.bookingCost(), cpuCosts.bookingCost()),
                  workerCosts.variation(),
                  workerCosts.headStart() + cpuCosts.headStart())));
    }
    return resources;
  }

  private Resource createResource(
      List<Integer> nodes,
      IntFunction<double[]> capacitiesOfNode,
      Function<List<Integer>, Route> outboundOfNodes,
      Resource.Costs costs) {
    TimeBins bins = chain.bins;
    double maxCapacity = MAX_CAPACITY_PER_NANO * (double) bins.widthNanos();
    double[] total = new double[bins.count()];
    for (int node : nodes) {
      double[] own = capacitiesOfNode.apply(node);
      removeUnreachableCapacity(
          own,
          chain.routes.createInboundRoute(tier, List.of(node)),
          outboundOfNodes.apply(List.of(node)));
      Arrays.setAll(
          total,
          bin ->
              Math.min(
                  maxCapacity,
                  tier == Tier.STORE ? Math.max(total[bin], own[bin]) : total[bin] + own[bin]));
    }
    return new Resource(
        bins,
        chain.run.riderTimeoutNanos(),
        total,
        chain.routes.createInboundRoute(tier, nodes),
        outboundOfNodes.apply(nodes),
        costs);
  }

  /** Clears the bins in which no request can be at the node and still get its answer in time. */
  private void removeUnreachableCapacity(double[] own, Route inbound, Route outbound) {
    if (inbound.isInstant() && outbound.isInstant()) {
      return;
    }
    for (int bin = 0; bin < own.length; bin++) {
      long earliestArrivalNanos =
          outbound.getArrival(chain.bins.getStart(bin)) - chain.run.riderTimeoutNanos();
      if (inbound.getArrival(earliestArrivalNanos) > chain.bins.getStart(bin + 1)) {
        own[bin] = 0;
      }
    }
  }
}
