package dev.marisol.testbed.service;

import dev.marisol.checker.history.ServiceResponse;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Watches the goodput until the first fault is due, so that none is run on an unhealthy service.
 */
final class HealthGate {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** The last check precedes the first fault by enough to stop the generators before a surge. */
  private static final long MARGIN_NANOS = 100_000_000L;

  /** The condition under which the checker accepts a run. */
  private static final Bound BEFORE_FAULT = new Bound(10, 0.99);

  /**
   * Ends a run early that would fail {@link #BEFORE_FAULT}. It is looser, since a short window is
   * noisier.
   */
  private static final Bound EVERY_SECOND = new Bound(3, 0.97);

  /** The labels of responses that overload does not explain. */
  private static final Pattern REQUEST_ERROR = Pattern.compile("(login_)?(?!408|429)[234].*");

  private record Bound(int seconds, double minGoodput) {}

  private final RunContext context;
  private final RateProfile profile;
  private final Supplier<Map<String, Long>> failureCounts;
  private final long endNanos;

  /** From this time on, a rate profile may cause losses that end before the fault. */
  private final long triggerNanos;

  /** A command can wait for the earlier requests; a surge cannot. */
  private final boolean hasCommand;

  private final List<LoadCounts> countsBySecond = new ArrayList<>(List.of(LoadCounts.NONE));
  private final CompletableFuture<Void> passed = new CompletableFuture<>();

  private HealthGate(
      RunContext context, Scenario scenario, Supplier<Map<String, Long>> failureCounts) {
    this.failureCounts = failureCounts;
    this.context = context;
    hasCommand = scenario.faults().stream().anyMatch(Fault.Command.class::isInstance);
    profile = scenario.workload().rateProfile();
    triggerNanos = scenario.getFirstFaultTime().toNanos();
    endNanos = scenario.getHealthCheckTime().toNanos() - MARGIN_NANOS;
  }

  /**
   * Completes just before the first fault, or once enough earlier requests are answered. Fails as
   * soon as the goodput is too low.
   *
   * @param failureCounts the failed attempts of the measured period, by status
   */
  static CompletableFuture<Void> watchUntilFault(
      RunContext context, Scenario scenario, Supplier<Map<String, Long>> failureCounts) {
    HealthGate gate = new HealthGate(context, scenario, failureCounts);
    context.recorder().runAtStart(gate::scheduleCheck);
    return gate.passed;
  }

  private void scheduleCheck() {
    long dueNanos = Math.min(endNanos, countsBySecond.size() * SECOND_NANOS);
    context
        .loop()
        .schedule(
            Math.max(0, dueNanos - context.recorder().getElapsedNanos()),
            () -> checkGoodput(dueNanos == endNanos));
  }

  private void checkGoodput(boolean isLast) {
    LoadCounts end = context.load().getCounts();
    Bound bound = isLast ? BEFORE_FAULT : EVERY_SECOND;
    int seconds = Math.min(bound.seconds(), countsBySecond.size());
    LoadCounts start = countsBySecond.get(countsBySecond.size() - seconds);

    countsBySecond.add(end);
    long sentCount = end.requestCount() - start.requestCount();
    double answeredCount = (double) (end.answeredCount() - start.answeredCount());
    double endedCount = answeredCount + (double) (end.lostCount() - start.lostCount());
    double goodput = answeredCount / endedCount;
    boolean isBinding = isLast || (seconds == bound.seconds() && !hasTriggerStarted());
    if (goodput < bound.minGoodput() && isBinding) {
      passed.completeExceptionally(createFailure(goodput, seconds, sentCount, "fault"));
    } else if (!isLast) {
      scheduleCheck();
    } else if (hasCommand) {
      waitForEarlyRequests(start, end, seconds);
    } else {
      passed.complete(null);
    }
  }

  /** Returns whether the latest counts were taken after the start of the trigger. */
  private boolean hasTriggerStarted() {
    return Math.min(endNanos, (countsBySecond.size() - 1) * SECOND_NANOS) > triggerNanos;
  }

  /**
   * A slow service and a hung one differ only in how the requests pending at {@code end} finish. No
   * other request counts from then on, since the generators raise the load on schedule.
   */
  private void waitForEarlyRequests(LoadCounts start, LoadCounts end, int seconds) {
    LoadCounts latest = context.load().getCounts();
    long lostCount = end.lostCount() - start.lostCount();
    double totalCount =
        (double)
            (end.answeredCount() - start.answeredCount() + lostCount + end.earlyPendingCount());
    double maxAnsweredCount =
        totalCount - (double) (lostCount + latest.earlyLostCount() - end.earlyLostCount());
    double minAnsweredCount = maxAnsweredCount - (double) latest.earlyPendingCount();
    if (maxAnsweredCount / totalCount < BEFORE_FAULT.minGoodput()) {
      passed.completeExceptionally(
          createFailure(
              maxAnsweredCount / totalCount,
              seconds,
              end.requestCount() - start.requestCount(),
              "fault's command"));
    } else if (minAnsweredCount / totalCount < BEFORE_FAULT.minGoodput()) {
      context.loop().schedule(MARGIN_NANOS, () -> waitForEarlyRequests(start, end, seconds));
    } else {
      passed.complete(null);
    }
  }

  /** Distinguishes an unhealthy service from generators that fell behind their schedule. */
  private IOException createFailure(
      double goodput, int seconds, long sentCount, String skippedStep) {
    long startNanos = (countsBySecond.size() - 1 - seconds) * SECOND_NANOS;
    double scheduledCount =
        LongStream.iterate(
                startNanos,
                time ->
                    time + MARGIN_NANOS < Math.min(endNanos, context.recorder().getElapsedNanos()),
                time -> time + MARGIN_NANOS)
            .mapToDouble(time -> profile.getRate(time) * MARGIN_NANOS / SECOND_NANOS)
            .sum();
    // The square root is the standard deviation of a Poisson count.
    boolean fellBehind = sentCount < 0.95 * scheduledCount - 4 * Math.sqrt(scheduledCount);
    Map<String, Long> failures = failureCounts.get();
    String message =
        String.format(
            Locale.ROOT,
            "%s before the %s: %.1f%% of the requests of the last %d s were answered in time,"
                + " and a run needs 99%%.%s No %s was run. %s",
            fellBehind ? "the load generators fell behind" : "the service is unhealthy",
            hasTriggerStarted() ? "first fault" : "trigger",
            100 * goodput,
            seconds,
            failures.isEmpty()
                ? ""
                : " Failed attempts: " + ServiceResponse.describeCounts(failures) + ".",
            skippedStep,
            suggestRemedy(failures));
    return fellBehind ? new IOException(message) : new UnhealthyServiceException(message, true);
  }

  private static String suggestRemedy(Map<String, Long> failures) {
    String mostFrequent =
        failures.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse("");
    return REQUEST_ERROR.matcher(mostFrequent).matches()
        ? "Check the requests, their credentials and service.keys, or list the status in expect.status."
        : "Lower the rate, or raise service.warm_up.";
  }
}
