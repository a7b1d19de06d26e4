package dev.marisol.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.marisol.services.availability.WarmState;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CachePreloadTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "cache: {max_entries: 2000}",
        "cache: {max_entries: 2000, eviction: frequency}"
      })
  void nearCachesHoldAQuarterOfTheSameCacheTier(String yaml) {
    Scenario scenario = ScenarioDocument.parse(yaml, "test").withAssignment("scale=0.1").resolve();
    CachePreload on = new CachePreload(scenario, ControlSet.ON);
    CachePreload off = new CachePreload(scenario, ControlSet.OFF);
    List<Integer> cachedKeys = listKeys(on, scenario.topology(), Tier.CACHE);
    List<Integer> nearKeys = listKeys(on, scenario.topology(), Tier.BOOKING);

    assertThat(listKeys(off, scenario.topology(), Tier.CACHE)).isEqualTo(cachedKeys);
    assertThat(listKeys(off, scenario.topology(), Tier.BOOKING)).isEmpty();
    assertThat(nearKeys)
        .hasSizeBetween(cachedKeys.size() / 4 - 8, cachedKeys.size() / 4)
        .allMatch(Set.copyOf(cachedKeys)::contains);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "topology: {gateways: 24, booking_nodes: 24, cache_nodes: 12, store_shards: 4}",
        "topology: {gateways: 19, booking_nodes: 26, cache_nodes: 7, store_shards: 5}",
        "{cache: {max_entries: 2000, eviction: frequency}, topology: {gateways: 18, booking_nodes: 20}}",
        "{populations: [{name: all, share: 1, journey: look}], journeys: {look: [{request: availability, repeat: 3}]}, topology: {gateways: 12, booking_nodes: 12}}"
      })
  void givesANodeTheSameStateWhicheverOthersAreSampled(String yaml) {
    Scenario scenario = ScenarioDocument.parse(yaml, "test").withAssignment("scale=0.05").resolve();
    Topology topology = scenario.topology();
    for (ControlSet controls :
        ControlSet.parseAll("on", "on-without-edge-cache", "off-with-edge-cache", "off")) {
      CachePreload all = CachePreload.sampleNodes(scenario, controls, node -> true, false);
      for (int index = 0; index < topology.getFirstIndex(Tier.STORE); index++) {
        int selected = index;
        CachePreload one =
            CachePreload.sampleNodes(scenario, controls, node -> node == selected, false);
        assertThat(one.getState(selected))
            .as("%s, node %d", controls.name(), selected)
            .isEqualTo(all.getState(selected));
      }
      assertThat(
              listKeys(
                      CachePreload.sampleNodes(scenario, controls, node -> node == 0, false),
                      topology,
                      Tier.CACHE)
                  .size())
          .isLessThan(listKeys(all, topology, Tier.CACHE).size());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 200_000})
  void findsTheUncachedKeysBySamplingOnlyNodesThatEvict(int maxEntries) {
    Scenario scenario =
        ScenarioDocument.parse(
                "{scale: 0.05, faults: [{at: 5s, type: release, day: 3, share: 0.5, duration: 5s}]}",
                "test")
            .withAssignment("cache.max_entries=" + maxEntries)
            .resolve();
    Topology topology = scenario.topology();
    CachePreload all = CachePreload.sampleNodes(scenario, ControlSet.ON, node -> true, false);
    BitSet expected = new BitSet();
    expected.set(0, scenario.inventory().countKeys());
    listKeys(all, topology, Tier.CACHE).forEach(expected::clear);

    CachePreload none = CachePreload.sampleNodes(scenario, ControlSet.ON, node -> false, true);

    assertThat(none.findUncachedKeys()).isEqualTo(expected).isNotEqualTo(new BitSet());
    assertThat(listKeys(none, topology, Tier.CACHE).isEmpty()).isEqualTo(maxEntries == 200_000);
  }

  private static List<Integer> listKeys(CachePreload preload, Topology topology, Tier tier) {
    return IntStream.range(0, topology.countNodes(tier))
        .boxed()
        .flatMap(
            index ->
                preload.getState(topology.getFirstIndex(tier) + index).keys().intStream().boxed())
        .toList();
  }

  @Test
  void defaultScenarioStartsAtTheSteadyHitRatioWithUniformLifetimes() {
    Scenario scenario = ScenarioDocument.parse("{}", "test").resolve();
    Topology topology = scenario.topology();
    KeyDistribution keys = scenario.createKeyDistribution();
    CachePreload preload = new CachePreload(scenario, ControlSet.OFF);
    double hitRatio = 0;
    int entryCount = 0;
    LongSummaryStatistics lifetimes = new LongSummaryStatistics();
    for (int cacheNode = 0; cacheNode < topology.cacheNodes(); cacheNode++) {
      WarmState entries = preload.getState(topology.getFirstIndex(Tier.CACHE) + cacheNode);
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
