package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Fits a scenario to the machine that runs its processes. */
public final class MachineSizing {
  /** A run restarts one node at a time for this many of its cores. */
  public static final int CORES_PER_RESTART = 4;

  private static final double[] FACTORS = {
    0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3, 0.25, 0.2, 0.16, 0.12, 0.1, 0.08, 0.06, 0.04, 0.03, 0.02,
    0.01, 0.005, 0.002
  };

  private MachineSizing() {}

  /**
   * Returns the largest smaller scenario that fits {@code machine}, or the smallest valid one if
   * none does. It has the hit ratio and the keys per request of {@code document}. Returns empty if
   * {@code document} fits as it is or cannot be shrunk.
   *
   * @param controlSets those with which the scenario will run
   * @throws ScenarioException if the document sets node counts that the memory cannot hold
   * @throws IrreducibleScenarioException if a key keeps the scenario so large that it would exhaust
   *     {@code machine}
   */
  public static Optional<ScenarioDocument> shrinkToFit(
      ScenarioDocument document, Machine machine, List<ControlSet> controlSets) {
    return shrinkToFit(document, machine, controlSets, true);
  }

  /** Sizes {@code document} for runs with controls off and on. */
  public static Optional<ScenarioDocument> shrinkToFit(ScenarioDocument document, Machine machine) {
    return shrinkToFit(document, machine, List.of(ControlSet.OFF, ControlSet.ON));
  }

  /** As {@link #shrinkToFit}, with the nearest hit ratio, for a chain that gets no verdict. */
  public static Optional<ScenarioDocument> shrinkToServe(
      ScenarioDocument document, Machine machine) {
    return shrinkToFit(document, machine, List.of(), false);
  }

  private static Optional<ScenarioDocument> shrinkToFit(
      ScenarioDocument document, Machine machine, List<ControlSet> controlSets, boolean isJudged) {
    if (ResourceEstimate.of(document.resolve()).fits(machine)) {
      return Optional.empty();
    }
    Field topology = document.getRootField().get("topology");
    if (Arrays.stream(Tier.values())
        .anyMatch(
            tier -> !ScenarioDocument.isDefault(topology.get(ScenarioReader.getCountKey(tier))))) {
      requireMemory(document, machine);
    }
    ScenarioShrinker shrinker = new ScenarioShrinker(document);
    ScenarioDocument smallest = null;
    for (double factor : listFactors(shrinker)) {
      smallest = shrinker.shrinkChain(factor);
      if (ResourceEstimate.of(smallest.resolve()).fits(machine)) {
        break;
      }
    }
    ResourceEstimate estimate =
        ResourceEstimate.of((smallest == null ? document : smallest).resolve());
    Optional<Field> limitingKey = shrinker.findLimitingKey();
    if (limitingKey.isPresent() && estimate.exhaustsMachine(machine)) {
      ScenarioDocument form =
          SmallForms.findForm(document)
              .orElseThrow(
                  () -> new IrreducibleScenarioException(limitingKey.get(), estimate, machine));
      return shrinkToFit(form, machine, controlSets, isJudged);
    }
    if (smallest == null) {
      return Optional.empty();
    }
    ScenarioDocument restored = shrinker.restoreHitRatio(smallest);
    Optional<Field> distortedKey =
        isJudged ? shrinker.findDistortedKey(restored, controlSets) : Optional.empty();
    if (distortedKey.isEmpty()) {
      return Optional.of(restored);
    }
    Optional<ScenarioDocument> alternative = findAlternative(shrinker, machine, controlSets);
    ResourceEstimate fullEstimate = ResourceEstimate.of(document.resolve());
    if (alternative.isEmpty() && fullEstimate.exhaustsMachine(machine)) {
      throw new IrreducibleScenarioException(distortedKey.get(), fullEstimate, machine);
    }
    return alternative;
  }

  /**
   * Returns the largest reduction that keeps the store's load and fits {@code machine}, or else the
   * smallest one that keeps it and does not exhaust {@code machine}.
   */
  private static Optional<ScenarioDocument> findAlternative(
      ScenarioShrinker shrinker, Machine machine, List<ControlSet> controlSets) {
    ScenarioDocument alternative = null;
    for (double factor : listFactors(shrinker)) {
      ScenarioDocument candidate = shrinker.shrinkChain(factor);
      ResourceEstimate estimate = ResourceEstimate.of(candidate.resolve());
      if (estimate.exhaustsMachine(machine)) {
        continue;
      }
      ScenarioDocument restored = shrinker.restoreHitRatio(candidate);
      if (shrinker.findDistortedKey(restored, controlSets).isEmpty()) {
        alternative = restored;
        if (estimate.fits(machine)) {
          break;
        }
      }
    }
    return Optional.ofNullable(alternative);
  }

