package dev.marisol.testbed.report;

import dev.marisol.checker.RunChecker;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.RunNotFoundException;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.testbed.load.ServiceMonitor;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.PlannedRun;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks recorded runs and reports them. Each method prints the summary and returns the exit
 * status: 0 as expected, 1 for a violated promise or an unexpected verdict, and 3 for an invalid
 * run or an unknown promise. A directory with no readable run causes a {@link
 * dev.marisol.checker.history.HistoryFormatException}.
 */
public final class ResultCommands {
  private ResultCommands() {}

  /** Reports runs that just ended, and writes {@code timeline.csv} into each run directory. */
  public static int publishRuns(List<Path> runDirectories, Path outputDirectory, PrintWriter out)
      throws IOException {
    return reportRuns(checkFinishedRuns(runDirectories), ExitStatus.EXPECTED, outputDirectory, out);
  }

  /**
   * Reports runs that have been checked, and writes {@code timeline.csv} into their subdirectories
   * of {@code outputDirectory}.
   *
   * @param commandStatus {@link ExitStatus#INVALID} if the command has further runs to make
   */
  public static int publishResults(
      Map<PlannedRun, RunResult> resultsByRun,
      int commandStatus,
      Path outputDirectory,
      PrintWriter out)
      throws IOException {
    for (var entry : resultsByRun.entrySet()) {
      TimelineFile.writeFile(
          outputDirectory.resolve(entry.getKey().directoryName()).resolve("timeline.csv"),
          entry.getValue());
    }
    return reportRuns(labelResults(resultsByRun), commandStatus, outputDirectory, out);
  }

  /** Returns the exit status of runs that have been checked, and reports nothing. */
  public static int getExitStatus(Map<PlannedRun, RunResult> resultsByRun) {
    return Assertion.getExitStatus(labelResults(resultsByRun));
  }

  private static List<LabelledRun> labelResults(Map<PlannedRun, RunResult> resultsByRun) {
    List<LabelledRun> runs = new ArrayList<>();
    resultsByRun.forEach(
        (run, result) ->
            runs.add(
                new LabelledRun(
                    Objects.requireNonNullElse(run.notes().variant(), result.run().controls()),
                    result,
                    run.notes())));
    return runs;
  }

  /** Writes the files of a command that has further runs to make, and so has not passed yet. */
  public static void publishPartialRuns(List<Path> runDirectories, Path outputDirectory)
      throws IOException {
    reportRuns(
        checkFinishedRuns(runDirectories),
        ExitStatus.INVALID,
        outputDirectory,
        new PrintWriter(Writer.nullWriter()));
  }

  /**
   * Writes the files of a sweep, which provokes failing runs and so has its own {@code exitStatus}.
   */
  public static void publishSweepRuns(
      List<Path> runDirectories, Path outputDirectory, int exitStatus) throws IOException {
    writeFiles(
        checkFinishedRuns(runDirectories),
        exitStatus,
        exitStatus != ExitStatus.INVALID,
        outputDirectory);
  }

  /**
   * Writes {@code result.json} and {@code junit.xml} of a sweep in which no run reached its end.
   */
  public static void publishEmptySweep(
      String scenario, long seed, double scale, Path outputDirectory, int exitStatus)
      throws IOException {
    ResultFile.writeEmptyFile(
        outputDirectory.resolve("result.json"), scenario, seed, scale, exitStatus);
    JUnitFile.writeEmptyFile(outputDirectory.resolve("junit.xml"), scenario);
  }

  private static List<LabelledRun> checkFinishedRuns(List<Path> runDirectories) throws IOException {
    List<LabelledRun> runs = new ArrayList<>();
    for (RunFinder.FoundRun found : RunFinder.findRuns(runDirectories)) {
      runs.add(
          new LabelledRun(found.label(), checkFinishedRun(found.directories()), found.notes()));
    }
    return runs;
  }

  static RunResult checkFinishedRun(List<Path> directories) throws IOException {
    RunResult result = checkRun(directories);
    TimelineFile.writeFile(directories.get(0).resolve("timeline.csv"), result);
    return result;
  }

