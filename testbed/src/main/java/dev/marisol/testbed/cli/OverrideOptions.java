package dev.marisol.testbed.cli;

import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServingSize;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a scenario's keys or size. */
final class OverrideOptions {
  @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
  private @Nullable String seed;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description =
          "Multiplies rates, trains, riders and capacities. Runs at that size even if it may not fit.")
  private @Nullable String scale;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Sets a key to a YAML value, as in workload.rate=30000 or faults.0.duration=1s.")
  private List<String> assignments = new ArrayList<>();

  ScenarioDocument loadDocument(String pathOrName) {
    ScenarioDocument document = ScenarioDocument.load(pathOrName);
    for (String assignment : assignments) {
      document = document.withAssignment(assignment);
    }
    document.rejectIneffectiveOverrides();
    if (seed != null) {
      document = document.withValue("seed", seed, "--seed");
    }
    return scale == null ? document : document.withValue("scale", scale, "--scale");
  }

  boolean hasScale() {
    return scale != null || assignments.stream().anyMatch(text -> text.startsWith("scale="));
  }

  /** Returns the chain for {@code up}, reduced to fit this machine unless the scale was given. */
  Scenario resolveForServing(ScenarioDocument document, PrintWriter out) {
    return replaceDocument(document, ServingSize::reduceToFit, "", out).resolve();
  }

  /**
   * Returns the scenario to run on this machine's processes. Unless the scale was given, one that
   * is too large is replaced by its small form, which one line on {@code out} says, or refused.
   */
  ScenarioDocument sizeForMachine(ScenarioDocument document, PrintWriter out) {
    return replaceDocument(
        document,
        MachineSizing::selectSmallForm,
        " This form has the verdicts that the full scenario expects, but not its counts.",
        out);
  }

  /** Refuses {@code document} if this machine cannot run it at its own size. */
  void requireResources(ScenarioDocument document) {
    if (hasScale()) {
      MachineSizing.requireMemory(document, Machine.detectLocal());
    } else {
      MachineSizing.requireResources(document, Machine.detectLocal());
    }
  }

  private ScenarioDocument replaceDocument(
      ScenarioDocument document,
      BiFunction<ScenarioDocument, Machine, Optional<ScenarioDocument>> selector,
      String note,
      PrintWriter out) {
    if (document.hasService()) {
      return document;
    }
    Machine machine = Machine.detectLocal();
    Optional<ScenarioDocument> smaller =
        hasScale() ? Optional.empty() : selector.apply(document, machine);
    MachineSizing.requireMemory(smaller.orElse(document), machine);
    if (smaller.isPresent()) {
      Scenario scenario = smaller.get().resolve();
      out.printf(
          "Reduced to scale %s on %d nodes to fit this machine (%d cores, %s); --scale overrides.%s%n",
          scenario.scale(),
          scenario.topology().countNodes(),
          machine.cores(),
          ResourceEstimate.formatMemory(machine.memoryBytes()),
          note);
    }
    return smaller.orElse(document);
  }
}
