package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.population.PopulationTraffic;
import dev.marisol.checker.result.Findings;
import dev.marisol.checker.result.PromiseResult;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.samples.Series;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.Traffic;
import java.util.List;
import java.util.Locale;

/**
 * Checks the {@code amplification} promise over every 10 s window, sliding by 100 ms.
 *
 * <p>Replicas report their query count every 100 ms, and the queries between two reports are
 * divided as the riders' attempts are. If a running replica is silent for 2 s, the promise is
 * unknown, unless a later report shows that its queries fit every window.
 */
public final class AmplificationCheck {
  private static final double BOUND = 1.1;
  private static final long WINDOW_NANOS = 10 * Nanos.SECOND;

  /** A silence is noticed 2 s after the last sample, at the next whole second. */
  private static final long MAX_SILENCE_NANOS = 3 * Nanos.SECOND;

  private final RunEvents events;
  private final Traffic traffic;

  /** The traffic of the riders whose retries count as requests. */
  private final List<Traffic> uncooperativeTraffic;

  private final long fromNanos;
  private final Findings findings = new Findings();
  private double perRequest;
  private double perRiderAttempt;
  private double perFirstAttempt;
  private double checkedRatio;

  /** The queries that a later sample shows to have arrived while a running replica was silent. */
  private double undatedCount;

  private String silence = "";

  /** Why the worst window exceeded the bound; empty if none did. */
  private String cause = "";

  /** Measures all windows, and applies the bound to those from {@code fromNanos} on. */
  public AmplificationCheck(
      RunEvents events, Traffic traffic, List<PopulationTraffic> populations, long fromNanos) {
    this.fromNanos =
        Math.min(
            fromNanos,
            events.getFinalPeriod().startNanos()
                / BinnedCounter.BIN_NANOS
                * BinnedCounter.BIN_NANOS);
    this.events = events;
    this.traffic = traffic;
    if (populations.isEmpty()) {
      uncooperativeTraffic = events.run().cooperativeRiders() ? List.of() : List.of(traffic);
    } else {
      uncooperativeTraffic =
          populations.stream()
              .filter(population -> !population.getPopulation().cooperative())
              .map(PopulationTraffic::getTraffic)
              .toList();
    }
    if (events.endNanos() < WINDOW_NANOS) {
      findings.markUndecided("The measured period is shorter than one 10 s window.");
    }
    events.samples().getNodes(Tier.STORE).forEach(this::checkSampleCoverage);
    for (long end = WINDOW_NANOS; end <= events.endNanos(); end += BinnedCounter.BIN_NANOS) {
      checkWindow(new Interval(end - WINDOW_NANOS, end));
    }
  }

  /** A replica that runs and is never sampled again could hide any number of queries. */
  private void checkSampleCoverage(int node) {
    Series arrivals = events.samples().getSeries(node, SampledMetric.STORE_ARRIVALS);
    List<Fault> faults =
        events.listFaultsAndRestarts().stream()
            .filter(fault -> fault.type().stopsProcess() && fault.nodes().contains(node))
            .toList();
    for (long time = Nanos.SECOND; time <= events.endNanos(); time += Nanos.SECOND) {
      long timeNanos = time;
      if (arrivals.isSampledAt(timeNanos)
          || faults.stream()
              .anyMatch(fault -> fault.overlaps(timeNanos - Nanos.SECOND, timeNanos))) {
        continue;
      }
      silence =
          "%s has no count of queries at %s."
              .formatted(events.run().nodes().get(node).name(), Nanos.formatTime(timeNanos));
      while (time <= events.endNanos() && !arrivals.isSampledAt(time)) {
        time += Nanos.SECOND;
      }
      Interval gap = new Interval(timeNanos - MAX_SILENCE_NANOS, time);
      // A process that ends in the gap takes its count with it.
      if (time > events.endNanos()
          || faults.stream().anyMatch(fault -> fault.overlaps(gap.startNanos(), gap.endNanos()))) {
        findings.markUndecided(silence);
        return;
      }
      undatedCount += arrivals.getIncrease(gap);
    }
  }

