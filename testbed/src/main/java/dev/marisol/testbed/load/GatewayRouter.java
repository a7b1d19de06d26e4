package dev.marisol.testbed.load;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.Scheduler;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.FailureRates;
import dev.marisol.controls.routing.OutlierDetector;
import dev.marisol.controls.routing.Route;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.settings.Tier;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the gateway for each attempt of a rider, and calls it. Confined to one loop. */
final class GatewayRouter {

  private final List<? extends Caller> gateways;
  private final @Nullable EndpointSelector selector;
  private final FailureRates shedRates;

  /** Creates a router that monitors the gateways if {@code failover} is not null. */
  GatewayRouter(List<Caller> clients, @Nullable FailoverTimes failover, Scheduler scheduler) {
    shedRates = new FailureRates(clients.size(), CallStacks.MIN_EXCESS_SHED_RATE);
    if (failover == null) {
      gateways = clients;
      selector = null;
      return;
    }
    OutlierDetector outliers =
        failover.createOutlierDetector(clients.size(), Tier.GATEWAY, scheduler);
    List<MonitoredGateway> monitored =
        IntStream.range(0, clients.size())
            .mapToObj(
                index ->
                    new MonitoredGateway(
                        clients.get(index),
                        failover,
                        scheduler,
                        roundTripNanos -> outliers.recordLatency(index, roundTripNanos)))
            .toList();
    gateways = monitored;
    selector = new EndpointSelector(monitored, EndpointSelector.Balancing.AFFINITY, outliers);
  }

  Caller getGateway(int index) {
    return gateways.get(index);
  }

  /** Returns the best gateway, or {@code defaultIndex} without failover or if all are down. */
  int selectGateway(Arrival arrival, int defaultIndex, Route route) {
    int index =
        selector == null
            ? EndpointSelector.NO_ENDPOINT
            : selector.selectEndpoint(
                arrival.gateway(),
                (int) HashCommon.murmurHash3(arrival.requestId()),
                RequestContext.DEFAULT,
                route);
    return index == EndpointSelector.NO_ENDPOINT ? defaultIndex : index;
  }

  /** Returns whether any gateway is known to answer within {@code maxRoundTripNanos}. */
  boolean hasResponsiveGateway(long maxRoundTripNanos) {
    for (Caller gateway : gateways) {
      if (gateway instanceof MonitoredGateway monitored
          && monitored.isResponsive(maxRoundTripNanos)) {
        return true;
      }
    }
    return false;
  }

  void recordFailure(int index) {
    if (selector != null) {
      selector.recordFailure(index);
    }
  }

  void recordAnswer(int index, Route route) {
    if (selector != null) {
      selector.recordAnswer(index, route);
      shedRates.recordSuccess(index);
    }
  }

  /**
   * Notes a shed, and returns whether its gateway is an outlier. All gateways get the same mix of
   * keys, so overload further down makes none.
   */
  boolean recordShed(int index, Route route) {
    route.recordShed();
    return selector != null && shedRates.recordFailure(index);
  }

  /**
   * Returns the gateway to try after the one at {@code index}. It visits the others in turn, from a
   * seeded one, so that a failed gateway's riders spread evenly and none is tried twice before all
   * have been.
   */
  int getNextGateway(Arrival arrival, int index) {
    int otherCount = gateways.size() - 1;
    if (otherCount == 0) {
      return index;
    }
    int offset =
        index == arrival.gateway()
            ? Math.floorMod(HashCommon.murmurHash3(arrival.requestId()), otherCount)
            : Math.floorMod(index - arrival.gateway(), gateways.size()) % otherCount;
    return (arrival.gateway() + 1 + offset) % gateways.size();
  }
}
