package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class CachePreloadTest {
  @Test
  void defaultScenarioStartsAtTheSteadyHitRatioWithUniformLifetimes() {
    Scenario scenario = ScenarioDocument.parse("{}", "test").resolve();
    Topology topology = scenario.topology();
    KeyDistribution keys = scenario.createKeyDistribution();
    CachePreload preload = new CachePreload(scenario);
    double hitRatio = 0;
    int entryCount = 0;
    LongSummaryStatistics lifetimes = new LongSummaryStatistics();
    for (int cacheNode = 0; cacheNode < topology.cacheNodes(); cacheNode++) {
      CachePreload.Entries entries =
          preload.getEntries(topology.getFirstIndex(Tier.CACHE) + cacheNode);
      assertThat(entries.keys().intStream().map(key -> Placement.getCacheNode(key, topology)))
          .containsOnly(cacheNode);
      entryCount += entries.keys().size();
      for (int index = 0; index < entries.keys().size(); index++) {
        long ttlNanos = entries.remainingTtlNanos().getLong(index);
        if (ttlNanos > 0) {
          hitRatio += keys.getProbability(entries.keys().getInt(index));
          lifetimes.accept(ttlNanos);
        }
      }
    }
    assertThat(entryCount).isEqualTo(scenario.inventory().countKeys());
    assertThat(hitRatio).isBetween(0.915, 0.925);
    assertThat(lifetimes.getAverage()).isCloseTo(15e9, withinPercentage(1));
    assertThat(lifetimes.getMax()).isLessThanOrEqualTo(30_000_000_000L);
  }
}
