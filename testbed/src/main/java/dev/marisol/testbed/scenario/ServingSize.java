package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Tier;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the size of the chain that {@code marisol up} serves. That chain gets no verdict, so it
 * need not behave like the full one, and any scenario can be reduced. A node count that was given
 * with {@code --set} is never changed.
 */
public final class ServingSize {
  /** Stored bookings of every release have one of these factors, so none may be removed. */
  private static final double[] SCALE_FACTORS = {
    1, 0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.25, 0.2, 0.16, 0.12, 0.1, 0.08, 0.06, 0.04, 0.03, 0.02,
    0.01, 0.005, 0.002
  };

  private static final String ORIGIN = "automatic sizing";
  private static final String SHARD_COUNT_KEY = "topology.store_shards";

  /** A tier keeps this many nodes, if it had them, so that its callers still have a choice. */
  private static final int MIN_TIER_NODE_COUNT = 2;

  private static final int MIN_CACHE_NODE_COUNT = 4;

  private ServingSize() {}

  /**
   * Returns the largest reduction that fits {@code machine}, or else the smallest one with a stable
   * shard. Returns empty if that is {@code document} itself.
   */
  public static Optional<ScenarioDocument> reduceToFit(ScenarioDocument document, Machine machine) {
    List<ScenarioDocument> candidates =
        listReductions(document).stream()
            .takeWhile(candidate -> candidate.equals(document) || hasStableShards(candidate))
            .toList();
    return Optional.of(selectLargestFit(candidates, machine)).filter(fit -> !fit.equals(document));
  }

  /**
   * Returns {@code document} with the {@code trainCount} and {@code shardCount} of stored bookings,
   * if sizing on some machine, in this or an earlier release, can have chosen them.
   *
   * @param hasScale whether the user has fixed the scale
   */
  public static Optional<ScenarioDocument> reduceToLayout(
      ScenarioDocument document,
      Machine machine,
      boolean hasScale,
      int trainCount,
      int shardCount) {
    Field count = KeyPaths.findField(document.getRootField(), SHARD_COUNT_KEY);
    Scenario full = document.resolve();
    if (shardCount > full.topology().storeShards()) {
      return Optional.empty();
    }
    // Releases differ in the default count, and in how variants and CPU limits affected sizing.
    boolean acceptsLowerCount =
        ScenarioDocument.isDefault(count)
            || (!ScenarioDocument.isAssigned(count)
                && !(full.cpuLimits().isEmpty() && Variant.readVariants(document).isEmpty()));
    List<ScenarioDocument> candidates =
        (hasScale ? List.of(document) : listReductions(document))
            .stream()
                .filter(
                    candidate ->
                        acceptsLowerCount
                            || candidate.resolve().topology().storeShards() == shardCount)
                .filter(candidate -> candidate.resolve().inventory().trains() == trainCount)
                .map(candidate -> setNumber(candidate, SHARD_COUNT_KEY, shardCount))
                .toList();
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(selectLargestFit(candidates, machine));
  }

  private static ScenarioDocument selectLargestFit(
      List<ScenarioDocument> candidates, Machine machine) {
    return candidates.stream()
        .filter(candidate -> ResourceEstimate.of(candidate.resolve()).fits(machine))
        .findFirst()
        .orElse(candidates.get(candidates.size() - 1));
  }

  private static boolean hasStableShards(ScenarioDocument document) {
    return countStableShards(document.resolve().store().capacity()) > 0;
  }

  private static int countStableShards(double capacity) {
    return (int) (capacity / MachineSizing.MIN_SHARD_CAPACITY + 1e-9);
  }

  /** Returns {@code document} and its reductions, in descending order of size. */
  private static List<ScenarioDocument> listReductions(ScenarioDocument document) {
    Scenario full = document.resolve();
    return Arrays.stream(SCALE_FACTORS)
        .filter(factor -> factor * full.scale() >= ScenarioReader.MIN_SCALE)
        .mapToObj(factor -> factor == 1 ? document : reduceChain(document, full, factor))
        .toList();
  }

  private static ScenarioDocument reduceChain(
      ScenarioDocument document, Scenario full, double factor) {
    ScenarioDocument reduced = setNumber(document, "scale", full.scale() * factor);
    Field root = document.getRootField();
    for (Tier tier : Tier.values()) {
      Field count = root.get("topology").get(ScenarioReader.getCountKey(tier));
      if (ScenarioDocument.isAssigned(count)) {
        continue;
      }
      int oldCount = count.readInt(1, ScenarioReader.MAX_NODES);
      int minCount = tier == Tier.CACHE ? MIN_CACHE_NODE_COUNT : MIN_TIER_NODE_COUNT;
      if (!root.get("topology").get("cells").isAbsent()
          && (tier == Tier.GATEWAY || tier == Tier.BOOKING)) {
        // Each cell needs a gateway and a booking node.
        minCount = Math.max(minCount, full.topology().cells());
      }
      long newCount = Math.max(Math.min(oldCount, minCount), Math.round(oldCount * factor));
      if (tier == Tier.STORE) {
        newCount =
            Math.max(1, Math.min(newCount, countStableShards(factor * full.store().capacity())));
      } else {
        // The remaining nodes take over the pools and the entries of the others.
        Field limit =
            root.get(tier.getName()).get(tier == Tier.CACHE ? "max_entries" : "max_concurrency");
        long newLimit = limit.readLong(1, Integer.MAX_VALUE) * oldCount / newCount;
        reduced = setNumber(reduced, limit.path(), (double) Math.min(newLimit, Integer.MAX_VALUE));
      }
      reduced = setNumber(reduced, count.path(), (double) newCount);
    }
    return reduced;
  }

  private static ScenarioDocument setNumber(ScenarioDocument document, String path, double value) {
    double rounded = BigDecimal.valueOf(value).round(new MathContext(10)).doubleValue();
    return document.withValue(path, Field.formatNumber(rounded), ORIGIN);
  }
}
