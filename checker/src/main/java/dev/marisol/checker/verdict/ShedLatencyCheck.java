package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.IntervalSet;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.exemption.ShedExemptions;
import dev.marisol.checker.exemption.ShedExemptions.Timeliness;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.result.Findings;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Checks the {@code shed_latency} promise. */
public final class ShedLatencyCheck {
  private final long fromNanos;

  /** Exemptions depend on a rider's timeout, and on whether it can hedge. */
  private final ShedExemptions[] exemptionsByRiders;

  private final int[] exemptionIndexesByPopulation;
  private final IntervalSet hostStalls;
  private final Findings findings = new Findings();
  private final Histogram refusalNanos = new Histogram(3);
  private long maxRefusalNanos;
  private long timeoutCount;
  private long exemptCount;
  private long stalledCount;
  private long undecidedCount;
  private long supersededCount;

  /** Checks the attempts that were sent at {@code fromNanos} or later. */
  public ShedLatencyCheck(RunEvents events, long fromNanos) {
    this.fromNanos = fromNanos;
    RunDescription run = events.run();
    List<RunDescription> descriptions =
        run.populations().isEmpty()
            ? List.of(run)
            : run.populations().stream()
                .map(
                    population ->
                        run.withRiders(
                            population.timeoutNanos(),
                            population.cooperative() && population.retryCount() > 0))
                .toList();
    List<RunDescription> distinct = descriptions.stream().distinct().toList();
    exemptionIndexesByPopulation = descriptions.stream().mapToInt(distinct::indexOf).toArray();
    exemptionsByRiders =
        distinct.stream()
            .map(
                description ->
                    new ShedExemptions(
                        description,
                        events.listFaultsAndRestarts(),
                        events.samples(),
                        events.findEvents(Event.ScenarioDescribed.class).stream()
                            .findFirst()
                            .orElse(null)))
            .toArray(ShedExemptions[]::new);
    hostStalls =
        new IntervalSet(
            events.findEvents(Event.HostStall.class).stream()
                .map(
                    stall ->
                        new Interval(stall.timeNanos(), stall.timeNanos() + stall.durationNanos()))
                .toList());
  }

  /**
   * Checks an attempt with any outcome.
   *
   * @param population 0 in a run without populations
   * @param superseded whether another attempt of its request had been answered in time before it
   *     ended
   */
  public void addAttempt(Attempt attempt, int population, boolean booking, boolean superseded) {
    for (ShedExemptions exemptions : exemptionsByRiders) {
      exemptions.observeAttempt(attempt, booking);
    }
    if (attempt.outcome().isAnswer() || attempt.sendNanos() < fromNanos) {
      return;
    }
    if (superseded) {
      supersededCount++;
    } else {
      addFailure(attempt, booking, exemptionsByRiders[exemptionIndexesByPopulation[population]]);
    }
  }

  private void addFailure(Attempt attempt, boolean booking, ShedExemptions exemptions) {
    long roundTripNanos = attempt.getRoundTripNanos();
    boolean refused =
        switch (attempt.outcome()) {
          case TIMED_OUT, ABANDONED -> false;
          case CONNECTION_ERROR -> exemptions.mayHaveNoServer(attempt);
          default -> true;
        };
    Timeliness timeliness = exemptions.judgeFailure(attempt, booking, refused);
    if (timeliness == Timeliness.EXEMPT) {
      exemptCount++;
      return;
    }
    boolean late = timeliness == Timeliness.LATE;
    if (refused) {
      refusalNanos.recordValue(roundTripNanos);
      maxRefusalNanos = Math.max(maxRefusalNanos, roundTripNanos);
    } else {
      timeoutCount++;
    }
    if (timeliness == Timeliness.UNDECIDED) {
      undecidedCount++;
    } else if (late && hostStalls.overlaps(attempt.sendNanos(), attempt.endNanos())) {
      stalledCount++;
    } else if (late) {
      findings.addViolation(() -> describeLateFailure(attempt, booking));
    }
  }

  private static String describeLateFailure(Attempt attempt, boolean booking) {
    return "Attempt %d of %s %d (shard %d), sent to gateway-%d at %s, ended as %s after %s."
        .formatted(
            attempt.attemptIndex() + 1,
            booking ? "booking" : "read",
            attempt.requestId(),
            attempt.shard(),
            attempt.gateway(),
            Nanos.formatTime(attempt.sendNanos()),
            attempt.outcome().name().toLowerCase(Locale.ROOT),
            Nanos.formatDuration(attempt.getRoundTripNanos()));
  }

  public void mergeSummary(SummaryMerger merger) {
    findings.mergeSummary(merger);
    merger.addHistogram(refusalNanos);
    maxRefusalNanos = merger.keepMaximum(maxRefusalNanos);
    timeoutCount = merger.addCount(timeoutCount);
    exemptCount = merger.addCount(exemptCount);
    stalledCount = merger.addCount(stalledCount);
    undecidedCount = merger.addCount(undecidedCount);
    supersededCount = merger.addCount(supersededCount);
  }

  public PromiseResult createResult() {
    if (undecidedCount > 0) {
      findings.markUndecided(
          undecidedCount
              + " failures are late unless they passed a faulty booking node, and no reply"
              + " names their route.");
    }
    if (stalledCount > 0) {
      findings.markUndecided("Each of " + stalledCount + " late failures overlaps a host stall.");
    }
    String refusals =
        refusalNanos.getTotalCount() == 0
            ? "No attempt was refused"
            : String.format(
                Locale.ROOT,
                "The slowest of %,d refusals took %s",
                refusalNanos.getTotalCount(),
                Nanos.formatDuration(maxRefusalNanos));
    return findings.createResult(
        String.format(
            Locale.ROOT,
            "%s, and %,d got no reply; the bound is 50 ms. %,d late failures are exempt.",
            refusals,
            timeoutCount,
            exemptCount));
  }

  public RunResult.Refusals createFigures() {
    return new RunResult.Refusals(
        findings.getViolationCount() + stalledCount + undecidedCount,
        exemptCount,
        supersededCount,
        getPercentileMillis(50),
        getPercentileMillis(99),
        Nanos.toMillis((double) maxRefusalNanos));
  }

  private double getPercentileMillis(double percentile) {
    long nanos = Math.min(maxRefusalNanos, refusalNanos.getValueAtPercentile(percentile));
    return refusalNanos.getTotalCount() == 0 ? Double.NaN : Nanos.toMillis((double) nanos);
  }
}
