package dev.marisol.testbed.cli;

import dev.marisol.testbed.report.ResultCommands;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.service.UnhealthyServiceException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Makes the runs of a user's service one after another, and keeps those that finish. */
record RunSeries(ChainRunner runner, Path directory, PrintWriter out, PrintWriter err) {
  /**
   * Returns the directories of the runs to report, in which a run that failed is invalid. After a
   * failure, the series goes on only if no command failed and no fault was run.
   *
   * @throws IOException if no run finished
   */
  List<Path> executeRuns(List<PlannedRun> runs) throws IOException, InterruptedException {
    List<Path> runDirectories = new ArrayList<>();
    boolean hasFinishedRun = false;
    for (PlannedRun run : runs) {
      if (hasFinishedRun) {
        // A signal may end the next run.
        ResultCommands.publishPartialRuns(runDirectories, directory);
      }
      out.printf("%n%s%n", run.getTitle());
      runDirectories.add(directory.resolve(run.directoryName()));
      try {
        run.execute(runner, directory, new ProgressPrinter(out));
        hasFinishedRun = true;
      } catch (IOException failure) {
        boolean continues =
            runDirectories.size() < runs.size()
                && UnhealthyServiceException.findIn(failure).isPresent();
        if (!continues && !hasFinishedRun) {
          throw failure;
        }
        err.println("marisol: " + failure.getMessage());
        if (!continues) {
          break;
        }
      }
    }
    return runDirectories;
  }
}
