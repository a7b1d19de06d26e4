package dev.marisol.testbed.search;

import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.scenario.Prediction;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Draws a variant of a chain that is healthy before its first fault. Each variation has its own
 * random stream, so that leaving one out does not change the draws of the others.
 */
final class ChainGenerator {
  private static final double MIN_RATE = 100;
  private static final int MIN_TRAINS = 20;
  private static final long MIN_RIDER_TIMEOUT_MILLIS = 100;
  private static final long MAX_RIDER_TIMEOUT_MILLIS = 30_000;
  private static final long MAX_SERVICE_MILLIS = 20;

  /** A healthy store answers well within its caller's timeout. */
  private static final int MIN_SERVICE_TIMES_PER_TIMEOUT = 5;

  private static final int MIN_SERVICE_TIMES_PER_TIMEOUT_WITH_TAIL = 40;

  private static final double MIN_UTILIZATION = 0.3;
  private static final double MAX_UTILIZATION = 0.75;
  private static final double MAX_BOTTLENECK_UTILIZATION = 0.9;

  private static final long SHORT_TIMEOUT_MILLIS = 200;
  private static final double SMALL_CPU_LIMIT = 0.1;

  private final Scenario base;
  private ScenarioDocument document;
  private double busiestShardUtilization;

  private ChainGenerator(ScenarioDocument document) {
    this.document = document;
    base = document.resolve();
  }

  static ScenarioDocument drawChain(ScenarioDocument base, long seed, Set<Variation> variations) {
    return variations.isEmpty() ? base : new ChainGenerator(base).applyVariations(seed, variations);
  }

  /**
   * Enlarges a drawn chain that its CPU would overload before any fault. This follows the draw of
   * the faults, so that a change of these estimates leaves the faults of a seed as they are.
   */
  static ScenarioDocument relieveCpu(ScenarioDocument incident, Set<Variation> variations) {
    Scenario chain = incident.resolve();
    NodeLoad load = new NodeLoad(chain);
    ScenarioDocument relieved = incident;
    // A node has one event loop, and so at most one core whatever its limit.
    double gatewayCores = load.estimateCores(Tier.GATEWAY);
    if (variations.contains(Variation.TOPOLOGY) && gatewayCores > MAX_BOTTLENECK_UTILIZATION) {
      int count = (int) Math.ceil(chain.topology().gateways() * gatewayCores / MAX_UTILIZATION);
      relieved = YamlValues.setValue(relieved, "topology.gateways", count);
    }
    // Larger nodes batch the feed's messages, and longer timeouts outlast a throttled period.
    double bookingCores = load.estimateCores(Tier.BOOKING) + load.estimateFeedCores();
    if (variations.contains(Variation.CPU)
        && chain.rider().calls().timeout().toMillis() <= SHORT_TIMEOUT_MILLIS
        && chain.getCpuLimit(Tier.BOOKING) < Math.min(SMALL_CPU_LIMIT, bookingCores)) {
      double cores = RandomStream.roundNumber(bookingCores / MAX_BOTTLENECK_UTILIZATION);
      relieved = YamlValues.setValue(relieved, "booking.cpu", cores);
    }
    return relieved;
  }

  private ScenarioDocument applyVariations(long seed, Set<Variation> variations) {
    busiestShardUtilization = Prediction.of(base).maxShardUtilization();
    // A later variation reads the values of the earlier ones.
    for (Variation variation : EnumSet.copyOf(variations)) {
      Consumer<RandomStream> step =
          switch (variation) {
            case RATE -> this::varyRate;
            case TOPOLOGY -> this::varyTopology;
            case TIMEOUTS -> this::varyTimeouts;
            case SERVICE_TIMES -> this::varyServiceTime;
            case SKEWS -> this::varySkews;
            case STORE_COSTS -> this::varyStoreCosts;
            case CAPACITIES -> this::varyCapacities;
            case BOTTLENECK -> this::varyBottleneck;
            case RIDERS -> this::varyRiders;
            case CPU -> this::varyCpuLimits;
            // Its changes are among the incident's faults.
            case SCALING -> random -> {};
          };
      step.accept(new RandomStream(seed, variation.getName()));
    }
    sizeStore();
    return document;
  }

  /** The trains and the cache shrink with the rate, which keeps the hit ratio about the same. */
  private void varyRate(RandomStream random) {
    double baseRate = base.workload().rateProfile().getMaxRate();
    double rate = random.drawLogUniform(Math.min(MIN_RATE, baseRate), baseRate);
    int baseTrains = base.inventory().trains();
    double trains = Math.min(baseTrains, Math.max(MIN_TRAINS, baseTrains * rate / baseRate));
    setScaledValue("workload.rate", rate);
    setScaledValue("inventory.trains", trains);
    setScaledValue("cache.max_entries", base.cache().maxEntries() * trains / baseTrains);
  }

  private void varyTopology(RandomStream random) {
    if (base.topology().cells() > 1) {
      // The drawn counts may be below the scenario's cell count.
      setValue("topology.cells", 1);
    }
    int cacheNodes = random.drawInteger(2, 20);
    setValue("topology.cache_nodes", cacheNodes);
    setValue("topology.gateways", random.drawInteger(2, 6));
    setValue("topology.booking_nodes", random.drawInteger(2, 10));
    setValue("topology.store_shards", random.drawInteger(1, 8));
    setValue("topology.replicas", random.drawElement(List.of(1, 3, 3, 3, 3, 3, 3, 5)));
    double tierEntries =
        (double) document.resolve().cache().maxEntries() * base.topology().cacheNodes();
    setScaledValue("cache.max_entries", tierEntries / cacheNodes);
  }

