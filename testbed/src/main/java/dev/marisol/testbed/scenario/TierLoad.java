package dev.marisol.testbed.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;

import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The predicted utilization of a tier that has a capacity. Above 1 it is overloaded.
 *
 * @param maxUtilization that of the busiest node or shard
 */
record TierLoad(double meanUtilization, double maxUtilization) {

  /** Predicts {@code tier} if each key causes {@code rateOfKey} requests/s at its home node. */
  static TierLoad predictLoad(Scenario scenario, Tier tier, IntToDoubleFunction rateOfKey) {
    return fromRates(sumHomeRates(scenario, tier, rateOfKey), scenario.getCapacity(tier));
  }

  /** Returns {@link #getImbalance} of a tier that need not have a capacity. */
  static double predictImbalance(Scenario scenario, Tier tier, IntToDoubleFunction rateOfKey) {
    return fromRates(sumHomeRates(scenario, tier, rateOfKey), 1).getImbalance();
  }

  /** Predicts the booking tier if gateways spread each key's requests over its home's group. */
  static TierLoad predictCellLoad(Scenario scenario, IntToDoubleFunction rateOfKey) {
    double[] homeRates = sumHomeRates(scenario, Tier.BOOKING, rateOfKey);
    IntUnaryOperator getGroup =
        index -> EndpointSelector.getRoundRobinGroup(index, homeRates.length);
    Map<Integer, Double> meanRatesByGroup =
        IntStream.range(0, homeRates.length)
            .boxed()
            .collect(groupingBy(getGroup::applyAsInt, averagingDouble(index -> homeRates[index])));
    double[] rates =
        IntStream.range(0, homeRates.length)
            .map(getGroup)
            .mapToDouble(group -> requireNonNull(meanRatesByGroup.get(group)))
            .toArray();

    return fromRates(rates, scenario.getCapacity(Tier.BOOKING));
  }

  private static double[] sumHomeRates(
      Scenario scenario, Tier tier, IntToDoubleFunction rateOfKey) {
    Topology topology = scenario.topology();
    double[] rates =
        new double[tier == Tier.STORE ? topology.storeShards() : topology.countNodes(tier)];
    for (int key = 0; key < scenario.inventory().countKeys(); key++) {
      int homeIndex =
          switch (tier) {
            case GATEWAY -> throw new IllegalArgumentException("a key has no home gateway");
            case BOOKING -> Placement.getBookingNode(key, topology);
            case CACHE -> Placement.getCacheNode(key, topology);
            case STORE -> Placement.getShard(key, topology);
          };
      rates[homeIndex] += rateOfKey.applyAsDouble(key);
    }
    return rates;
  }

  private static TierLoad fromRates(double[] rates, double capacity) {
    return new TierLoad(
        Arrays.stream(rates).sum() / capacity,
        Arrays.stream(rates).max().orElseThrow() * rates.length / capacity);
  }

  /** Returns the load of the busiest node divided by the mean, or 1 for an idle tier. */
  double getImbalance() {
    return meanUtilization == 0 ? 1 : maxUtilization / meanUtilization;
  }
}
