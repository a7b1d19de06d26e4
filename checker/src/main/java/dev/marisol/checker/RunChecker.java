package dev.marisol.checker;

import dev.marisol.checker.bound.LossBound;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLog;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.explanation.Explainer;
import dev.marisol.checker.explanation.ScarceResources;
import dev.marisol.checker.history.HistoryFormatException;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Explanation;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.summary.SummarySource;
import dev.marisol.checker.verdict.AmplificationCheck;
import dev.marisol.checker.verdict.CpuMarginCheck;
import dev.marisol.checker.verdict.PopulationCheck;
import dev.marisol.checker.verdict.RecoveryCheck;
import dev.marisol.checker.verdict.RunEvents;
import dev.marisol.checker.verdict.ServiceCheck;
import dev.marisol.checker.verdict.UnverifiedLogCheck;
import dev.marisol.checker.verdict.ValidityCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Computes the verdict, promises and figures of one run from its recorded files alone. */
public final class RunChecker {
  private RunChecker() {}

  /**
   * Checks one run. A missing, truncated or damaged file makes the run invalid.
   *
   * @param runDirectories the run's directory from each host
   * @throws HistoryFormatException if the directories do not describe exactly one run
   */
  public static RunResult checkRun(List<Path> runDirectories) throws IOException {
    return checkRun(runDirectories, SafetyPasses::computeMaxBookingCount);
  }

  static RunResult checkRun(
      List<Path> runDirectories, ToLongFunction<RunDescription> maxBookingCount)
      throws IOException {
    List<EventLog> logs = findLogs(runDirectories);
    HistoryFiles files = openHistories(logs, runDirectories, maxBookingCount);
    return checkRun(logs, files, files);
  }

  /**
   * Checks one run whose rider histories are on other hosts. The result is that of {@link
   * #checkRun(List)} on the directories of those hosts.
   *
   * @param logDirectory has the event logs of all hosts
   * @param source joins what {@link #openShare} gives on each host for the same logs
   */
  public static RunResult checkRun(Path logDirectory, SummarySource source) throws IOException {
    List<EventLog> logs = findLogs(List.of(logDirectory));
    return checkRun(
        logs, openHistories(logs, List.of(), SafetyPasses::computeMaxBookingCount), source);
  }

  /**
   * Opens the histories in {@code runDirectory}; {@code logDirectory} has all hosts' event logs.
   */
  public static SummarySource openShare(Path logDirectory, Path runDirectory) throws IOException {
    return openHistories(
        findLogs(List.of(logDirectory)),
        List.of(runDirectory),
        SafetyPasses::computeMaxBookingCount);
  }

  private static HistoryFiles openHistories(
      List<EventLog> logs,
      List<Path> runDirectories,
      ToLongFunction<RunDescription> maxBookingCount)
      throws IOException {
    RunEvents events = RunEvents.readLogs(logs);
    return new HistoryFiles(
        events,
        runDirectories,
        logs.get(0).identifiesHistories(),
        LossBound.fromEvents(events).orElse(null),
        maxBookingCount.applyAsLong(events.run()));
  }