  /**
   * Reports the runs in output directories or run directories, which it does not modify. The
   * directories of one run's hosts are merged, and other runs are shown side by side.
   *
   * @param outputDirectory where to write the report files and {@code timeline-N.csv} for the Nth
   *     run, or null to write none
   */
  public static int checkDirectories(
      List<Path> directories, @Nullable Path outputDirectory, PrintWriter out) throws IOException {
    List<LabelledRun> runs;
    try {
      runs = checkRuns(directories);
    } catch (HistoryFormatException damage) {
      // A CI server would publish the earlier junit.xml as the result of this check.
      if (outputDirectory != null
          && Files.exists(outputDirectory)
          && !(damage instanceof RunNotFoundException)) {
        try (LockedDirectory directory = LockedDirectory.acquire(outputDirectory)) {
          directory.archiveReport();
        }
      }
      throw damage;
    }
    return reportWithTimelines(runs, outputDirectory, out);
  }

  /**
   * Like {@link #checkDirectories}, but asks for the output directory only if every run is read.
   */
  public static int compareDirectories(
      List<Path> directories, Supplier<Path> outputDirectory, PrintWriter out) throws IOException {
    List<LabelledRun> runs = checkRuns(directories);
    return reportWithTimelines(runs, outputDirectory.get(), out);
  }

  private static List<LabelledRun> checkRuns(List<Path> directories) throws IOException {
    List<LabelledRun> runs = new ArrayList<>();
    for (RunFinder.FoundRun found : RunFinder.findRuns(directories)) {
      runs.add(new LabelledRun(found.label(), checkRun(found.directories()), found.notes()));
    }
    return runs;
  }

  private static int reportWithTimelines(
      List<LabelledRun> runs, @Nullable Path outputDirectory, PrintWriter out) throws IOException {
    if (outputDirectory == null) {
      return reportRuns(runs, ExitStatus.EXPECTED, null, out);
    }
    try (LockedDirectory directory = LockedDirectory.acquire(outputDirectory)) {
      directory.archiveReport();
      for (int index = 0; index < runs.size(); index++) {
        TimelineFile.writeFile(
            outputDirectory.resolve("timeline-" + index + ".csv"), runs.get(index).result());
      }
      return reportRuns(runs, ExitStatus.EXPECTED, outputDirectory, out);
    }
  }

  private static RunResult checkRun(List<Path> directories) throws IOException {
    RunResult result = RunChecker.checkRun(directories);
    if (result.verdict() != Verdict.INVALID && result.service().verifyExitStatus() == null) {
      for (Path directory : directories) {
        // A log of 0.3.0 has no checksum that would show a missing line.
        if (Files.exists(directory.resolve(ServiceMonitor.MERGED_ID_FILE_NAME))) {
          throw new HistoryFormatException(
              "the event log in %s is damaged: service.verify ran, but its result is missing"
                  .formatted(directory));
        }
      }
    }
    return result;
  }

  static int reportRuns(
      List<LabelledRun> runs, int commandStatus, @Nullable Path outputDirectory, PrintWriter out)
      throws IOException {
    int exitStatus = ExitStatus.combine(commandStatus, Assertion.getExitStatus(runs));
    TerminalSummary.printSummary(runs, out);
    if (outputDirectory != null) {
      Path report =
          writeFiles(runs, exitStatus, commandStatus == ExitStatus.EXPECTED, outputDirectory);
      out.println("Report: " + report);
      out.flush();
    }
    return exitStatus;
  }

  /** Returns the path of the report. */
  private static Path writeFiles(
      List<LabelledRun> runs, int exitStatus, boolean isFinished, Path outputDirectory)
      throws IOException {
    Path report = Files.createDirectories(outputDirectory).resolve("report.html");
    ResultFile.writeFile(outputDirectory.resolve("result.json"), runs, exitStatus);
    JUnitFile.writeFile(outputDirectory.resolve("junit.xml"), runs, isFinished);
    Files.writeString(report, ReportPage.createPage(runs).renderHtml());
    return report;
  }
}
