package dev.marisol.testbed.cli;

import dev.marisol.checker.result.RunResult;
import dev.marisol.testbed.cluster.ProcessRunner;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.hosts.HostSession;
import dev.marisol.testbed.hosts.SharedCheck;
import dev.marisol.testbed.report.ResultCommands;
import dev.marisol.testbed.run.ExitStatus;
import dev.marisol.testbed.run.LockedDirectory;
import dev.marisol.testbed.run.OutputDirectory;
import dev.marisol.testbed.run.PlannedRun;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Makes this host's share of a command's runs, from the one that the other hosts are in. After each
 * run, one host checks it and writes the report, and all learn its exit status.
 */
final class SharedRuns {
  private final HostList hosts;
  private final List<PlannedRun> runs;
  private final LockedDirectory directory;
  private final PrintWriter out;
  private final PrintWriter err;

  /** The runs that this host has checked. */
  private final Map<PlannedRun, RunResult> resultsByRun = new LinkedHashMap<>();

  private int exitStatus = ExitStatus.EXPECTED;

  SharedRuns(
      HostList hosts,
      List<PlannedRun> runs,
      LockedDirectory directory,
      PrintWriter out,
      PrintWriter err) {
    this.hosts = hosts;
    this.runs = runs;
    this.directory = directory;
    this.out = out;
    this.err = err;
  }

  /**
   * Returns the exit status. The files of the output directory stay in place if this host returns
   * to runs that have begun.
   */
  int executeRuns(Scenario scenario, List<Path> inputFiles)
      throws IOException, InterruptedException {
    List<String> descriptions =
        runs.stream().map(run -> run.controls().name() + "\0" + run.scenario().yaml()).toList();
    List<String> names = runs.stream().map(PlannedRun::directoryName).toList();
    try (HostSession session = new HostSession(hosts, descriptions);
        SharedCheck check =
            new SharedCheck(
                session,
                names.stream().map(directory.getPath()::resolve).toList(),
                warning -> out.println("  " + warning))) {
      out.printf(
          "This is %s. Waiting for the other hosts.%n", hosts.describeHost(hosts.localIndex()));
      int firstIndex = session.findFirstRun();
      if (firstIndex == 0 && session.findOriginNanos().isEmpty()) {
        directory.archiveRuns(names, inputFiles);
      }
      OutputDirectory.writeScenario(directory.getPath(), scenario);
      ProcessRunner runner = new ProcessRunner(session);
      try {
        for (int index = firstIndex; index < runs.size(); index++) {
          if (!executeRun(session, runner, check, index)) {
            break;
          }
        }
      } catch (IOException failure) {
        return reportFailure(failure);
      } finally {
        runner.cancelPreparedRun();
      }
    }
    return exitStatus;
  }

  /** Returns whether a further run follows. */
  private boolean executeRun(
      HostSession session, ProcessRunner runner, SharedCheck check, int runIndex)
      throws IOException, InterruptedException {
    PlannedRun run = runs.get(runIndex);
    out.printf("%n%s%n", run.getTitle());
    session.joinRun();
    run.execute(runner, directory.getPath(), new ProgressPrinter(out));
    // As on one host, a service whose fault may not have been removed gets no further one.
    boolean isLast = runIndex == runs.size() - 1 || runner.mayHaveLeftFault();
    out.println("  checking");
    check.offerRun(runIndex);
    if (!isLast) {
      prepareRun(session, runner, runs.get(runIndex + 1));
    }
    HostSession.Report report =
        session.agreeOnReport(
            () ->
                isCutOff(session, hosts.localIndex())
                    ? ExitStatus.INVALID
                    : reportRuns(check, runIndex, isLast));
    exitStatus = report.exitStatus();
    if (isCutOff(session, report.host())) {
      err.println("marisol: this host is cut off from every generator host, and so has no verdict");
    } else if (report.host() != hosts.localIndex()) {
      out.printf(
          "  The report is on %s; exit status %d.%n",
          hosts.describeHost(report.host()), exitStatus);
    }
    if (isLast) {
      session.skipRemainingRuns();
    }
    session.finishRun();
    return !isLast;
  }

  /**
   * Starts the processes of {@code run} during the check of the previous one, which leaves the
   * hosts with nodes idle. A service must first be reset. See journal/start-up-time.md.
   */
  private void prepareRun(HostSession session, ProcessRunner runner, PlannedRun run)
      throws IOException, InterruptedException {
    Path runDirectory = directory.getPath().resolve(run.directoryName());
    // A host that has rejoined may have an earlier command's run there, which must not be deleted.
    if (run.scenario().service() == null
        && session.waitUntilStopped()
        && Files.notExists(runDirectory)) {
      runner.prepareRun(run.scenario(), run.controls(), runDirectory);
    }
  }

  /** A host without generators reports only once every generator host is lost. */
  private boolean isCutOff(HostSession session, int reporter) {
    return !hosts.runsGenerators(reporter) && session.isInMinority();
  }

  /**
   * Checks the run at {@code lastIndex}, and the earlier ones that another host checked. The files
   * are written after each run, since a signal may end the next.
   */
  private int reportRuns(SharedCheck check, int lastIndex, boolean endsSeries) {
    try {
      for (int index = 0; index <= lastIndex; index++) {
        PlannedRun run = runs.get(index);
        if (!resultsByRun.containsKey(run)) {
          check.checkRun(index).ifPresent(result -> addResult(run, result));
        }
      }
      if (!endsSeries) {
        publishResults(new PrintWriter(Writer.nullWriter()));
        return ResultCommands.getExitStatus(resultsByRun);
      }
      return publishResults(out);
    } catch (IOException failure) {
      err.println("marisol: " + failure.getMessage());
      return ExitStatus.combine(exitStatus, ExitStatus.INVALID);
    }
  }

  private void addResult(PlannedRun run, RunResult result) {
    resultsByRun.put(run, result);
    out.printf("  %s: %s%n", run.getTitle(), result.verdict().name().toLowerCase(Locale.ROOT));
  }

  /** The runs before one that could not be made keep their verdicts. */
  private int reportFailure(IOException failure) throws IOException {
    err.println("marisol: " + failure.getMessage());
    if (!resultsByRun.isEmpty()) {
      publishResults(out);
    }
    return ExitStatus.combine(exitStatus, ExitStatus.INVALID);
  }

  private int publishResults(PrintWriter summary) throws IOException {
    summary.println();
    return ResultCommands.publishResults(
        resultsByRun,
        resultsByRun.size() == runs.size() ? ExitStatus.EXPECTED : ExitStatus.INVALID,
        directory.getPath(),
        summary);
  }
}
