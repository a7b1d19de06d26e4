package dev.marisol.testbed.simulation;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Shrinks scenarios to one shard of 200 queries/s and a short run, and simulates them. */
final class SmallScenarios {
  private static final List<String> ASSIGNMENTS =
      List.of(
          "scale=0.04",
          "topology.gateways=2",
          "topology.booking_nodes=2",
          "topology.cache_nodes=4",
          "topology.store_shards=1",
          "duration=1s",
          "recovery_window=8s");

  private SmallScenarios() {}

  /** Applies the reductions and then {@code assignments} to {@code document}. */
  static Scenario shrink(ScenarioDocument document, String... assignments) {
    ScenarioDocument shrunk = document;
    for (List<String> group : List.of(ASSIGNMENTS, List.of(assignments))) {
      for (String assignment : group) {
        shrunk = shrunk.withAssignment(assignment);
      }
    }
    return shrunk.resolve();
  }

  static RunResult simulateAndCheck(
      Scenario scenario, String controls, Path runDirectory, SimulationHooks hooks)
      throws IOException, InterruptedException {
    new SimulatedRunner(hooks)
        .run(scenario, ControlSet.parse(controls), runDirectory, ProgressListener.SILENT);
    return RunChecker.checkRun(List.of(runDirectory));
  }
}
