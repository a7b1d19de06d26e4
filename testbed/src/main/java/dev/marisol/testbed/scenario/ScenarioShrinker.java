package dev.marisol.testbed.scenario;

import dev.marisol.checker.events.FaultType;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.List;

/**
 * Derives a smaller scenario with the same behavior: a lower scale, fewer nodes with the same total
 * pool and cache sizes, and a TTL that keeps the hit ratio.
 */
public final class ScenarioShrinker {
  /** Smaller shards have so few workers that they collapse unprovoked. */
  public static final double MIN_SHARD_CAPACITY = 200;

  private static final String ORIGIN = "automatic sizing";

  /** A tier keeps this many nodes, if it had them, so that one of them can fail. */
  private static final int MIN_TIER_NODES = 2;

  /** With fewer, the loss of one cache node would be a different trigger. */
  private static final int MIN_CACHE_NODES = 4;

  private static final int TTL_BISECTION_STEPS = 10;

  private final ScenarioDocument document;
  private final Scenario original;

  public ScenarioShrinker(ScenarioDocument document) {
    this.document = document;
    original = document.resolve();
  }

  /** Returns the factor at which one shard of {@link #MIN_SHARD_CAPACITY} is left, at most 1. */
  public double getMinFactor() {
    double minFactor =
        Math.max(
            MIN_SHARD_CAPACITY / original.store().capacity(),
            ScenarioReader.MIN_SCALE / original.scale());
    return Math.min(1, minFactor);
  }

  /** Multiplies the scale by {@code factor} and shrinks the topology with it. */
  public ScenarioDocument shrinkChain(double factor) {
    Topology before = original.topology();
    int maxShards = (int) (factor * original.store().capacity() / MIN_SHARD_CAPACITY + 1e-9);
    Topology after =
        new Topology(
            shrinkCount(before.gateways(), factor, MIN_TIER_NODES),
            shrinkCount(before.bookingNodes(), factor, MIN_TIER_NODES),
            shrinkCount(before.cacheNodes(), factor, MIN_CACHE_NODES),
            Math.max(
                1, Math.min(maxShards, shrinkCount(before.storeShards(), factor, MIN_TIER_NODES))),
            before.replicas());
    ScenarioDocument result = reduceScale(factor);
    for (Tier tier : Tier.values()) {
      result = resizeTier(result, tier, countGroups(before, tier), countGroups(after, tier));
    }
    for (Field fault : document.getRootField().get("faults").readList()) {
      if (fault.get("type").readEnum(FaultType.class) != FaultType.EXTERNAL) {
        result = remapTargets(result, fault.get("target"), after);
      }
      result = remapTargets(result, fault.get("from"), after);
    }
    for (Field action : document.getRootField().get("actions").readList()) {
      result = remapTargets(result, action.get("target"), after);
    }
    return result;
  }

  /** Multiplies the scale by {@code factor} and keeps the topology. */
  public ScenarioDocument reduceScale(double factor) {
    ScenarioDocument result = setNumber(document, "scale", original.scale() * factor);
    double lastTrain = Math.max(0, Math.floor(original.inventory().trains() * factor) - 2);
    for (Field fault : document.getRootField().get("faults").readList()) {
      Field train = fault.get("train");
      if (!train.isAbsent() && train.readInt(0, Integer.MAX_VALUE) > lastTrain) {
        result = setNumber(result, train.path(), lastTrain);
      }
    }
    return result;
  }

  /**
   * Adjusts the TTL of {@code shrunk}, by at most a factor of two, to the original's hit ratio,
   * which depends on the number of trains.
   */
  public ScenarioDocument restoreHitRatio(ScenarioDocument shrunk) {
    Scenario.Cache cache = original.cache();
    double expectedHitRatio = Prediction.of(original).hitRatio();
    if (expectedHitRatio == 0 || !cache.getEntryLifetime().equals(cache.ttl())) {
      return shrunk;
    }
    long lowMillis = Math.max(1, cache.ttl().toMillis() / 2);
    long highMillis = Math.min(cache.ttl().toMillis() * 2, Field.MAX_DURATION.toMillis());
    for (int step = 0; step < TTL_BISECTION_STEPS; step++) {
      long middleMillis = (lowMillis + highMillis) / 2;
      if (Prediction.of(setTtl(shrunk, middleMillis).resolve()).hitRatio() < expectedHitRatio) {
        lowMillis = middleMillis;
      } else {
        highMillis = middleMillis;
      }
    }
    return setTtl(shrunk, highMillis);
  }

  /**
   * Returns whether {@code field} holds a node count, a per-node limit or the scale of a shrunk
   * scenario.
   */
  static boolean isShrunkSize(Field field) {
    return field.value().origin().equals(ORIGIN)
        && field.path().matches("scale|topology\\..*|.*\\.max_(entries|concurrency)");
  }

  private static int shrinkCount(int count, double factor, int minCount) {
    return (int) Math.max(Math.min(count, minCount), Math.round(count * factor));
  }

  private static int countGroups(Topology topology, Tier tier) {
    return tier == Tier.STORE ? topology.storeShards() : topology.countNodes(tier);
  }

  private static ScenarioDocument resizeTier(
      ScenarioDocument source, Tier tier, int oldCount, int newCount) {
    ScenarioDocument resized =
        setNumber(source, "topology." + ScenarioReader.getCountKey(tier), newCount);
    if (tier == Tier.STORE) {
      return resized;
    }
    Field perNodeLimit =
        source
            .getRootField()
            .get(tier.getName())
            .get(tier == Tier.CACHE ? "max_entries" : "max_concurrency");
    long limit = perNodeLimit.readLong(1, Integer.MAX_VALUE) * oldCount / newCount;
    return setNumber(resized, perNodeLimit.path(), (double) Math.min(limit, Integer.MAX_VALUE));
  }

  /** Reduces each node or shard index modulo the new count. */
  private ScenarioDocument remapTargets(ScenarioDocument source, Field names, Topology topology) {
    if (names.isAbsent()) {
      return source;
    }
    List<String> remapped =
        names.readOneOrMore().stream().map(name -> remapTarget(name.readText(), topology)).toList();
    return source.withValue(names.path(), remapped.toString(), ORIGIN);
  }

  private String remapTarget(String name, Topology topology) {
    String[] parts = name.split("-", -1);
    if (parts.length > 1) {
      int count = countGroups(topology, Target.parse(name, original.topology()).tier());
      parts[1] = Integer.toString(Integer.parseInt(parts[1]) % count);
    }
    return String.join("-", parts);
  }

  private static ScenarioDocument setTtl(ScenarioDocument source, long ttlMillis) {
    return source.withValue("cache.ttl", Durations.format(Duration.ofMillis(ttlMillis)), ORIGIN);
  }

  private static ScenarioDocument setNumber(ScenarioDocument source, String path, double value) {
    double rounded = BigDecimal.valueOf(value).round(new MathContext(10)).doubleValue();
    return source.withValue(path, Field.formatNumber(rounded), ORIGIN);
  }
}
