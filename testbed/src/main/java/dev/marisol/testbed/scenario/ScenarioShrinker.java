package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Derives a smaller scenario with the same behavior: a lower scale, fewer nodes with the same total
 * pool and cache sizes, proportional limits on counts, and a TTL that keeps the hit ratio. No fault
 * is changed; see {@link ShrinkConstraint}.
 */
public final class ScenarioShrinker {
  /** Smaller shards have so few workers that they collapse unprovoked. */
  public static final double MIN_SHARD_CAPACITY = 200;

  private static final String ORIGIN = "automatic sizing";

  /** A tier keeps this many nodes, if it had them, so that its callers still have a choice. */
  private static final int MIN_TIER_NODES = 2;

  private static final int MIN_CACHE_NODES = 4;

  private static final int TTL_BISECTION_STEPS = 10;
  private static final int ENTRIES_BISECTION_STEPS = 13;
  private static final double MAX_TTL_FACTOR = 2;
  private static final double MAX_ENTRIES_FACTOR = 8;

  /** The share by which a reduction may change the misses, and so the store's load. */
  private static final double MISS_RATIO_TOLERANCE = 0.01;

  /** The same for a variant, whose TTL is converted by the scenario's factor. */
  private static final double VARIANT_MISS_RATIO_TOLERANCE = 0.05;

  /** The share by which rounding the trains may change the keys per request. */
  private static final double TRAIN_COUNT_TOLERANCE = 0.05;

  /**
   * A shard that serves fewer queries within the rider's timeout cannot predict a query's wait, so
   * admitted queries time out by chance. See journal/sizing-slowed-small-shards.md.
   */
  private static final double MIN_QUERIES_PER_TIMEOUT = 30;

  /** The share by which a reduction may lower the capacity of such a shard. */
  private static final double SHARD_CAPACITY_TOLERANCE = 0.05;

  /** The share of a TTL by which its conversion may move expiry relative to a later fault. */
  private static final double MAX_EXPIRY_SHIFT_SHARE = 0.05;

  private static final long MAX_EXPIRY_SHIFT_MILLIS = 1500;

  private final ScenarioDocument document;
  private final Scenario original;
  private final List<Scenario> scenarios;
  private final List<ShrinkConstraint> constraints;

  /** Creates a shrinker whose reductions suit {@code document} and all its variants. */
  public ScenarioShrinker(ScenarioDocument document) {
    this(document, Variant.readVariants(document).stream().map(Variant::document).toList());
  }

  /** Creates a shrinker whose reductions also suit the changes in {@code derivedDocuments}. */
  public ScenarioShrinker(ScenarioDocument document, List<ScenarioDocument> derivedDocuments) {
    this.document = document;
    List<ScenarioDocument> documents =
        Stream.concat(Stream.of(document), derivedDocuments.stream()).toList();
    scenarios = documents.stream().map(ScenarioDocument::resolve).toList();
    original = scenarios.get(0);
    constraints =
        documents.stream().map(ShrinkConstraint::findConstraints).flatMap(List::stream).toList();
  }

  /** Returns the lowest factor for {@link #shrinkChain}, at most 1. */
  public double getMinFactor() {
    return computeMinFactor(isFixed(Tier.STORE), this::getMinChainFactor);
  }

  /** Returns the lowest factor for {@link #reduceScale}, at most 1. */
  public double getMinScaleFactor() {
    return computeMinFactor(true, ShrinkConstraint::minFactor);
  }

  /** The nodes that remain in a tier take over the pools of the others. */
  private double getMinChainFactor(ShrinkConstraint constraint) {
    for (Tier tier : List.of(Tier.GATEWAY, Tier.BOOKING)) {
      if (constraint.key().path().equals(tier.getName() + ".max_concurrency")
          && constraint.minFactor() < 1
          && !isFixed(tier)) {
        int count = original.topology().countNodes(tier);
        return constraint.minFactor() * Math.min(count, MIN_TIER_NODES) / count;
      }
    }
    return constraint.minFactor();
  }

  private double computeMinFactor(
      boolean keepsShards, ToDoubleFunction<ShrinkConstraint> minFactorOfConstraint) {
    double minFactor = constraints.stream().mapToDouble(minFactorOfConstraint).max().orElse(0);
    for (Scenario scenario : scenarios) {
      int shardCount = keepsShards ? scenario.topology().storeShards() : 1;
      minFactor =
          Math.max(minFactor, shardCount * MIN_SHARD_CAPACITY / scenario.store().capacity());
    }
    return Math.min(1, Math.max(minFactor, ScenarioReader.MIN_SCALE / original.scale()));
  }

