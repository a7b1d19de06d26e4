package dev.marisol.testbed.load;

import static java.util.Objects.requireNonNull;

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
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded sample of nodes' entries and popularity counts in the steady state, at the scenario's
 * initial rate. The cache tier's sample is the same for all control sets.
 */
public final class CachePreload {
  private interface NodeSampler {
    WarmState sampleState(int tierIndex, RandomGenerator random);
  }

  private final ChainSettings settings;
  private final Topology topology;
  private final CacheLayout layout;
  private final KeyDistribution distribution;
  private final double readRate;
  private final Cells cells;
  private final long seed;

  /** The random sequence of all nodes, or null if each has its own. */
  private final @Nullable RandomGenerator sharedRandom;

  private final Map<Integer, WarmState> statesByNode = new HashMap<>();
  private final BitSet cachedKeys = new BitSet();
  private final long[] ttlNanosByKey;
  private final int[] entryCountsByCacheIndex;

  /** Samples every node, from one random sequence. */
  public CachePreload(Scenario scenario, ControlSet controls) {
    this(
        scenario,
        controls,
        node -> true,
        /* findsAllKeys= */ true,
        new SplittableRandom(LoadSeeds.getPreloadSeed(scenario)));
  }

  /**
   * Samples the {@code selected} nodes, and the others of their cells from which they copy entries.
   * Each node has a random sequence of its own, so that hosts agree whichever nodes they select,
   * and the nodes of a tier are sampled in parallel.
   *
   * @param findsAllKeys whether {@link #findUncachedKeys} must be exact. That samples the cache
   *     nodes that have no room for all of their keys
   */
  public static CachePreload sampleNodes(
      Scenario scenario, ControlSet controls, IntPredicate selected, boolean findsAllKeys) {
    return new CachePreload(scenario, controls, selected, findsAllKeys, null);
  }

