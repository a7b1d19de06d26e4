package dev.marisol.testbed.service;

import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.phase.RunContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * Watches the goodput until the first fault is due, so that none is run on an unhealthy service.
 */
final class HealthGate {
  private static final long SECOND_NANOS = 1_000_000_000L;

  /** The last check precedes the first fault by enough to stop the generators before a surge. */
  private static final long MARGIN_NANOS = 100_000_000L;

  /** The condition under which the checker accepts a run. */
  private static final Bound BEFORE_FAULT = new Bound(10, 0.99);

  /** Ends a hopeless run early. It is looser, since a short window is noisier. */
  private static final Bound EVERY_SECOND = new Bound(3, 0.97);

  private record Bound(int seconds, double minGoodput) {}

  private final RunContext context;
  private final long endNanos;
  private final List<LoadCounts> countsBySecond = new ArrayList<>(List.of(new LoadCounts(0, 0, 0)));
  private final CompletableFuture<Void> passed = new CompletableFuture<>();

  private HealthGate(RunContext context, Duration firstFaultTime) {
    this.context = context;
    endNanos = firstFaultTime.toNanos() - MARGIN_NANOS;
  }

  /** Completes just before {@code firstFaultTime}, or fails as soon as the goodput is too low. */
  static CompletableFuture<Void> watchUntil(RunContext context, Duration firstFaultTime) {
    HealthGate gate = new HealthGate(context, firstFaultTime);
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
    boolean isLosing = end.lostCount() > countsBySecond.get(countsBySecond.size() - 1).lostCount();
    countsBySecond.add(end);
    double answered = (double) (end.answeredCount() - start.answeredCount());
    double goodput = answered / (answered + (double) (end.lostCount() - start.lostCount()));
    if (goodput < bound.minGoodput() && (isLast || (isLosing && seconds == bound.seconds()))) {
      passed.completeExceptionally(
          new IOException(
              String.format(
                  Locale.ROOT,
                  "the service is unhealthy before the trigger: it answered %.1f%% of the requests of the last %d s in time,"
                      + " and a run needs 99%%. No fault was run. Lower the rate, or raise service.warm_up.",
                  100 * goodput,
                  seconds)));
    } else if (isLast) {
      passed.complete(null);
    } else {
      scheduleCheck();
    }
  }
}
