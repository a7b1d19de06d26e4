package dev.marisol.testbed.search;

import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.Scenario;

/** Estimates the load on the busiest node of a tier before the first fault. */
record NodeLoad(Scenario chain) {
  /** The requests/s at which a loop that batches its input wakes up at half of its highest rate. */
  private static final double HALF_POLLING_RATE = 400;

  /** For the cache tier this counts every read, as without a near cache. */
  double estimateRate(Tier tier) {
    double rate = chain.workload().rateProfile().getMaxRate();
    if (tier == Tier.STORE) {
      return Prediction.of(chain).maxShardUtilization()
          * chain.store().capacity()
          / chain.topology().storeShards();
    }
    double busiestKeyShare =
        tier == Tier.GATEWAY ? 0 : chain.createKeyDistribution().getProbability(0);
    return rate * (1.0 / chain.topology().countNodes(tier) + busiestKeyShare);
  }

  /**
   * Returns the cores that the node uses without a limit. The constants are fitted to simulations,
   * and are fixed so that a new calibration does not change the incidents. See journal/search.md.
   */
  double estimateCores(Tier tier) {
    double rate = estimateRate(tier);
    boolean isHttp1 = chain.rider().protocol() == Scenario.Rider.Protocol.HTTP1;
    double bookingRate =
        chain.workload().rateProfile().getMaxRate()
            * chain.workload().bookingShare()
            / chain.topology().storeShards();
    return switch (tier) {
      case GATEWAY -> 0.03 + computeCores(rate, 0.13, isHttp1 ? 45e-6 : 17e-6);
      case BOOKING -> 0.035 + computeCores(rate, 0.06, 20e-6);
      case CACHE -> 0.02 + computeCores(rate, 0.03, 5e-6);
      case STORE -> 0.06 + computeCores(rate, 0.08, 10e-6) + computeCores(bookingRate, 0.15, 60e-6);
    };
  }

  /** Returns the cores that a booking node uses for the change feed, beyond its estimate. */
  double estimateFeedCores() {
    return computeCores(
        chain.workload().rateProfile().getMaxRate() * chain.workload().bookingShare(), 0.1, 0);
  }

  private static double computeCores(double rate, double maxPollingCores, double requestSeconds) {
    return rate * (maxPollingCores / (rate + HALF_POLLING_RATE) + requestSeconds);
  }
}
