package dev.marisol.testbed.scenario;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares what a scenario needs with the machine that runs its processes. */
public final class MachineSizing {
  /** A run restarts one node at a time for this many of its cores. */
  public static final int CORES_PER_RESTART = 4;

  /** The queries/s under which a shard has so few workers that it can collapse with no trigger. */
  public static final double MIN_SHARD_CAPACITY = 200;

  private MachineSizing() {}

  /**
   * Returns the small form to run in place of {@code document}: the largest that fits {@code
   * machine}, or else the smallest. Returns empty if {@code document} is to run as it is.
   *
   * @throws OversizedScenarioException if even that choice would exhaust {@code machine}
   */
  public static Optional<ScenarioDocument> selectSmallForm(
      ScenarioDocument document, Machine machine) {
    List<ScenarioDocument> forms =
        ResourceEstimate.of(document.resolve()).fits(machine)
            ? List.of()
            : SmallForms.listForms(document);
    Optional<ScenarioDocument> selected =
        forms.stream()
            .filter(form -> ResourceEstimate.of(form.resolve()).fits(machine))
            .findFirst()
            .or(() -> forms.stream().reduce((larger, smaller) -> smaller));
    requireResources(selected.orElse(document), machine);
    return selected;
  }

  /** Refuses a scenario, or a variant of it, that would exhaust {@code machine}. */
  public static void requireResources(ScenarioDocument document, Machine machine) {
    List<Scenario> scenarios =
        Stream.concat(
                Stream.of(document.resolve()),
                Variant.readVariants(document).stream().map(Variant::resolveAsScenario))
            .toList();
    for (Scenario scenario : scenarios) {
      ResourceEstimate estimate = ResourceEstimate.of(scenario);
      if (estimate.exhaustsMachine(machine)) {
        throw new OversizedScenarioException(scenario.name(), estimate, machine);
      }
    }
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
