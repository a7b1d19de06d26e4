package dev.marisol.testbed.cli;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Machine;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.ResourceEstimate;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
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
      description = "Multiplies rates, trains, riders and capacities. Turns automatic sizing off.")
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

  Scenario resolveForServing(ScenarioDocument document, PrintWriter out) {
    return shrinkDocument(document, MachineSizing::shrinkToServe, out).resolve();
  }

  /**
   * Returns the scenario to run on this machine's processes. Unless the scale was given, a scenario
   * that is too large is shrunk, and one line on {@code out} says so.
   */
  ScenarioDocument sizeForMachine(
      ScenarioDocument document, List<ControlSet> controlSets, PrintWriter out) {
    return shrinkDocument(
        document, (full, machine) -> MachineSizing.shrinkToFit(full, machine, controlSets), out);
  }

  private ScenarioDocument shrinkDocument(
      ScenarioDocument document,
      BiFunction<ScenarioDocument, Machine, Optional<ScenarioDocument>> shrinker,
      PrintWriter out) {
    if (document.hasService()) {
      return document;
    }
    Machine machine = Machine.detectLocal();
    Optional<ScenarioDocument> shrunk =
        hasScale() ? Optional.empty() : shrinker.apply(document, machine);
    MachineSizing.requireMemory(shrunk.orElse(document), machine);
    Scenario scenario = shrunk.orElse(document).resolve();
    if (shrunk.isPresent()) {
      out.printf(
          "Reduced to scale %s on %d nodes to fit this machine (%d cores, %s); --scale overrides.%n",
          scenario.scale(),
          scenario.topology().countNodes(),
          machine.cores(),
          ResourceEstimate.formatMemory(machine.memoryBytes()));
      if (!listFaultLabels(scenario).equals(listFaultLabels(document.resolve()))) {
        out.printf(
            "This is the one-shard form of %s, with the fault '%s'. Its verdicts apply, but not its counts.%n",
            scenario.name(), String.join("; ", listFaultLabels(scenario)));
      }
    }
    return shrunk.orElse(document);
  }

  private static List<String> listFaultLabels(Scenario scenario) {
    return scenario.faults().stream().map(Fault::getLabel).toList();
  }
}
