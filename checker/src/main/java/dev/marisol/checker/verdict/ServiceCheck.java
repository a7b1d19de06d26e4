package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.checker.result.Figure;
import dev.marisol.checker.result.Figures;
import dev.marisol.checker.result.ServiceResult;
import dev.marisol.checker.result.Verdict;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.RequestCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Judges each kind of request to a user's service on its own. */
public record ServiceCheck(RunEvents events, List<KindTraffic> kinds) {

  /** Returns a clause for each kind that was unhealthy before the trigger. */
  public List<String> findProblems() {
    List<String> problems = new ArrayList<>();
    Interval preTrigger = events.getPreTriggerPeriod();
    for (KindTraffic kind : kinds) {
      RequestCounts counts = kind.traffic().getRequests();
      if (RecoveryTime.isBelowLevel(counts, preTrigger, 1)) {
        problems.add(
            String.format(
                Locale.ROOT,
                "%s was %.0f%% for '%s' (lost in the whole run: %s)",
                ValidityCheck.UNHEALTHY_START,
                100 * counts.getGoodput(preTrigger),
                kind.kind().name(),
                ServiceResponse.describeCounts(kind.lostByStatus())));
      }
    }
    return problems;
  }

  /**
   * Returns a clause for each kind that did not recover mostly because its credentials were
   * rejected. Such a run shows nothing about the service's recovery.
   */
  public List<String> findRejectedCredentials(RecoveryCheck recovery) {
    List<String> problems = new ArrayList<>();
    Interval period = events.getPeriodAfterRecoveryWindow();
    for (KindTraffic kind : kinds) {
      long lostCount = kind.traffic().getRequests().countLost(period);
      long rejectedCount = kind.unauthorized().sumInterval(period);
      if (2 * rejectedCount > lostCount && recovery.getVerdict(kind) != Verdict.RECOVERED) {
        problems.add(
            String.format(
                Locale.ROOT,
                "the service rejected the credentials of '%s' in %,d of the %,d requests that it lost after the recovery window (lost in the whole run: %s); use a token that outlasts the run",
                kind.kind().name(),
                rejectedCount,
                lostCount,
                ServiceResponse.describeCounts(kind.lostByStatus())));
      }
    }
    return problems;
  }

  public ServiceResult createResult(RecoveryCheck recovery, boolean valid) {
    return new ServiceResult(
        kinds.stream()
            .filter(recovery::isSent)
            .map(kind -> judgeKind(kind, recovery, valid))
            .toList(),
        events.findEvents(Event.Verified.class).stream()
            .map(Event.Verified::exitStatus)
            .findFirst()
            .orElse(null));
  }

  private ServiceResult.RequestKind judgeKind(
      KindTraffic kind, RecoveryCheck recovery, boolean valid) {
    RequestCounts counts = kind.traffic().getRequests();
    Figures figures = new Figures();
    kind.traffic().addFigures(figures, new Interval(0, events.endNanos() + Nanos.SECOND));
    return new ServiceResult.RequestKind(
        kind.kind().name(),
        kind.kind().critical(),
        valid ? recovery.getVerdict(kind) : Verdict.INVALID,
        valid ? recovery.getRecoverySeconds(kind.traffic()) : Double.NaN,
        counts.requests().sumAll(),
        counts.countAllLost(),
        figures.get(Figure.P50_LATENCY_MS),
        figures.get(Figure.P99_LATENCY_MS),
        kind.statuses(),
        kind.lostByStatus());
  }
}
