package dev.marisol.testbed.chain;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.scenario.ScenarioDocument;
import dev.marisol.testbed.simulation.CpuCosts;
import dev.marisol.testbed.simulation.SimulatedRunner;
import dev.marisol.testbed.simulation.SimulationHooks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** Simulates the whole chain and passes its recorded files to the checker. */
final class CheckedSimulation {
  /**
   * The costs with which the seeds, CPU limits and loss limits of this package were chosen. They
   * are fixed, so that a new calibration does not change the workload of a test.
   */
  private static final SimulationHooks FIXED_COSTS = SimulationHooks.chargeCosts(readFixedCosts());

  private CheckedSimulation() {}

  /** Records under {@code parentDirectory}, and deletes the files again. */
  static RunResult runAndCheck(
      String scenarioYaml, String controls, SimulationHooks hooks, Path parentDirectory)
      throws IOException, InterruptedException {
    Scenario scenario = ScenarioDocument.parse(scenarioYaml, "chain-test").resolve();
    Path runDirectory = Files.createTempDirectory(parentDirectory, "run");
    new SimulatedRunner(hooks.equals(SimulationHooks.NONE) ? FIXED_COSTS : hooks)
        .run(scenario, ControlSet.parse(controls), runDirectory, ProgressListener.SILENT);
    RunResult result = RunChecker.checkRun(List.of(runDirectory));
    PathUtils.deleteDirectory(runDirectory);
    return result;
  }

  private static CpuCosts readFixedCosts() {
    try {
      return JsonFiles.readResource(CpuCosts.class, "/cpu-costs-0.4.0.json");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
