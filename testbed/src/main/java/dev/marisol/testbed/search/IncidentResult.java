package dev.marisol.testbed.search;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * What one incident cost. One row of {@code search.json}.
 *
 * @param problems why the run crashed or is invalid, and each promise that failed or is unknown
 * @param minBaselineLostRequests the baseline's loss if that is below {@code lostRequests}, and
 *     otherwise a lower bound on it
 */
public record IncidentResult(
    long seed,
    Severity severity,
    List<String> faults,
    List<Promise> brokenPromises,
    List<String> problems,
    Counts counts,
    long minBaselineLostRequests) {
  static final Comparator<IncidentResult> WORST_FIRST =
      Comparator.comparing(IncidentResult::severity)
          .thenComparingInt(result -> -result.brokenPromises.size())
          .thenComparingLong(result -> -result.getExcessLoss())
          .thenComparingLong(result -> -result.counts.lostRequests())
          .thenComparingLong(IncidentResult::seed);

  private static final double BASELINE_TOLERANCE_FACTOR = 1.1;
  private static final long BASELINE_TOLERANCE_REQUESTS = 50;

  /** The checker's counts for the controls under test. */
  public record Counts(
      long requests,
      long lostRequests,
      long lostBookings,
      long lateFailures,
      long exemptLateFailures) {
    static final Counts ZERO = new Counts(0, 0, 0, 0, 0);

    Counts plus(Counts other) {
      return new Counts(
          requests + other.requests,
          lostRequests + other.lostRequests,
          lostBookings + other.lostBookings,
          lateFailures + other.lateFailures,
          exemptLateFailures + other.exemptLateFailures);
    }
  }

  static IncidentResult fromCrash(Incident incident, String message) {
    return new IncidentResult(
        incident.seed(),
        Severity.CRASH,
        incident.formatFaults(),
        List.of(),
        List.of(message),
        Counts.ZERO,
        0);
  }

  static IncidentResult fromRun(Incident incident, RunResult run, long minBaselineLostRequests) {
    List<Promise> brokenPromises = new ArrayList<>();
    List<String> problems = new ArrayList<>(run.invalidReasons());
    for (Promise promise : Promise.values()) {
      PromiseResult result = run.getPromise(promise);
      if (result.status() == PromiseStatus.FAIL) {
        brokenPromises.add(promise);
      }
      if (result.status() == PromiseStatus.FAIL
          || (result.status() == PromiseStatus.UNKNOWN && run.invalidReasons().isEmpty())) {
        problems.add(promise.name().toLowerCase(Locale.ROOT) + ": " + result.summary());
      }
    }
    Counts counts =
        new Counts(
            run.loss().requestCount(),
            run.loss().lostRequests(),
            run.loss().lostBookings(),
            run.refusals().lateFailures(),
            run.refusals().exemptLateFailures());
    Severity severity =
        classifyResult(
            brokenPromises, !problems.isEmpty(), counts.lostRequests(), minBaselineLostRequests);
    return new IncidentResult(
        incident.seed(),
        severity,
        incident.formatFaults(),
        brokenPromises,
        problems,
        counts,
        minBaselineLostRequests);
  }

  static Severity classifyResult(
      List<Promise> brokenPromises,
      boolean hasProblems,
      long lostRequests,
      long baselineLostRequests) {
    if (!brokenPromises.isEmpty()) {
      return brokenPromises.stream().anyMatch(Promise::isSafety)
          ? Severity.BROKEN_SAFETY
          : Severity.BROKEN_PROMISE;
    }
    if (lostRequests
        > BASELINE_TOLERANCE_FACTOR * baselineLostRequests + BASELINE_TOLERANCE_REQUESTS) {
      return Severity.WORSE_THAN_BASELINE;
    }
    if (hasProblems) {
      return Severity.INCONCLUSIVE;
    }
    return lostRequests > 0 ? Severity.LOSS : Severity.NO_LOSS;
  }

  /** Returns the requests lost beyond those that the baseline lost. */
  long getExcessLoss() {
    return Math.max(0, counts.lostRequests() - minBaselineLostRequests);
  }
}