  private static RunResult checkRun(List<EventLog> logs, HistoryFiles files, SummarySource source)
      throws IOException {
    RunEvents events = files.events();
    LossBound bound = files.bound();
    HistoryAnalysis history = files.mergeSummaries(source, 0);
    List<String> invalidReasons = new ArrayList<>(events.logProblems());
    invalidReasons.addAll(history.problems);
    if (!logs.stream().allMatch(EventLog::isVerifiable)) {
      invalidReasons.addAll(UnverifiedLogCheck.findProblems(events, history.traffic));
    }
    invalidReasons.addAll(history.generators.findProblems(events));
    invalidReasons.addAll(ValidityCheck.findProblems(events, history.welcome.total()));
    ServiceCheck service = new ServiceCheck(events, history.kinds);
    PopulationCheck populations = new PopulationCheck(events, history.populations.getAll());
    if (invalidReasons.isEmpty()) {
      invalidReasons.addAll(service.findProblems());
      invalidReasons.addAll(populations.findProblems());
    }
    RecoveryCheck recovery =
        new RecoveryCheck(
            events, history.traffic, history.welcome, history.kinds, history.populations.getAll());
    if (invalidReasons.isEmpty()) {
      invalidReasons.addAll(service.findRejectedCredentials(recovery));
      invalidReasons.addAll(recovery.findProblems());
    }
    if (invalidReasons.isEmpty()) {
      invalidReasons.addAll(CpuMarginCheck.findProblems(events, recovery.getVerdict()));
    }
    List<Event.RunFailed> failures = events.findEvents(Event.RunFailed.class);
    if (!failures.isEmpty()) {
      // Everything else that the record lacks follows from this, and so do the failures of other
      // hosts.
      invalidReasons =
          List.of(Collections.min(failures, Comparator.comparingLong(Event::timeNanos)).reason());
    }
    invalidReasons =
        invalidReasons.stream()
            .map(reason -> ScarceResources.explainReason(reason, events, history.generators))
            .toList();
    boolean valid = invalidReasons.isEmpty();

    RunResult.Loss loss =
        history.loss.createFigures(
            history.traffic,
            history.shards,
            history.keys.measureLeastPopularKeys(),
            history.problems.isEmpty());

    long promiseStartNanos = valid ? recovery.getPromiseStartNanos() : 0;
    AmplificationCheck amplification =
        new AmplificationCheck(
            events, history.traffic, history.populations.getAll(), promiseStartNanos);
    Map<Promise, PromiseResult> promises =
        new EnumMap<>(
            history.safety.createResults(
                loss.requestCount() - loss.bookingCount(), loss.bookingCount()));
    promises.put(Promise.SHED_LATENCY, history.shedLatency.createResult());
    promises.put(Promise.AMPLIFICATION, amplification.createResult());
    if (promiseStartNanos > 0) {
      String scope = "From the recovery at " + Nanos.formatTime(promiseStartNanos) + " on. ";
      promises.put(
          Promise.SHED_LATENCY,
          files
              .mergeSummaries(source, promiseStartNanos)
              .shedLatency
              .createResult()
              .prefixSummary(scope));
      promises.put(Promise.AMPLIFICATION, amplification.createResult().prefixSummary(scope));
    }
    if (valid) {
      promises.put(Promise.RECOVERY, recovery.createResult());
    } else {
      promises.replaceAll((promise, result) -> promise.isSafety() ? result : markUnknown(result));
      promises.put(
          Promise.RECOVERY, new PromiseResult(PromiseStatus.UNKNOWN, "The run is invalid."));
    }

    if (events.run().isExternalService()) {
      promises.replaceAll(
          (promise, result) ->
              promise.needsChain()
                  ? new PromiseResult(
                      PromiseStatus.NOT_APPLICABLE,
                      "Only the Marisol chain can be checked for this.")
                  : result);
    }
    RunFigures figures = new RunFigures(events, history);
    List<Figures> timeline = figures.measureTimeline();
    Verdict verdict = valid ? recovery.getVerdict() : Verdict.INVALID;
    return new RunResult(
        events.run(),
        verdict,
        invalidReasons,
        valid ? recovery.getRecoverySeconds() : Double.NaN,
        valid ? recovery.getOutageSeconds() : Double.NaN,
        valid ? recovery.getActionRecoverySeconds() : Double.NaN,
        valid ? recovery.getCollapsedShards() : List.of(),
        loss.complete() ? history.faultCoverage.createWarnings() : List.of(),
        explainRun(verdict, events, history),
        promises,
        events.getTrigger(),
        events.faults(),
        events.actions(),
        figures.measurePeriods(),
        loss,
        bound != null && history.arrivals != null && loss.complete()
            ? bound.computeLoss(history.arrivals)
            : null,
        history.shedLatency.createFigures(),
        amplification.createFigures(),
        history.safety.createFigures(),
        figures.measureChain(timeline),
        service.createResult(recovery, valid),
        populations.createResults(recovery, valid),
        timeline);
  }

  private static Explanation explainRun(
      Verdict verdict, RunEvents events, HistoryAnalysis history) {
    Explainer explainer =
        new Explainer(
            events, history.all, history.welcome.total(), history.keys, history.lossTimeline);
    return switch (verdict) {
      case RECOVERED -> explainer.explainLosses();
      case COLLAPSED, DEGRADED -> explainer.explainFailure();
      case INVALID -> Explanation.NONE;
    };
  }

  private static PromiseResult markUnknown(PromiseResult result) {
    return new PromiseResult(
        PromiseStatus.UNKNOWN, "The run is invalid. " + result.summary(), 0, result.examples());
  }

  private static List<EventLog> findLogs(List<Path> runDirectories) throws IOException {
    List<EventLog> logs = new ArrayList<>();
    for (Path directory : runDirectories) {
      logs.addAll(EventLog.findLogs(directory));
    }
    if (logs.isEmpty()) {
      throw new HistoryFormatException("no event log in " + runDirectories);
    }
    logs.sort(EventLog.ORDER);
    for (int index = 1; index < logs.size(); index++) {
      EventLog log = logs.get(index);
      if (!log.hasSameRun(logs.get(0))) {
        throw new HistoryFormatException(
            log.file() + " and " + logs.get(0).file() + " describe different runs");
      }
      if (log.hasSameRunner(logs.get(index - 1))) {
        throw new HistoryFormatException(
            log.file() + " is a second log of host " + log.hostIndex());
      }
    }
    return logs;
  }
}