  private static double[] listFactors(ScenarioShrinker shrinker) {
    return Arrays.stream(FACTORS)
        .filter(factor -> factor >= shrinker.getMinFactor() - 1e-9)
        .toArray();
  }

  /**
   * Returns a reduction of {@code document} that has the {@code trains} and {@code shardCount} of
   * stored bookings, if sizing on some machine, in this or an earlier release, can have chosen
   * them.
   *
   * @param hasScale whether the user has fixed the scale
   */
  public static Optional<ScenarioDocument> shrinkToLayout(
      ScenarioDocument document, Machine machine, boolean hasScale, int trains, int shardCount) {
    Scenario original = document.resolve();
    if (shardCount > original.topology().storeShards()) {
      return Optional.empty();
    }
    Field root = document.getRootField();
    boolean hasDefaultCount = ScenarioDocument.isDefault(root.get("topology").get("store_shards"));
    ScenarioDocument match =
        original.inventory().trains() == trains && hasDefaultCount ? document : null;
    ScenarioShrinker shrinker = new ScenarioShrinker(document, List.of());
    // Releases differ in the default count, and in how variants and CPU limits affect sizing.
    boolean acceptsAnyCount =
        hasDefaultCount
            || !root.get("variants").readList().isEmpty()
            || shrinker.findLimitingKey().isPresent();
    for (double factor : FACTORS) {
      if (hasScale
          || factor * original.scale() < ScenarioReader.MIN_SCALE
          || (match != null
              && (factor < shrinker.getMinFactor()
                  || ResourceEstimate.of(match.resolve()).fits(machine)))) {
        break;
      }
      ScenarioDocument candidate = shrinker.shrinkChain(factor);
      Scenario reduced = candidate.resolve();
      if (reduced.inventory().trains() == trains
          && (acceptsAnyCount || reduced.topology().storeShards() == shardCount)) {
        match = shrinker.restoreHitRatio(candidate);
      }
    }
    return Optional.ofNullable(match)
        .map(
            found ->
                found.withValue(
                    "topology.store_shards", Integer.toString(shardCount), "stored bookings"));
  }

  /**
   * Returns how many runs of {@code scenario} fit {@code machine} side by side, at their peak load,
   * and without waiting longer for restarted nodes than one run would.
   */
  public static int countConcurrentRuns(Scenario scenario, Machine machine) {
    ResourceEstimate estimate = ResourceEstimate.ofPeak(scenario);
    int restartCount =
        Stream.concat(
                scenario.faults().stream()
                    .filter(Fault.Restart.class::isInstance)
                    .flatMap(fault -> fault.targets().stream()),
                scenario.actions().stream()
                    .filter(Action.Restart.class::isInstance)
                    .flatMap(action -> ((Action.Restart) action).targets().stream()))
            .mapToInt(target -> target.nodeIndexes().size())
            .sum();
    double cores = Math.max(estimate.cores(), CORES_PER_RESTART * Math.max(1, restartCount));
    long count =
        Math.min(
            machine.cores() / (long) Math.ceil(cores),
            machine.memoryBytes() / estimate.memoryBytes());
    return (int) Math.max(1, count);
  }

  /** Returns a warning if {@code scenario} is estimated not to fit {@code machine}. */
  public static Optional<String> describeShortage(Scenario scenario, Machine machine) {
    ResourceEstimate estimate = ResourceEstimate.of(scenario);
    return estimate.fits(machine)
        ? Optional.empty()
        : Optional.of(
            "Warning: this may need %.0f cores and %s, and the machine has %d and %s. A host that runs out makes the run invalid."
                .formatted(
                    Math.ceil(estimate.cores()),
                    ResourceEstimate.formatMemory(estimate.memoryBytes()),
                    machine.cores(),
                    ResourceEstimate.formatMemory(machine.memoryBytes())));
  }

  /** Refuses a topology whose idle processes alone exceed the memory of {@code machine}. */
  public static void requireMemory(ScenarioDocument document, Machine machine) {
    Scenario scenario = document.resolve();
    long requiredBytes = ResourceEstimate.of(scenario).processMemoryBytes();
    if (requiredBytes > machine.memoryBytes()) {
      throw ScenarioReader.findLargestCount(
              document.getRootField().get("topology"), scenario.topology())
          .createError(
              "must be lower: %d node processes need about %s of memory and there is %s"
                  .formatted(
                      scenario.topology().countNodes(),
                      ResourceEstimate.formatMemory(requiredBytes),
                      ResourceEstimate.formatMemory(machine.memoryBytes())));
    }
  }
}