  private void checkWindow(Interval window) {
    double queryCount = countQueries(SampledMetric.STORE_ARRIVALS, window);
    double firstCount = countQueries(SampledMetric.STORE_FIRST_ARRIVALS, window);
    long requestCount = traffic.getRequests().requests().sumInterval(window);
    long attemptCount = traffic.getAttempts().sumInterval(window);
    perRequest = Math.max(perRequest, queryCount / Math.max(1, requestCount));
    perRiderAttempt = Math.max(perRiderAttempt, queryCount / Math.max(1, attemptCount));
    perFirstAttempt = Math.max(perFirstAttempt, queryCount / Math.max(1, firstCount));
    if (window.startNanos() < fromNanos) {
      return;
    }
    long countedRequests =
        requestCount
            + uncooperativeTraffic.stream()
                .mapToLong(
                    riders ->
                        riders.getAttempts().sumInterval(window)
                            - riders.getRequests().requests().sumInterval(window))
                .sum();
    double ratio = queryCount / Math.max(1, countedRequests);
    checkedRatio = Math.max(checkedRatio, ratio);
    if (Math.rint(queryCount) > BOUND * countedRequests) {
      if (ratio >= checkedRatio) {
        cause = describeCause(queryCount, firstCount, countedRequests, attemptCount);
      }
      findings.addViolation(
          () ->
              String.format(
                  Locale.ROOT,
                  "In the 10 s from %s, %,.0f queries reached the store for %,d requests.",
                  Nanos.formatTime(window.startNanos()),
                  queryCount,
                  countedRequests));
    } else if (Math.rint(queryCount + undatedCount) > BOUND * countedRequests) {
      findings.markUndecided(silence);
    }
  }

  /**
   * Divides the queries between two samples as the riders' attempts are divided. Dividing them by
   * time would move queries from the busy side of a step in the rate into the quiet side.
   */
  private double countQueries(SampledMetric counter, Interval window) {
    ClusterSamples samples = events.samples();
    double count = 0;
    for (int replica : samples.getNodes(Tier.STORE)) {
      count +=
          samples
              .getSeries(replica, counter)
              .getIncrease(window, traffic.getAttempts()::estimateCount);
    }
    return count;
  }

  /**
   * The store counts a rider's unmarked retry as a first attempt. First attempts beyond all that
   * riders sent in a window were sent before it, and waited in an earlier tier.
   */
  private static String describeCause(
      double queryCount, double firstCount, long countedRequests, long attemptCount) {
    double delayedCount = Math.max(0, firstCount - attemptCount);
    double allowedCount = (BOUND - 1) * countedRequests;
    double retryCount = queryCount - Math.min(firstCount, (double) countedRequests) - delayedCount;
    String causes;
    if (delayedCount > allowedCount && retryCount <= allowedCount) {
      causes = "Delayed first attempts";
    } else {
      causes = delayedCount > 0 ? "Retries and delayed first attempts" : "Retries";
    }
    return String.format(
        Locale.ROOT,
        " %s caused it: of its %,.0f queries, %,.0f were retries%s.",
        causes,
        queryCount,
        retryCount,
        delayedCount > 0
            ? String.format(
                Locale.ROOT, ", and %,.0f were first attempts from before it", delayedCount)
            : "");
  }

  public PromiseResult createResult() {
    String retries =
        uncooperativeTraffic.isEmpty()
            ? ""
            : String.format(Locale.ROOT, " or retry (%.2f per original request)", perRequest);
    return findings.createResult(
        String.format(
            Locale.ROOT,
            "The worst 10 s window had %.2f store attempts per request%s; the bound is %.1f.%s Store attempts per first attempt peaked at %.2f.",
            checkedRatio,
            retries,
            BOUND,
            cause,
            perFirstAttempt));
  }

  public RunResult.Amplification createFigures() {
    if (events.run().isExternalService()) {
      return new RunResult.Amplification(Double.NaN, Double.NaN, Double.NaN, Double.NaN);
    }
    return new RunResult.Amplification(perRequest, perRiderAttempt, perFirstAttempt, checkedRatio);
  }
}
