package dev.marisol.testbed.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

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
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes this host's share of a command's runs, from the one that the other hosts are in. After each
 * run, one host checks it and writes the report, and all learn its exit status. The check of a run
 * of the chain overlaps the start of the next one's processes, unless a host was lost.
 */
final class SharedRuns {
  /** A host that fails between two runs is not detected as lost, so this wait needs a bound. */
  private static final Duration DEFERRED_REPORT_TIMEOUT = Duration.ofMinutes(2);

  private final HostList hosts;
  private final List<PlannedRun> runs;
  private final LockedDirectory directory;
  private final PrintWriter out;
  private final PrintWriter err;

  /** The runs that this host has checked. */
  private final Map<PlannedRun, RunResult> resultsByRun = new LinkedHashMap<>();

  /** Of the runs so far. It is pending while their report is deferred. */
  private CompletableFuture<Integer> exitStatus =
      CompletableFuture.completedFuture(ExitStatus.EXPECTED);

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
      // The check of the previous run may still need this host's record.
      check.offerRun(firstIndex - 1);
      for (int index = firstIndex; index < runs.size(); index++) {
        try {
          if (!executeRun(session, check, index)) {
            break;
          }
        } catch (IOException failure) {
          return reportFailure(session, failure);
        }
      }
    }
    return exitStatus.join();
  }

  /** Returns whether a further run follows. */
  private boolean executeRun(HostSession session, SharedCheck check, int runIndex)
      throws IOException, InterruptedException {
    PlannedRun run = runs.get(runIndex);
    out.printf("%n%s%n", run.getTitle());
    session.joinRun();
    ProcessRunner runner = new ProcessRunner(session, exitStatus);
    run.execute(runner, directory.getPath(), new ProgressPrinter(out));
    // As on one host, a service whose fault may not have been removed gets no further one.
    boolean isLast = runIndex == runs.size() - 1 || runner.mayHaveLeftFault();
    out.println("  checking");
    check.offerRun(runIndex);
    HostSession.Report report =
        session.agreeOnReport(
            () ->
                isCutOff(session, hosts.localIndex())
                    ? ExitStatus.INVALID
                    : startReport(session, check, runIndex, isLast));
    boolean isDeferred = report.exitStatus() == HostSession.Report.DEFERRED;
    exitStatus =
        isDeferred
            ? check.fetchExitStatus(runIndex, report.host())
            : CompletableFuture.completedFuture(report.exitStatus());
    if (isCutOff(session, report.host())) {
      err.println("marisol: this host is cut off from every generator host, and so has no verdict");
    } else if (report.host() != hosts.localIndex() && !isDeferred) {
      out.printf(
          "  The report is on %s; exit status %d.%n",
          hosts.describeHost(report.host()), report.exitStatus());
    }
    if (isLast) {
      session.skipRemainingRuns();
    }
    session.finishRun();
    return !isLast;
  }

  /** A host without generators reports only once every generator host is lost. */
  private boolean isCutOff(HostSession session, int reporter) {
    return !hosts.runsGenerators(reporter) && session.isInMinority();
  }

  /**
   * Checks the run at {@code lastIndex}, and the earlier ones that another host checked. Returns
   * their exit status, or {@link HostSession.Report#DEFERRED}.
   */
  private int startReport(
      HostSession session, SharedCheck check, int lastIndex, boolean endsSeries) {
    int earlierStatus = exitStatus.getNow(ExitStatus.INVALID);
    try {
      for (int index = 0; index < lastIndex; index++) {
        PlannedRun run = runs.get(index);
        if (!resultsByRun.containsKey(run)) {
          check.checkRun(index).ifPresent(result -> addResult(run, result));
        }
      }
      PlannedRun run = runs.get(lastIndex);
      Optional<SharedCheck.CollectedRun> collected =
          resultsByRun.containsKey(run) ? Optional.empty() : check.collectLogs(lastIndex);
      if (endsSeries || run.scenario().service() != null || session.hasLostHost()) {
        return finishReport(run, collected, endsSeries, earlierStatus);
      }
      check.reportInBackground(
          lastIndex, () -> finishReport(run, collected, /* endsSeries= */ false, earlierStatus));
      return HostSession.Report.DEFERRED;
    } catch (IOException failure) {
      return reportFailedCheck(failure, earlierStatus);
    }
  }

  /** The files are written after each run, since a signal may end the next. */
  private int finishReport(
      PlannedRun run,
      Optional<SharedCheck.CollectedRun> collected,
      boolean endsSeries,
      int earlierStatus) {
    try {
      if (collected.isPresent()) {
        addResult(run, collected.get().finishCheck());
      }
      if (!endsSeries) {
        publishResults(new PrintWriter(Writer.nullWriter()));
        return ResultCommands.getExitStatus(resultsByRun);
      }
      return publishResults(out);
    } catch (IOException failure) {
      return reportFailedCheck(failure, earlierStatus);
    }
  }

  private int reportFailedCheck(IOException failure, int earlierStatus) {
    err.println("marisol: " + failure.getMessage());
    return ExitStatus.combine(earlierStatus, ExitStatus.INVALID);
  }

  private void addResult(PlannedRun run, RunResult result) {
    resultsByRun.put(run, result);
    out.printf("  %s: %s%n", run.getTitle(), result.verdict().name().toLowerCase(Locale.ROOT));
  }

  /** The runs before one that could not be made keep their verdicts. */
  private int reportFailure(HostSession session, IOException failure)
      throws IOException, InterruptedException {
    err.println("marisol: " + failure.getMessage());
    int earlierStatus =
        exitStatus
            .completeOnTimeout(ExitStatus.INVALID, DEFERRED_REPORT_TIMEOUT.toSeconds(), SECONDS)
            .join();
    // The other hosts may not have fetched that status yet.
    session.waitUntilSent();
    if (!resultsByRun.isEmpty()) {
      publishResults(out);
    }
    return ExitStatus.combine(earlierStatus, ExitStatus.INVALID);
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