  /** The timeouts keep their ratios. */
  private void varyTimeouts(RandomStream random) {
    Duration riderTimeout = random.drawDuration(MIN_RIDER_TIMEOUT_MILLIS, MAX_RIDER_TIMEOUT_MILLIS);
    double factor = (double) riderTimeout.toNanos() / base.rider().calls().timeout().toNanos();
    setValue("rider.timeout", riderTimeout);
    setValue("gateway.timeout", multiplyDuration(base.gateway().calls().timeout(), factor));
    setValue("booking.timeout", multiplyDuration(base.booking().calls().timeout(), factor));
  }

  private void varyServiceTime(RandomStream random) {
    long maxMillis =
        document.resolve().booking().calls().timeout().toMillis() / MIN_SERVICE_TIMES_PER_TIMEOUT;
    setValue(
        "store.service_time",
        random.drawDuration(1, Math.max(1, Math.min(MAX_SERVICE_MILLIS, maxMillis))));
  }

  private void varySkews(RandomStream random) {
    setValue("workload.train_skew", random.drawUniform(0, 1.2));
    setValue("workload.day_skew", random.drawUniform(0.3, 1.4));
    setValue("workload.booking_share", random.drawLogUniform(0.003, 0.08));
  }

  private void varyStoreCosts(RandomStream random) {
    Scenario chain = document.resolve();
    boolean hasTimeForTail =
        chain.booking().calls().timeout().dividedBy(chain.store().serviceTime())
            >= MIN_SERVICE_TIMES_PER_TIMEOUT_WITH_TAIL;
    String distribution =
        random.drawElement(
            List.of(
                "exponential",
                "{type: lognormal, sigma: 1}",
                "{type: bimodal, share: 0.05, factor: 10}"));
    if (random.drawBoolean(0.4) && hasTimeForTail) {
      setValue("store.distribution", distribution);
    }
    if (random.drawBoolean(0.25)) {
      setValue("store.booking_cost", random.drawInteger(2, 5));
    }
  }

  private void varyCapacities(RandomStream random) {
    Scenario chain = document.resolve();
    busiestShardUtilization = random.drawUniform(MIN_UTILIZATION, MAX_UTILIZATION);
    for (Tier tier : List.of(Tier.GATEWAY, Tier.BOOKING, Tier.CACHE)) {
      if (random.drawBoolean(0.2)) {
        setUtilization(tier, random.drawUniform(MIN_UTILIZATION, MAX_UTILIZATION));
      }
    }
    if (random.drawBoolean(0.25)) {
      // Misses then come from eviction instead of expiry.
      double tierEntries = chain.inventory().countKeys() * random.drawUniform(0.4, 0.8);
      setValue("cache.ttl", "1h");
      setScaledValue("cache.max_entries", tierEntries / chain.topology().cacheNodes());
    }
  }

  private void varyBottleneck(RandomStream random) {
    if (random.drawBoolean(0.4)) {
      setUtilization(
          random.drawElement(List.of(Tier.values())),
          random.drawUniform(MAX_UTILIZATION, MAX_BOTTLENECK_UTILIZATION));
    }
  }

  private void varyRiders(RandomStream random) {
    setValue("rider.cooperative", random.drawBoolean(0.5));
    setValue("rider.protocol", random.drawElement(List.of("h2c", "http1")));
  }

  private void varyCpuLimits(RandomStream random) {
    if (random.drawBoolean(0.6)) {
      return;
    }
    NodeLoad load = new NodeLoad(document.resolve());
    Tier limitedTier = random.drawElement(List.of(Tier.values()));
    for (Tier tier : Tier.values()) {
      if (random.drawBoolean(0.3) || tier == limitedTier) {
        double utilization = random.drawUniform(0.5, MAX_BOTTLENECK_UTILIZATION);
        setValue(
            tier.getName() + ".cpu",
            RandomStream.roundNumber(load.estimateCores(tier) / utilization));
      }
    }
  }

  /** Sizes {@code tier} so that its busiest node or shard has {@code utilization}. */
  private void setUtilization(Tier tier, double utilization) {
    if (tier == Tier.STORE) {
      busiestShardUtilization = utilization;
      return;
    }
    Scenario chain = document.resolve();
    setCapacity(
        tier,
        chain.topology().countNodes(tier),
        new NodeLoad(chain).estimateRate(tier) / utilization,
        Scenario.TIER_SERVICE_TIME);
  }

  private void sizeStore() {
    Scenario chain = document.resolve();
    int shardCount = chain.topology().storeShards();
    double factor = Prediction.of(chain).maxShardUtilization() / busiestShardUtilization;
    setCapacity(
        Tier.STORE,
        shardCount,
        factor * chain.store().capacity() / shardCount,
        chain.store().serviceTime());
  }

  /** A node has at least one worker, so a lower capacity would lengthen its service time. */
  private void setCapacity(Tier tier, int nodeCount, double nodeCapacity, Duration serviceTime) {
    setScaledValue(
        tier.getName() + ".capacity",
        nodeCount * Math.max(nodeCapacity, 1e9 / serviceTime.toNanos()));
  }

  /** Sets a key that {@code scale} multiplies, so that its effective value is {@code value}. */
  private void setScaledValue(String path, double value) {
    setValue(path, Math.min(Integer.MAX_VALUE, Math.max(1, Math.round(value / base.scale()))));
  }

  private void setValue(String path, Object value) {
    document = YamlValues.setValue(document, path, value);
  }

  private static Duration multiplyDuration(Duration duration, double factor) {
    return Duration.ofMillis(Math.max(1, Math.round(duration.toMillis() * factor)));
  }
}
