package dev.marisol.testbed.load;

import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A seeded sample of the cache tier's steady state at the scenario's initial rate. */
public final class CachePreload {
  private final Topology topology;
  private final List<Entries> entriesByCacheNode;

  /** The entries of one cache node, as parallel lists. An expired entry has a negative TTL. */
  public record Entries(IntArrayList keys, LongArrayList remainingTtlNanos) {}

  public CachePreload(Scenario scenario) {
    topology = scenario.topology();
    KeyDistribution distribution = scenario.createKeyDistribution();
    double readRate =
        scenario.workload().rateProfile().getRate(0) * (1 - scenario.workload().bookingShare());
    List<IntArrayList> keysByNode =
        Stream.generate(IntArrayList::new).limit(topology.cacheNodes()).toList();
    for (int key = 0; key < scenario.inventory().countKeys(); key++) {
      if (readRate * distribution.getProbability(key) > 0) {
        keysByNode.get(Placement.getCacheNode(key, topology)).add(key);
      }
    }
    CacheNodeSampler sampler =
        new CacheNodeSampler(
            distribution,
            readRate,
            scenario.cache(),
            new SplittableRandom(LoadSeeds.getPreloadSeed(scenario)));
    entriesByCacheNode = keysByNode.stream().map(sampler::sampleEntries).toList();
  }

  /** Returns the entries of the cache node whose node index is {@code nodeIndex}. */
  public Entries getEntries(int nodeIndex) {
    return entriesByCacheNode.get(topology.getTierIndex(nodeIndex));
  }
}