  private CachePreload(
      Scenario scenario,
      ControlSet controls,
      IntPredicate selected,
      boolean findsAllKeys,
      @Nullable RandomGenerator sharedRandom) {
    this.sharedRandom = sharedRandom;
    seed = LoadSeeds.getPreloadSeed(scenario);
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
    int[] gateways = listSampled(Tier.GATEWAY, sampled);
    int[] bookingIndexes = listSampled(Tier.BOOKING, sampled);
    boolean samplesCopies = hasCopies && gateways.length + bookingIndexes.length > 0;
    ttlNanosByKey = new long[samplesCopies ? settings.inventory().countKeys() : 0];
    if (findsAllKeys || !sampled.isEmpty()) {
      sampleCacheTier(scenario, sampled, findsAllKeys);
    }
    if (layout.countEdgeEntries() > 0 && gateways.length > 0) {
      sampleGateways(gateways);
    }
    if (layout.controls().countsReads() && bookingIndexes.length > 0) {
      sampleBookingTier(scenario.cache(), bookingIndexes);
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
    for (int key = 0; !copiedCells.isEmpty() && key < settings.inventory().countKeys(); key++) {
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

  /**
   * Returns the keys that no node holds. Edge and near caches start with copies of the cache tier's
   * keys, so only that tier counts.
   */
  public BitSet findUncachedKeys() {
    BitSet keys = (BitSet) cachedKeys.clone();
    keys.flip(0, settings.inventory().countKeys());
    return keys;
  }

  /** Returns the indexes within {@code tier} of the {@code sampled} nodes. */
  private int[] listSampled(Tier tier, BitSet sampled) {
    int firstNode = topology.getFirstIndex(tier);
    return sampled.get(firstNode, firstNode + topology.countNodes(tier)).stream().toArray();
  }

  /** Stores the result of {@code sampler} for each of the {@code indexes} within {@code tier}. */
  private void sampleTier(Tier tier, int[] indexes, NodeSampler sampler) {
    int firstNode = topology.getFirstIndex(tier);
    RandomGenerator shared = sharedRandom;
    List<WarmState> states =
        (shared == null ? IntStream.of(indexes).parallel() : IntStream.of(indexes))
            .mapToObj(
                index ->
                    sampler.sampleState(
                        index,
                        shared == null ? new SplittableRandom(seed + firstNode + index) : shared))
            .toList();
    for (int rank = 0; rank < indexes.length; rank++) {
      statesByNode.put(firstNode + indexes[rank], states.get(rank));
    }
  }

  private void sampleCacheTier(Scenario scenario, BitSet sampled, boolean findsAllKeys) {
    int firstNode = topology.getFirstIndex(Tier.CACHE);
    List<IntArrayList> keysByIndex =
        partitionKeys(topology.cacheNodes(), key -> Placement.getCacheNode(key, topology));
    for (int index = 0; index < topology.cacheNodes(); index++) {
      IntArrayList keys = keysByIndex.get(index);
      entryCountsByCacheIndex[index] = Math.min(keys.size(), scenario.cache().maxEntries());
      if (findsAllKeys && keys.size() > scenario.cache().maxEntries()) {
        sampled.set(firstNode + index);
      } else if (findsAllKeys) {
        keys.forEach((int key) -> cachedKeys.set(key));
      }
    }
    int[] indexes = listSampled(Tier.CACHE, sampled);
    if (indexes.length == 0) {
      return;
    }
    KeyHistory history =
        scenario.workload().hasJourneys()
            ? new JourneyKeyHistory(scenario, distribution, key -> sampled.get(getCacheNode(key)))
            : new PoissonKeyHistory(
                key -> readRate * distribution.getProbability(key),
                scenario.cache().getEntryLifetime().toNanos() / 1e9);
    sampleTier(
        Tier.CACHE,
        indexes,
        (index, random) -> {
          CacheNodeSampler sampler = new CacheNodeSampler(history, scenario.cache(), random);
          IntList keys = keysByIndex.get(index);
          return switch (scenario.cache().eviction()) {
            case LRU -> sampler.sampleMostRecent(keys);
            case FREQUENCY ->
                sampler.sampleMostFrequent(
                    sampleCounts(Tier.CACHE, keys, distribution::getProbability, random));
          };
        });
    statesByNode.values().forEach(this::indexEntries);
  }

  /** Gateways with the same cells share the state of the first of them. */
  private void sampleGateways(int[] gateways) {
    List<IntArrayList> keysByCell = partitionKeys(cells.getCount(), cells::getCellOfKey);
    Map<List<Integer>, Integer> firstGatewaysByCells = new LinkedHashMap<>();
    for (int gateway : gateways) {
      firstGatewaysByCells.putIfAbsent(listCells(gateway), gateway);
    }
    sampleTier(
        Tier.GATEWAY,
        firstGatewaysByCells.values().stream().mapToInt(Integer::intValue).toArray(),
        (gateway, random) -> {
          IntList keys = new IntArrayList();
          listCells(gateway).forEach(cell -> keys.addAll(keysByCell.get(cell)));
          return copyMostRead(
              sampleCounts(Tier.GATEWAY, keys, distribution::getProbability, random),
              layout.countEdgeEntries());
        });
    for (int gateway : gateways) {
      statesByNode.put(
          gateway, getState(requireNonNull(firstGatewaysByCells.get(listCells(gateway)))));
    }
  }

  private List<Integer> listCells(int gateway) {
    return cells.listInitialCells(Tier.GATEWAY, gateway).boxed().toList();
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

  private void sampleBookingTier(Scenario.Cache cache, int[] indexes) {
    // A key that the gateways hold arrives once per gateway of its cell and lifetime.
    BitSet gatewayKeys = new BitSet();
    for (int nodeIndex = 0; nodeIndex < topology.gateways(); nodeIndex++) {
      getState(nodeIndex).keys().intStream().forEach(gatewayKeys::set);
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
    sampleTier(
        Tier.BOOKING,
        indexes,
        (index, random) -> {
          NearCacheQuota quota =
              new NearCacheQuota(layout, topology.getFirstIndex(Tier.BOOKING) + index);
          for (int cacheIndex = 0; cacheIndex < topology.cacheNodes(); cacheIndex++) {
            quota.recordEntryCount(cacheIndex, entryCountsByCacheIndex[cacheIndex]);
          }
          return copyMostRead(
              sampleCounts(
                  Tier.BOOKING, keysByGroup.get(getGroup.applyAsInt(index)), weight, random),
              layout.controls().hasNearCache() ? quota.getMaxEntries() : 0);
        });
  }

  private void indexEntries(WarmState state) {
    for (int index = 0; index < state.keys().size(); index++) {
      int key = state.keys().getInt(index);
      cachedKeys.set(key);
      if (ttlNanosByKey.length > 0) {
        ttlNanosByKey[key] = state.remainingTtlNanos().getLong(index);
      }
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
