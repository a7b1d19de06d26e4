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
import dev.marisol.testbed.scenario.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seeded sample of nodes' entries and popularity counts in the steady state, at the scenario's
 * initial rate. The cache tier's sample is the same for all control sets.
 */
public final class CachePreload {
  private final ChainSettings settings;
  private final Topology topology;
  private final CacheLayout layout;
  private final KeyDistribution distribution;
  private final double readRate;
  private final Cells cells;
  private final IntFunction<RandomGenerator> randomOfNode;
  private final Map<Integer, WarmState> statesByNode = new HashMap<>();
  private final BitSet cachedKeys = new BitSet();
  private final long[] ttlNanosByKey;
  private final int[] entryCountsByCacheIndex;

  /** Samples every node, from one random sequence. */
  public CachePreload(Scenario scenario, ControlSet controls) {
    this(scenario, controls, node -> true, createSharedRandom(scenario));
  }

  /**
   * Samples the {@code selected} nodes, and the others of their cells from which they copy entries.
   * Each node has a random sequence of its own, so that hosts agree whichever nodes they select.
   */
  public static CachePreload sampleNodes(
      Scenario scenario, ControlSet controls, IntPredicate selected) {
    long seed = LoadSeeds.getPreloadSeed(scenario);
    return new CachePreload(
        scenario, controls, selected, node -> new SplittableRandom(seed + node));
  }

  private static IntFunction<RandomGenerator> createSharedRandom(Scenario scenario) {
    RandomGenerator random = new SplittableRandom(LoadSeeds.getPreloadSeed(scenario));
    return node -> random;
  }

  private CachePreload(
      Scenario scenario,
      ControlSet controls,
      IntPredicate selected,
      IntFunction<RandomGenerator> randomOfNode) {
    this.randomOfNode = randomOfNode;
    settings = scenario.toChainSettings(controls);
    topology = scenario.topology();
    cells = new Cells(topology);
    layout = ServiceControls.createCacheLayout(settings);
    distribution = scenario.createKeyDistribution();
    readRate =
        scenario.workload().rateProfile().getRate(0) * (1 - scenario.workload().bookingShare());
    entryCountsByCacheIndex = new int[topology.cacheNodes()];
    boolean hasCopies = layout.controls().hasNearCache() || layout.countEdgeEntries() > 0;
    BitSet sampled = selectNodes(selected, hasCopies);
    sampleCacheTier(scenario, sampled);
    ttlNanosByKey = new long[hasCopies ? settings.inventory().countKeys() : 0];
    if (hasCopies) {
      statesByNode.values().forEach(this::indexEntries);
    }
    if (layout.countEdgeEntries() > 0) {
      sampleGateways(sampled);
    }
    if (layout.controls().countsReads()) {
      sampleBookingTier(scenario.cache(), sampled);
    }
  }

  /** Adds the gateways and the cache nodes of each cell in which a selected node has copies. */
  private BitSet selectNodes(IntPredicate selected, boolean hasCopies) {
    BitSet nodes = new BitSet();
    IntStream.range(0, topology.countNodes()).filter(selected).forEach(nodes::set);
    if (!hasCopies || nodes.cardinality() == topology.countNodes()) {
      return nodes;
    }
    BitSet ownCells = new BitSet();
    for (Tier tier : List.of(Tier.GATEWAY, Tier.BOOKING)) {
      for (int index = 0; index < topology.countNodes(tier); index++) {
        if (nodes.get(topology.getFirstIndex(tier) + index)) {
          cells.listInitialCells(tier, index).forEach(ownCells::set);
        }
      }
    }
    BitSet copiedCells = (BitSet) ownCells.clone();
    for (int gateway = 0; gateway < topology.gateways(); gateway++) {
      if (cells.listInitialCells(Tier.GATEWAY, gateway).anyMatch(ownCells::get)) {
        nodes.set(gateway);
        cells.listInitialCells(Tier.GATEWAY, gateway).forEach(copiedCells::set);
      }
    }
    for (int key = 0; key < settings.inventory().countKeys(); key++) {
      if (copiedCells.get(cells.getCellOfKey(key))) {
        nodes.set(getCacheNode(key));
      }
    }
    return nodes;
  }

