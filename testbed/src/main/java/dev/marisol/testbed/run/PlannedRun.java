package dev.marisol.testbed.run;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.scenario.ServiceSpec;
import dev.marisol.testbed.scenario.Variant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One run of {@code marisol run}: a control set, or a variant of the scenario. */
public record PlannedRun(
    String directoryName, Scenario scenario, ControlSet controls, RunNotes notes) {
  /**
   * Returns a run for each variant of {@code document}, or without variants for each control set. A
   * variant that names no controls is run with each of {@code controlSets}.
   */
  public static List<PlannedRun> planRuns(ScenarioDocument document, List<ControlSet> controlSets) {
    List<PlannedRun> runs = listRuns(document, controlSets);
    List<String> directoryNames = runs.stream().map(PlannedRun::directoryName).toList();
    return runs.stream()
        .map(
            run ->
                new PlannedRun(
                    run.directoryName,
                    run.scenario,
                    run.controls,
                    run.notes.withRuns(directoryNames)))
        .toList();
  }

  private static List<PlannedRun> listRuns(
      ScenarioDocument document, List<ControlSet> controlSets) {
    List<Variant> variants = Variant.readVariants(document);
    if (variants.isEmpty()) {
      Scenario scenario = document.resolve();
      RunNotes notes = new RunNotes(null, scenario.description(), document.listOverrides());
      return selectSets(scenario, controlSets).stream()
          .map(controls -> new PlannedRun(controls.name(), scenario, controls, notes))
          .toList();
    }
    List<PlannedRun> runs = new ArrayList<>();
    for (Variant variant : variants) {
      Scenario scenario = variant.document().resolve();
      ControlSet ownSet = variant.controls();
      List<ControlSet> sets =
          ownSet == null
              ? selectSets(scenario, controlSets)
              : List.of(scenario.service() == null ? ownSet : ServiceSpec.adaptControls(ownSet));
      for (ControlSet controls : sets) {
        String name = variant.name() + (sets.size() > 1 ? ", controls " + controls.name() : "");
        // The number keeps the names distinct, and the order of the file for a later check.
        String directoryName =
            "%02d-%s".formatted(runs.size() + 1, name.replaceAll("[^A-Za-z0-9]+", "-"));
        RunNotes notes =
            new RunNotes(name, scenario.description(), variant.document().listOverrides());
        runs.add(new PlannedRun(directoryName, scenario, controls, notes));
      }
    }
    return runs;
  }

  private static List<ControlSet> selectSets(Scenario scenario, List<ControlSet> sets) {
    return scenario.service() == null
            || (!sets.isEmpty() && sets.stream().allMatch(ServiceSpec::supportsControls))
        ? sets
        : List.of(ServiceSpec.CONTROLS);
  }

  /** Returns a heading such as {@code Controls off}. */
  public String getTitle() {
    if (notes.variant() != null) {
      return "Variant " + notes.variant();
    }
    return controls.equals(ServiceSpec.CONTROLS) ? "Service" : "Controls " + controls.name();
  }

  /** Runs into its subdirectory of {@code outputDirectory}, and returns it. */
  public Path execute(ChainRunner runner, Path outputDirectory, ProgressListener listener)
      throws IOException, InterruptedException {
    Path runDirectory = Files.createDirectories(outputDirectory.resolve(directoryName));
    notes.writeTo(runDirectory);
    if (notes.variant() != null) {
      OutputDirectory.writeScenario(runDirectory, scenario);
    }
    runner.run(scenario, controls, runDirectory, listener);
    return runDirectory;
  }
}
