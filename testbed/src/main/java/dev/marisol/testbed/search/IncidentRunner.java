package dev.marisol.testbed.search;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.result.RunResult;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.run.RunProgress;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.simulation.SimulationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Simulates and checks incidents. Thread-safe.
 *
 * @param scratchDirectory holds the record of each run until it is checked
 */
public record IncidentRunner(
    IncidentGenerator generator,
    ChainRunner runner,
    ControlSet controls,
    @Nullable ControlSet baseline,
    Path scratchDirectory) {
  /** Throws {@code ScenarioException} if the faults of {@code incident} do not fit its chain. */
  Trial runIncident(Incident incident) throws IOException, InterruptedException {
    Scenario scenario = generator.createDocument(incident).resolve();
    try {
      RunResult run = checkScenario(scenario, controls, ProgressListener.SILENT).orElseThrow();
      Long baselineLoss =
          baseline == null ? null : measureLoss(scenario, baseline, run.countWelcomeLostRequests());
      return new Trial(incident, scenario, IncidentResult.fromRun(incident, run, baselineLoss));
    } catch (SimulationException e) {
      return new Trial(
          incident, scenario, IncidentResult.fromCrash(incident, String.valueOf(e.getMessage())));
    }
  }

  /**
   * Stops at {@code sufficientLoss}, since a collapse takes far longer to simulate than the rest.
   */
  private long measureLoss(Scenario scenario, ControlSet controlSet, long sufficientLoss)
      throws IOException, InterruptedException {
    if (sufficientLoss == 0) {
      return 0;
    }
    LossLimit limit = new LossLimit(sufficientLoss);
    return checkScenario(scenario, controlSet, limit)
        .map(run -> run.countWelcomeLostRequests())
        .orElse(limit.lostRequests);
  }

  /** Returns empty if {@code listener} stopped the run. */
  private Optional<RunResult> checkScenario(
      Scenario scenario, ControlSet controlSet, ProgressListener listener)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(scratchDirectory, "run");
    try {
      runner.run(scenario, controlSet, directory, listener);
      return listener.isStopRequested()
          ? Optional.empty()
          : Optional.of(RunChecker.checkRun(List.of(directory)));
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }

  private static final class LossLimit implements ProgressListener {
    private final long maxLostRequests;
    private long lostRequests;

    LossLimit(long maxLostRequests) {
      this.maxLostRequests = maxLostRequests;
    }

    @Override
    public void onProgress(RunProgress progress) {
      lostRequests = progress.lostRequests();
    }

    @Override
    public boolean isStopRequested() {
      return lostRequests >= maxLostRequests;
    }
  }
}