  /** Returns the key that restricts a reduction most, if any does. */
  Optional<Field> findLimitingKey() {
    return constraints.stream()
        .max(
            Comparator.comparingDouble(ShrinkConstraint::minFactor)
                .thenComparing(constraint -> constraint.fixedTiers().contains(Tier.STORE)))
        .map(ShrinkConstraint::key);
  }

  private boolean isFixed(Tier tier) {
    return constraints.stream().anyMatch(constraint -> constraint.fixedTiers().contains(tier));
  }

  /** Multiplies the scale by {@code factor} and shrinks the topology with it. */
  public ScenarioDocument shrinkChain(double factor) {
    Topology before = original.topology();
    double capacity =
        scenarios.stream().mapToDouble(scenario -> scenario.store().capacity()).min().orElseThrow();
    int maxShards = (int) (factor * capacity / MIN_SHARD_CAPACITY + 1e-9);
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
      int newCount = countGroups(isFixed(tier) ? before : after, tier);
      result = resizeTier(result, tier, countGroups(before, tier), newCount);
    }
    return result;
  }

  /** Multiplies the scale by {@code factor} and keeps the topology. */
  public ScenarioDocument reduceScale(double factor) {
    return setNumber(document, "scale", original.scale() * factor)
        .withReduction(new Reduction(factor, 1, 1));
  }

  /**
   * Adjusts {@code shrunk} to the original's hit ratio at its peak rate, which depends on the
   * number of trains. That changes the TTL by at most a factor of two, or the cache's size if
   * misses come from eviction.
   */
  public ScenarioDocument restoreHitRatio(ScenarioDocument shrunk) {
    Scenario.Cache cache = original.cache();
    if (predictPeakHitRatio(original) == 0) {
      return shrunk;
    }
    ScenarioDocument byTtl =
        cache.getEntryLifetime().equals(cache.ttl())
            ? bisectFactor(
                shrunk, factor -> new Reduction(1, factor, 1), MAX_TTL_FACTOR, TTL_BISECTION_STEPS)
            : shrunk;
    if (keepsHitRatio(byTtl)) {
      return byTtl;
    }
    return Stream.of(shrunk, byTtl)
        .map(
            base ->
                bisectFactor(
                    base,
                    factor -> new Reduction(1, 1, factor),
                    MAX_ENTRIES_FACTOR,
                    ENTRIES_BISECTION_STEPS))
        .filter(this::keepsHitRatio)
        .findFirst()
        .orElse(byTtl);
  }

  /**
   * Returns whether {@code shrunk} has the original's hit ratio, keys per request and hot spots.
   */
  public boolean keepsStoreLoad(ScenarioDocument shrunk) {
    return findDistortedKey(document, shrunk.resolve(), MISS_RATIO_TOLERANCE).isEmpty();
  }

  /**
   * Returns the key for which {@code shrunk}, or one of its variants, has another hit ratio, other
   * keys per request, other hot spots or slower shards than the original.
   *
   * @param controlSets those of the runs, except for a variant that has its own
   */
  Optional<Field> findDistortedKey(ScenarioDocument shrunk, List<ControlSet> controlSets) {
    Optional<Field> key =
        findDistortedKey(document, shrunk.resolve(), MISS_RATIO_TOLERANCE, controlSets);
    List<Variant> variants = Variant.readVariants(document);
    List<Variant> shrunkVariants;
    try {
      shrunkVariants = Variant.readVariants(shrunk);
    } catch (ScenarioException e) {
      // A variant sets a reduced size. The command that runs it reports that; validate does not.
      return key;
    }
    for (int index = 0; index < variants.size() && key.isEmpty(); index++) {
      ControlSet ownControls = variants.get(index).controls();
      key =
          findDistortedKey(
              variants.get(index).document(),
              shrunkVariants.get(index).document().resolve(),
              VARIANT_MISS_RATIO_TOLERANCE,
              ownControls == null ? controlSets : List.of(ownControls));
    }
    return key;
  }

  private static Optional<Field> findDistortedKey(
      ScenarioDocument source,
      Scenario reduced,
      double missRatioTolerance,
      List<ControlSet> controlSets) {
    Scenario full = source.resolve();
    Field root = source.getRootField();
    return findDistortedKey(source, reduced, missRatioTolerance)
        .or(
            () ->
                keepsHomeLoad(full, reduced, controlSets)
                    ? Optional.empty()
                    : Optional.of(
                        root.get("booking")
                            .get(
                                full.getCapacity(Tier.BOOKING) > 0
                                    ? "capacity"
                                    : "max_concurrency")))
        .or(() -> findKeyOfSlowShards(root, full, reduced));
  }

  /** Returns the key that leaves a shard of {@code reduced} too few queries per timeout, if any. */
  private static Optional<Field> findKeyOfSlowShards(Field root, Scenario full, Scenario reduced) {
    double capacity = getShardCapacity(reduced);
    if (capacity >= (1 - SHARD_CAPACITY_TOLERANCE) * getShardCapacity(full)) {
      return Optional.empty();
    }
    double queryCount = capacity * reduced.rider().calls().timeout().toMillis() / 1000;
    if (queryCount < MIN_QUERIES_PER_TIMEOUT) {
      return Optional.of(root.get("rider").get("timeout"));
    }
    return queryCount / LoadComparison.computeSlowdownFactor(reduced, Tier.STORE)
            < MIN_QUERIES_PER_TIMEOUT
        ? Optional.of(root.get("faults"))
        : Optional.empty();
  }

  private static double getShardCapacity(Scenario scenario) {
    return scenario.store().capacity() / scenario.topology().storeShards();
  }

  /**
   * Returns whether the busiest booking node is as busy in {@code reduced} as in {@code full}, with
   * those of {@code controlSets} and of the actions' sets that keep calls at a busy home node.
   */
  public static boolean keepsHomeLoad(
      Scenario full, Scenario reduced, List<ControlSet> controlSets) {
    Stream<ControlSet> switchedSets =
        full.actions().stream()
            .filter(Action.SetControls.class::isInstance)
            .map(action -> ((Action.SetControls) action).controls());
    return Stream.concat(controlSets.stream(), switchedSets)
            .noneMatch(ScenarioShrinker::keepsCallsAtHomeNode)
        || LoadComparison.keepsHomeLoad(full, reduced);
  }

  /** Only {@code admission} reports the backlog for which a gateway bypasses a key's home node. */
  private static boolean keepsCallsAtHomeNode(ControlSet controls) {
    return (controls.has(Control.COALESCING) || controls.has(Control.NEAR_CACHE))
        && (!controls.has(Control.ADMISSION) || controls.peer() != null);
  }

  /**
   * Returns whether a fault or a rate change of {@code full} meets another part of a wave of expiry
   * with {@code reducedTtl} than with {@code ttl}. Entries that were filled together, after any
   * other fault or action, expire together.
   */
  private static boolean shiftsExpiry(Scenario full, Duration ttl, Duration reducedTtl) {
    if (Math.abs(reducedTtl.toMillis() - ttl.toMillis())
        <= Math.min((double) MAX_EXPIRY_SHIFT_MILLIS, MAX_EXPIRY_SHIFT_SHARE * ttl.toMillis())) {
      return false;
    }
    Duration shorterTtl = ttl.compareTo(reducedTtl) < 0 ? ttl : reducedTtl;
    for (Fault fault : full.faults()) {
      if (Stream.concat(
              full.faults().stream().filter(other -> !other.equals(fault)).map(Fault::at),
              full.actions().stream().map(Action::at))
          .anyMatch(start -> start.plus(shorterTtl).compareTo(fault.getEnd()) <= 0)) {
        return true;
      }
    }
    return Trigger.findEndOfRateChanges(full.workload().rateProfile())
        .filter(
            end ->
                Stream.concat(
                        full.faults().stream().map(Fault::at),
                        full.actions().stream().map(Action::at))
                    .anyMatch(start -> start.plus(shorterTtl).compareTo(end) <= 0))
        .isPresent();
  }

  private static Optional<Field> findDistortedKey(
      ScenarioDocument source, Scenario reduced, double missRatioTolerance) {
    Scenario full = source.resolve();
    Field root = source.getRootField();
    // The time to refill the caches is proportional to the keys per query of the store.
    double exactCount = full.inventory().trains() * reduced.scale() / full.scale();
    if (Math.abs(reduced.inventory().trains() / exactCount - 1) > TRAIN_COUNT_TOLERANCE) {
      return Optional.of(root.get("inventory").get("trains"));
    }
    if (hasCostlyPolls(full)) {
      return Optional.of(root.get("store").get("poll_cost"));
    }
    Field skew = root.get("workload").get("train_skew");
    if (!keepsHitRatio(full, reduced, missRatioTolerance)) {
      return Optional.of(
          full.cache().getEntryLifetime().equals(full.cache().ttl())
              ? skew
              : root.get("cache").get("change_feed"));
    }
    if (shiftsExpiry(full, full.cache().ttl(), reduced.cache().ttl())) {
      return Optional.of(root.get("faults"));
    }
    if (!keepsUtilizationAfterActions(full, reduced)) {
      return Optional.of(root.get("actions"));
    }
    return LoadComparison.findDistortedPhase(full, reduced)
        .map(phase -> phase.activeChanges().isEmpty() ? skew : root.get("faults"));
  }

  /** Returns whether each tier is as busy in {@code reduced} as in {@code full}, at any time. */
  public static boolean keepsUtilization(Scenario full, Scenario reduced) {
    return !hasCostlyPolls(full)
        && keepsUtilizationAtOwnTtl(full, reduced)
        && keepsUtilizationAfterActions(full, reduced);
  }

  private static boolean keepsUtilizationAtOwnTtl(Scenario full, Scenario reduced) {
    return !shiftsExpiry(full, full.cache().ttl(), reduced.cache().ttl())
        && LoadComparison.findDistortedPhase(full, reduced).isEmpty();
  }

  /** Compares the scenarios, with all their faults, at each TTL that an action sets. */
  private static boolean keepsUtilizationAfterActions(Scenario full, Scenario reduced) {
    for (int index = 0; index < full.actions().size(); index++) {
      if (full.actions().get(index) instanceof Action.SetKey expected
          && expected.key().equals("cache.ttl")
          && reduced.actions().get(index) instanceof Action.SetKey actual
          && !keepsUtilizationAtOwnTtl(
              full.withCache(expected.chain().cache()),
              reduced.withCache(actual.chain().cache()))) {
        return false;
      }
    }
    return true;
  }

  /** The change feed's polls do not fall with the scale, so they take more of a smaller store. */
  private static boolean hasCostlyPolls(Scenario scenario) {
    return scenario.store().costs().pollCost() > 0;
  }

  /** One TTL fits one rate exactly, and an error matters most where the store is busiest. */
  private static double predictPeakHitRatio(Scenario scenario) {
    return Prediction.of(scenario, scenario.workload().rateProfile().getMaxRate()).hitRatio();
  }

  private boolean keepsHitRatio(ScenarioDocument shrunk) {
    return keepsHitRatio(original, shrunk.resolve(), MISS_RATIO_TOLERANCE);
  }

  private static boolean keepsHitRatio(Scenario full, Scenario reduced, double missRatioTolerance) {
    double expectedHitRatio = predictPeakHitRatio(full);
    return Math.abs(predictPeakHitRatio(reduced) - expectedHitRatio)
        <= missRatioTolerance * (1 - expectedHitRatio);
  }

  private ScenarioDocument bisectFactor(
      ScenarioDocument shrunk,
      DoubleFunction<Reduction> reductionOfFactor,
      double maxFactor,
      int stepCount) {
    double expectedHitRatio = predictPeakHitRatio(original);
    double lowFactor = 1 / maxFactor;
    double highFactor = maxFactor;
    for (int step = 0; step < stepCount; step++) {
      double middleFactor = (lowFactor + highFactor) / 2;
      Scenario candidate = shrunk.withReduction(reductionOfFactor.apply(middleFactor)).resolve();
      if (predictPeakHitRatio(candidate) < expectedHitRatio) {
        lowFactor = middleFactor;
      } else {
        highFactor = middleFactor;
      }
    }
    return shrunk.withReduction(reductionOfFactor.apply(highFactor));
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

  private static ScenarioDocument setNumber(ScenarioDocument source, String path, double value) {
    double rounded = BigDecimal.valueOf(value).round(new MathContext(10)).doubleValue();
    return source.withValue(path, Field.formatNumber(rounded), ORIGIN);
  }
}
