package dev.marisol.testbed.benchmark;

import dev.marisol.checker.RunChecker;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.JobPool;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.MinimalYaml;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.simulation.SimulationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;

/** Simulates stored incidents, and writes their scenarios and results to {@code directory}. */
public record IncidentBatch(
    ChainRunner runner, ControlSet controls, Path directory, PrintWriter out) {
  public static final String RESULT_FILE = "results.csv";
  public static final String SCENARIO_DIRECTORY = "incidents";

  private static final int INCIDENTS_PER_PROGRESS_LINE = 50;

  /** Writes each row once the earlier ones are written, so an interrupted batch keeps its start. */
  public List<IncidentRow> runIncidents(List<Scenario> incidents, int jobCount)
      throws IOException, InterruptedException {
    Files.createDirectory(directory.resolve(SCENARIO_DIRECTORY));
    List<IncidentRow> rows = new ArrayList<>();
    try (JobPool jobs = new JobPool(jobCount);
        Writer results = Files.newBufferedWriter(directory.resolve(RESULT_FILE))) {
      List<CompletableFuture<IncidentRow>> futures =
          incidents.stream().map(incident -> jobs.submitJob(() -> runIncident(incident))).toList();
      results.write(IncidentRow.formatHeader() + "\n");
      for (CompletableFuture<IncidentRow> future : futures) {
        IncidentRow row = jobs.awaitResult(future);
        rows.add(row);
        results.write(row.formatLine() + "\n");
        results.flush();
        if (rows.size() % INCIDENTS_PER_PROGRESS_LINE == 0) {
          out.printf("  %,d of %,d incidents%n", rows.size(), incidents.size());
        }
      }
    }
    return rows;
  }

  private IncidentRow runIncident(Scenario incident) throws IOException, InterruptedException {
    Path scenarios = directory.resolve(SCENARIO_DIRECTORY);
    Files.writeString(
        scenarios.resolve(incident.seed() + ".yaml"),
        MinimalYaml.formatScenario(incident, Set.of()));
    Path runDirectory = Files.createTempDirectory(scenarios, "run");
    try {
      runner.run(incident, controls, runDirectory, ProgressListener.SILENT);
      return IncidentRow.fromRun(RunChecker.checkRun(List.of(runDirectory)));
    } catch (SimulationException crash) {
      out.printf("  Seed %d crashed: %s%n", incident.seed(), crash.getMessage());
      return new IncidentRow(incident.seed(), IncidentRow.CRASH, List.of(), List.of(), Map.of());
    } finally {
      PathUtils.deleteDirectory(runDirectory);
    }
  }
}
