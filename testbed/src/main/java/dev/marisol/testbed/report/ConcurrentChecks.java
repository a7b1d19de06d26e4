package dev.marisol.testbed.report;

import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.JobPool;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Checks a command's runs on one host two at a time, each in up to a third of the heap. */
public final class ConcurrentChecks implements AutoCloseable {
  private final JobPool jobs = new JobPool(2);
  private final Map<Path, CompletableFuture<RunResult>> resultsByDirectory =
      new ConcurrentHashMap<>();

  /** Starts to check the finished run in {@code runDirectory}, and returns at once. Thread-safe. */
  public void startCheck(Path runDirectory) {
    var unused = getResult(runDirectory);
  }

  /** Like {@link ResultCommands#publishRuns}, and uses the checks that have been started. */
  public int publishRuns(List<Path> runDirectories, Path outputDirectory, PrintWriter out)
      throws IOException, InterruptedException {
    List<RunFinder.FoundRun> foundRuns = RunFinder.findRuns(runDirectories);
    foundRuns.forEach(found -> startCheck(found.directories().get(0)));
    List<LabelledRun> runs = new ArrayList<>();
    for (RunFinder.FoundRun found : foundRuns) {
      RunResult result = jobs.awaitResult(getResult(found.directories().get(0)));
      runs.add(new LabelledRun(found.label(), result, found.notes()));
    }
    return ResultCommands.reportRuns(runs, ExitStatus.EXPECTED, outputDirectory, out);
  }

  private CompletableFuture<RunResult> getResult(Path runDirectory) {
    return resultsByDirectory.computeIfAbsent(
        runDirectory,
        directory -> jobs.submitJob(() -> ResultCommands.checkFinishedRun(List.of(directory))));
  }

  @Override
  public void close() {
    jobs.close();
  }
}
