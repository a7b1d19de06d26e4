package dev.marisol.testbed.benchmark;

import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.report.ResultCommands;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/** One scenario, with its seed, under one control set. */
public record BenchmarkRun(Scenario scenario, ControlSet controls) {
  /**
   * Runs into a new output directory under {@code parent}, and returns it.
   *
   * @param keepsHistory whether to keep the history and logs of a run whose exit status is 0
   */
  public Path execute(ChainRunner runner, Path parent, boolean keepsHistory)
      throws IOException, InterruptedException {
    Path directory =
        OutputDirectory.createUnique(
            parent, scenario.name() + "_" + controls + "_" + scenario.seed());
    OutputDirectory.writeScenario(directory, scenario);
    Path runDirectory = Files.createDirectory(directory.resolve(controls.name()));
    runner.run(scenario, controls, runDirectory, ProgressListener.SILENT);
    int exitStatus;
    try (PrintWriter summary =
        new PrintWriter(
            directory.resolve(OutputDirectory.SUMMARY_FILE).toFile(), StandardCharsets.UTF_8)) {
      exitStatus = ResultCommands.publishRuns(List.of(runDirectory), directory, summary);
    }
    if (exitStatus == ExitStatus.EXPECTED && !keepsHistory) {
      PathUtils.deleteDirectory(runDirectory);
    }
    return directory;
  }
}
