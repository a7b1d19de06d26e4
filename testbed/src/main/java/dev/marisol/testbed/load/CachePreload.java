package dev.marisol.testbed.load;

import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.node.assembly.ServiceControls;
import dev.marisol.services.availability.CacheLayout;
import dev.marisol.services.availability.NearCacheQuota;
import dev.marisol.services.availability.WarmState;
import dev.marisol.services.settings.Cells;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.scenario.KeyDistribution;
import dev.marisol.testbed.scenario.ReadPattern;
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * A seeded sample of every node's entries and popularity counts in the steady state, at the
 * scenario's initial rate. The cache tier's sample is the same for all control sets.
 */
public final class CachePreload {
  private final ChainSettings settings;
  private final Topology topology;
  private final CacheLayout layout;
  private final KeyDistribution distribution;
  private final double readRate;
  private final SplittableRandom random;
  private final Map<Integer, WarmState> statesByNode = new HashMap<>();
  private final BitSet cachedKeys = new BitSet();
  private final long[] ttlNanosByKey;

  public CachePreload(Scenario scenario, ControlSet controls) {
    settings = scenario.toChainSettings(controls);
    topology = scenario.topology();
    layout = ServiceControls.createCacheLayout(settings);
    distribution = scenario.createKeyDistribution();
    ReadPattern reads =
        ReadPattern.fromScenario(scenario, scenario.workload().rateProfile().getRate(0));
    readRate = reads.readRate();
    random = new SplittableRandom(LoadSeeds.getPreloadSeed(scenario));
    sampleCacheTier(
        new CacheNodeSampler(
            distribution, reads, new OpenJourneyReads(scenario), scenario.cache(), random));
    boolean hasCopies = layout.controls().hasNearCache() || layout.countEdgeEntries() > 0;
    ttlNanosByKey = new long[hasCopies ? settings.inventory().countKeys() : 0];
    if (hasCopies) {
      statesByNode.values().forEach(this::indexEntries);
    }
    if (layout.countEdgeEntries() > 0) {
      sampleGateways();
    }
    if (layout.controls().countsReads()) {
      sampleBookingTier(scenario.cache());
    }
  }

  public WarmState getState(int nodeIndex) {
    return statesByNode.getOrDefault(nodeIndex, WarmState.EMPTY);
  }

  private void sampleCacheTier(CacheNodeSampler sampler) {
    int nodeIndex = topology.getFirstIndex(Tier.CACHE);
    for (IntList keys :
        partitionKeys(topology.cacheNodes(), key -> Placement.getCacheNode(key, topology))) {
      statesByNode.put(
          nodeIndex++,
          switch (sampler.cache().eviction()) {
            case LRU -> sampler.sampleMostRecent(keys);
            case FREQUENCY ->
                sampler.sampleMostFrequent(
                    sampleCounts(Tier.CACHE, keys, distribution::getProbability));
          });
    }
  }

  private void sampleGateways() {
    Cells cells = new Cells(topology);
    List<IntArrayList> keysByCell = partitionKeys(cells.getCount(), cells::getCellOfKey);
    Map<List<Integer>, WarmState> statesByCells = new HashMap<>();
    for (int nodeIndex = 0; nodeIndex < topology.gateways(); nodeIndex++) {
      statesByNode.put(
          nodeIndex,
          statesByCells.computeIfAbsent(
              cells.listInitialCells(Tier.GATEWAY, nodeIndex).boxed().toList(),
              ownCells -> {
                IntList keys = new IntArrayList();
                ownCells.forEach(cell -> keys.addAll(keysByCell.get(cell)));
                return copyMostRead(
                    sampleCounts(Tier.GATEWAY, keys, distribution::getProbability),
                    layout.countEdgeEntries());
              }));
    }
  }

  /** Returns the first booking node of those that take turns with the one at {@code index}. */
  private int findRoundRobinGroup(int index) {
    Cells cells = new Cells(topology);
    int cell = cells.getCellOfHash(Placement.getFirstHash(Tier.BOOKING, index, topology));
    int start = cells.getFirstBookingNode(cell);
    return start
        + EndpointSelector.MAX_CELL_SIZE
            * EndpointSelector.getRoundRobinGroup(
                index - start, cells.getFirstBookingNode(cell + 1) - start);
  }

  private void sampleBookingTier(Scenario.Cache cache) {
    // A key that the gateways hold arrives once per gateway of its cell and lifetime.
    BitSet gatewayKeys = new BitSet();
    for (int nodeIndex = 0; nodeIndex < topology.gateways(); nodeIndex++) {
      getState(nodeIndex).keys().forEach(gatewayKeys::set);
    }
    double refillShare =
        (double) topology.gateways()
            / topology.cells()
            / (readRate * cache.getEntryLifetime().toNanos() / 1e9);
    IntToDoubleFunction weight =
        key -> Math.min(distribution.getProbability(key), gatewayKeys.get(key) ? refillShare : 1);
    IntUnaryOperator getGroup =
        layout.controls().hasKeyAffinity()
            ? IntUnaryOperator.identity()
            : this::findRoundRobinGroup;

    List<IntArrayList> keysByGroup =
        partitionKeys(
            topology.bookingNodes(),
            key -> getGroup.applyAsInt(Placement.getBookingNode(key, topology)));
    for (int index = 0; index < topology.bookingNodes(); index++) {
      int nodeIndex = topology.getFirstIndex(Tier.BOOKING) + index;
      NearCacheQuota quota = new NearCacheQuota(layout, nodeIndex);
      for (int cacheIndex = 0; cacheIndex < topology.cacheNodes(); cacheIndex++) {
        quota.recordEntryCount(
            cacheIndex, getState(topology.getFirstIndex(Tier.CACHE) + cacheIndex).keys().size());
      }
      statesByNode.put(
          nodeIndex,
          copyMostRead(
              sampleCounts(Tier.BOOKING, keysByGroup.get(getGroup.applyAsInt(index)), weight),
              layout.controls().hasNearCache() ? quota.getMaxEntries() : 0));
    }
  }

  private void indexEntries(WarmState state) {
    for (int index = 0; index < state.keys().size(); index++) {
      int key = state.keys().get(index);
      cachedKeys.set(key);
      ttlNanosByKey[key] = state.remainingTtlNanos().get(index);
    }
  }

  /** Returns a near or edge cache of the most read of the indexed entries. */
  private WarmState copyMostRead(ReadCountSample counts, int maxEntries) {
    IntList keys =
        IntArrayList.toList(counts.keys().intStream().filter(cachedKeys::get).limit(maxEntries));
    return counts.toState(
        keys, LongArrayList.toList(keys.intStream().mapToLong(key -> ttlNanosByKey[key])));
  }

  private ReadCountSample sampleCounts(Tier tier, IntList keys, IntToDoubleFunction weight) {
    return ReadCountSample.of(keys, weight, layout.countTrackedKeys(tier), random);
  }

  /** Groups the keys that are ever read. */
  private List<IntArrayList> partitionKeys(int groupCount, IntUnaryOperator getGroup) {
    List<IntArrayList> groups = Stream.generate(IntArrayList::new).limit(groupCount).toList();
    for (int key = 0; key < settings.inventory().countKeys(); key++) {
      if (readRate * distribution.getProbability(key) > 0) {
        groups.get(getGroup.applyAsInt(key)).add(key);
      }
    }
    return groups;
  }
}
