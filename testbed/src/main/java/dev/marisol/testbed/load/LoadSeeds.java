package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.HashCommon;

/** Derives the seed of each independent random stream of the load from the scenario's seed. */
final class LoadSeeds {
  private static final long ARRIVALS = 1L << 32;
  private static final long WARM_UP = 2L << 32;
  private static final long PRELOAD = 3L << 32;
  private static final long JITTER = 4L << 32;
  private static final long POPULATION = 5L << 32;

  private LoadSeeds() {}

  static long getArrivalSeed(Scenario scenario) {
    return deriveSeed(scenario.seed(), ARRIVALS);
  }

  static long getWarmUpSeed(Scenario scenario, int stepIndex) {
    return deriveSeed(scenario.seed(), WARM_UP + stepIndex);
  }

  static long getPreloadSeed(Scenario scenario) {
    return deriveSeed(scenario.seed(), PRELOAD);
  }

  static long getJitterSeed(Scenario scenario) {
    return deriveSeed(scenario.seed(), JITTER);
  }

  static long getPopulationSeed(long periodSeed, Population population) {
    return deriveSeed(periodSeed, POPULATION + population.index());
  }

  /** Returns a seed that is independent of those of every other {@code streamId}. */
  static long deriveSeed(long parentSeed, long streamId) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(parentSeed) + streamId);
  }
}
