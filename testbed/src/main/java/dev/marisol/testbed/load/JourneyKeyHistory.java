package dev.marisol.testbed.load;

import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.ReadPattern;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.floats.FloatList;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * The reads of journeys, which repeat a key. The caches must hold the keys of the very journeys
 * that are resumed at time zero, or all of those would miss within one think time. So the {@link
 * RecentReads} of each key are replayed, and only the state before them is an approximation.
 * Threads may sample different keys concurrently. See journal/journeys.md.
 */
final class JourneyKeyHistory implements KeyHistory {
  private final RecentReads reads;
  private final PoissonKeyHistory earlierHistory;
  private final double lifetimeSeconds;

  /** By key, a result of {@link #sampleIdleSeconds} that usually saves a second replay. */
  private final float[] ttlsWithoutEviction;

  /** Creates the history of the keys for which {@code isNeeded} holds. It must be thread-safe. */
  JourneyKeyHistory(Scenario scenario, KeyDistribution distribution, IntPredicate isNeeded) {
    ReadPattern pattern =
        ReadPattern.fromScenario(scenario, scenario.workload().rateProfile().getRate(0));
    lifetimeSeconds = scenario.cache().getEntryLifetime().toNanos() / 1e9;
    earlierHistory =
        new PoissonKeyHistory(
            key -> pattern.getIndependentRate(distribution.getProbability(key)), lifetimeSeconds);
    reads = new RecentReads(scenario, distribution, isNeeded);
    ttlsWithoutEviction = new float[scenario.inventory().countKeys()];
  }

  @Override
  public double sampleIdleSeconds(int key, RandomGenerator random) {
    FloatList times = reads.getTimes(key);
    ttlsWithoutEviction[key] = (float) replayReads(key, times, Double.POSITIVE_INFINITY, random);
    return times.isEmpty()
        ? reads.getPeriodSeconds(key) + earlierHistory.sampleIdleSeconds(key, random)
        : -times.getFloat(times.size() - 1);
  }

  @Override
  public double sampleTtlAtLastRead(int key, double evictionSeconds, RandomGenerator random) {
    return evictionSeconds >= lifetimeSeconds
        ? ttlsWithoutEviction[key]
        : replayReads(key, reads.getTimes(key), evictionSeconds, random);
  }

  /** Returns the TTL of {@code key} after the last of its reads at {@code times}. */
  private double replayReads(
      int key, FloatList times, double evictionSeconds, RandomGenerator random) {
    double earlierTtl = earlierHistory.sampleTtlAtLastRead(key, evictionSeconds, random);
    if (times.isEmpty()) {
      return earlierTtl;
    }
    double lastRead = -reads.getPeriodSeconds(key) - earlierHistory.sampleIdleSeconds(key, random);
    double expiry = lastRead + earlierTtl;
    for (int index = 0; index < times.size(); index++) {
      double time = times.getFloat(index);
      if (time >= expiry || time - lastRead > evictionSeconds) {
        expiry = time + lifetimeSeconds;
      }
      lastRead = time;
    }
    return expiry - lastRead;
  }
}
