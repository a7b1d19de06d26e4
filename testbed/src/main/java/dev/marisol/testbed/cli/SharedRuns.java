package dev.marisol.testbed.cli;

import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.hosts.HostSession;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/** Makes this host's share of a command's runs, from the one that the other hosts are in. */
record SharedRuns(HostList hosts, List<PlannedRun> runs, PrintWriter out) {
  /** Keeps the files of {@code directory} in place if this host returns to runs that have begun. */
  void executeRuns(LockedDirectory directory, Scenario scenario, List<Path> inputFiles)
      throws IOException, InterruptedException {
    List<String> descriptions =
        runs.stream().map(run -> run.controls().name() + "\0" + run.scenario().yaml()).toList();
    try (HostSession session = new HostSession(hosts, descriptions)) {
      out.println("Waiting for the other hosts.");
      int firstIndex = session.findFirstRun();
      if (firstIndex == 0 && session.findOriginNanos().isEmpty()) {
        directory.archiveRuns(runs.stream().map(PlannedRun::directoryName).toList(), inputFiles);
      }
      OutputDirectory.writeScenario(directory.getPath(), scenario);
      for (PlannedRun run : runs.subList(firstIndex, runs.size())) {
        out.printf("%n%s%n", run.getTitle());
        session.joinRun();
        run.execute(new ProcessRunner(session), directory.getPath(), new ProgressPrinter(out));
      }
    }
    out.printf("%nRecorded this host's share in %s.%n", directory.getPath());
    out.println("For the verdict, give every host's directory to marisol check.");
  }
}
