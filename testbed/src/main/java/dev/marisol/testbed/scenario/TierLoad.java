package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;

/**
 * The predicted utilization of a tier that has a capacity. Above 1 it is overloaded.
 *
 * @param maxUtilization that of the busiest node or shard
 */
record TierLoad(double meanUtilization, double maxUtilization) {

  /** Predicts {@code tier} if each key causes {@code rateOfKey} requests/s at its home node. */
  static TierLoad predictLoad(Scenario scenario, Tier tier, IntToDoubleFunction rateOfKey) {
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
    double capacity = scenario.getCapacity(tier);
    return new TierLoad(
        Arrays.stream(rates).sum() / capacity,
        Arrays.stream(rates).max().orElseThrow() * rates.length / capacity);
  }

  /** Returns the load of the busiest node divided by the mean, or 1 for an idle tier. */
  double getImbalance() {
    return meanUtilization == 0 ? 1 : maxUtilization / meanUtilization;
  }
}