  private int getCacheNode(int key) {
    return topology.getFirstIndex(Tier.CACHE) + Placement.getCacheNode(key, topology);
  }

  /** Returns no entries for a node that was not sampled. */
  public WarmState getState(int nodeIndex) {
    return statesByNode.getOrDefault(nodeIndex, WarmState.EMPTY);
  }

  private void sampleCacheTier(Scenario scenario, BitSet sampled) {
    int firstNode = topology.getFirstIndex(Tier.CACHE);
    List<IntArrayList> keysByIndex =
        partitionKeys(topology.cacheNodes(), key -> Placement.getCacheNode(key, topology));
    Arrays.setAll(
        entryCountsByCacheIndex,
        index -> Math.min(keysByIndex.get(index).size(), scenario.cache().maxEntries()));
    BitSet indexes = sampled.get(firstNode, firstNode + topology.cacheNodes());
    if (indexes.isEmpty()) {
      return;
    }
    KeyHistory history =
        scenario.workload().hasJourneys()
            ? new JourneyKeyHistory(scenario, distribution, key -> sampled.get(getCacheNode(key)))
            : new PoissonKeyHistory(
                key -> readRate * distribution.getProbability(key),
                scenario.cache().getEntryLifetime().toNanos() / 1e9);
    for (int index : indexes.stream().toArray()) {
      RandomGenerator random = randomOfNode.apply(firstNode + index);
      CacheNodeSampler sampler = new CacheNodeSampler(history, scenario.cache(), random);
      IntList keys = keysByIndex.get(index);
      statesByNode.put(
          firstNode + index,
          switch (scenario.cache().eviction()) {
            case LRU -> sampler.sampleMostRecent(keys);
            case FREQUENCY ->
                sampler.sampleMostFrequent(
                    sampleCounts(Tier.CACHE, keys, distribution::getProbability, random));
          });
    }
  }

  private void sampleGateways(BitSet sampled) {
    List<IntArrayList> keysByCell = partitionKeys(cells.getCount(), cells::getCellOfKey);
    Map<List<Integer>, WarmState> statesByCells = new HashMap<>();
    for (int nodeIndex : sampled.get(0, topology.gateways()).stream().toArray()) {
      statesByNode.put(
          nodeIndex,
          statesByCells.computeIfAbsent(
              cells.listInitialCells(Tier.GATEWAY, nodeIndex).boxed().toList(),
              ownCells -> {
                IntList keys = new IntArrayList();
                ownCells.forEach(cell -> keys.addAll(keysByCell.get(cell)));
                return copyMostRead(
                    sampleCounts(
                        Tier.GATEWAY,
                        keys,
                        distribution::getProbability,
                        randomOfNode.apply(nodeIndex)),
                    layout.countEdgeEntries());
              }));
    }
  }

  /** Returns the first booking node of those that take turns with the one at {@code index}. */
  private int findRoundRobinGroup(int index) {
    int cell = cells.getCellOfHash(Placement.getFirstHash(Tier.BOOKING, index, topology));
    int start = cells.getFirstBookingNode(cell);
    return start
        + EndpointSelector.MAX_CELL_SIZE
            * EndpointSelector.getRoundRobinGroup(
                index - start, cells.getFirstBookingNode(cell + 1) - start);
  }

  private void sampleBookingTier(Scenario.Cache cache, BitSet sampled) {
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
      if (!sampled.get(nodeIndex)) {
        continue;
      }
      NearCacheQuota quota = new NearCacheQuota(layout, nodeIndex);
      for (int cacheIndex = 0; cacheIndex < topology.cacheNodes(); cacheIndex++) {
        quota.recordEntryCount(cacheIndex, entryCountsByCacheIndex[cacheIndex]);
      }
      statesByNode.put(
          nodeIndex,
          copyMostRead(
              sampleCounts(
                  Tier.BOOKING,
                  keysByGroup.get(getGroup.applyAsInt(index)),
                  weight,
                  randomOfNode.apply(nodeIndex)),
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

  private ReadCountSample sampleCounts(
      Tier tier, IntList keys, IntToDoubleFunction weight, RandomGenerator random) {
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
