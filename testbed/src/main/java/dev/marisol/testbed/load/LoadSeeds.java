package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.HashCommon;

/** Derives the seed of each independent random stream of the load from the scenario's seed. */
final class LoadSeeds {
  private static final long ARRIVALS = 1L << 32;
  private static final long WARM_UP = 2L << 32;
  private static final long PRELOAD = 3L << 32;
  private static final long JITTER = 4L << 32;

  private LoadSeeds() {}

  static long getArrivalSeed(Scenario scenario) {
    return deriveSeed(scenario, ARRIVALS);
  }

  static long getWarmUpSeed(Scenario scenario, int stepIndex) {
    return deriveSeed(scenario, WARM_UP + stepIndex);
  }

  static long getPreloadSeed(Scenario scenario) {
    return deriveSeed(scenario, PRELOAD);
  }

  static long getJitterSeed(Scenario scenario) {
    return deriveSeed(scenario, JITTER);
  }

  private static long deriveSeed(Scenario scenario, long streamId) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(scenario.seed()) + streamId);
  }
}
