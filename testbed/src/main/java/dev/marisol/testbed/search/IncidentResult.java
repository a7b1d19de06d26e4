package dev.marisol.testbed.search;

import dev.marisol.checker.result.Promise;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.PromiseStatus;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.result.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one incident cost. One row of {@code search.json}.
 *
 * @param verdict null after a crash
 * @param problems why the run crashed or is invalid, and each promise that failed or is unknown
 * @param minBaselineLostRequests the baseline's loss if that is below {@code lostRequests}, and
 *     otherwise a lower bound on it; null without a baseline
 */
public record IncidentResult(
    long seed,
    Severity severity,
    @Nullable Verdict verdict,
    List<String> faults,
    List<Promise> brokenPromises,
    List<String> problems,
    Counts counts,
    @Nullable Long minBaselineLostRequests) {
  static final Comparator<IncidentResult> WORST_FIRST =
      Comparator.comparing(IncidentResult::severity)
          .thenComparing(result -> !result.failsToRecover())
          .thenComparingLong(result -> -result.counts.computeAvoidableLoss())
          .thenComparingLong(result -> -result.counts.lostRequests())
          .thenComparingLong(IncidentResult::seed);

  private static final double BASELINE_TOLERANCE_FACTOR = 1.1;
  private static final long BASELINE_TOLERANCE_REQUESTS = 50;

  /** The checker's counts for the controls under test. */
  public record Counts(
      long requests,
      long lostRequests,
      long lostBookings,
      long minLostRequests,
      long minLostBookings,
      long slowLostRequests,
      long lateFailures,
      long exemptLateFailures) {
    static final Counts ZERO = new Counts(0, 0, 0, 0, 0, 0, 0, 0);

    /** Returns the lost requests above the least possible loss. */
    long computeAvoidableLoss() {
      return lostRequests - minLostRequests;
    }

    Counts plus(Counts other) {
      return new Counts(
          requests + other.requests,
          lostRequests + other.lostRequests,
          lostBookings + other.lostBookings,
          minLostRequests + other.minLostRequests,
          minLostBookings + other.minLostBookings,
          slowLostRequests + other.slowLostRequests,
          lateFailures + other.lateFailures,
          exemptLateFailures + other.exemptLateFailures);
    }
  }

  static IncidentResult fromCrash(Incident incident, String message) {
    return new IncidentResult(
        incident.seed(),
        Severity.CRASH,
        null,
        incident.formatFaults(),
        List.of(),
        List.of(message),
        Counts.ZERO,
        null);
  }

  static IncidentResult fromRun(
      Incident incident, RunResult run, @Nullable Long minBaselineLostRequests) {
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
    if (failsToRecover(run.verdict()) && !brokenPromises.contains(Promise.RECOVERY)) {
      problems.add(
          "The run stayed %s. %s"
              .formatted(
                  run.verdict().name().toLowerCase(Locale.ROOT),
                  run.getPromise(Promise.RECOVERY).summary()));
    }
    RunResult.MinLoss minLoss =
        Objects.requireNonNullElse(run.findWelcomeMinLoss(), new RunResult.MinLoss(0, 0));
    Counts counts =
        new Counts(
            run.countWelcomeRequests(),
            run.countWelcomeLostRequests(),
            run.countWelcomeLostBookings(),
            minLoss.lostRequests(),
            minLoss.lostBookings(),
            run.loss().slowLostRequests(),
            run.refusals().lateFailures(),
            run.refusals().exemptLateFailures());
    Severity severity =
        classifyResult(
            brokenPromises,
            run.verdict(),
            !problems.isEmpty(),
            counts.lostRequests(),
            minBaselineLostRequests);
    return new IncidentResult(
        incident.seed(),
        severity,
        run.verdict(),
        incident.formatFaults(),
        brokenPromises,
        problems,
        counts,
        minBaselineLostRequests);
  }

  static Severity classifyResult(
      List<Promise> brokenPromises,
      Verdict verdict,
      boolean hasProblems,
      long lostRequests,
      @Nullable Long baselineLostRequests) {
    if (!brokenPromises.isEmpty()) {
      return brokenPromises.stream().anyMatch(Promise::isSafety)
          ? Severity.BROKEN_SAFETY
          : Severity.BROKEN_PROMISE;
    }
    if (failsToRecover(verdict)) {
      return Severity.NOT_RECOVERED;
    }
    if (baselineLostRequests != null
        && lostRequests
            > BASELINE_TOLERANCE_FACTOR * baselineLostRequests + BASELINE_TOLERANCE_REQUESTS) {
      return Severity.WORSE_THAN_BASELINE;
    }
    if (hasProblems) {
      return Severity.INCONCLUSIVE;
    }
    return lostRequests > 0 ? Severity.LOSS : Severity.NO_LOSS;
  }

  static boolean failsToRecover(@Nullable Verdict verdict) {
    return verdict == Verdict.COLLAPSED || verdict == Verdict.DEGRADED;
  }

  boolean failsToRecover() {
    return failsToRecover(verdict);
  }
}
