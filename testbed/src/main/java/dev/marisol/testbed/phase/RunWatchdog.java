package dev.marisol.testbed.phase;

import static dev.marisol.checker.verdict.RunEvents.PERIOD_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.verdict.ValidityCheck;
import dev.marisol.testbed.fault.HostProgress;
import dev.marisol.testbed.load.LoadCounts;
import dev.marisol.testbed.scenario.Population;
import dev.marisol.testbed.scenario.RateProfile;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Ends a run of real processes that is certain to be invalid, or that does not finish. It runs on
 * each host with generators. Confined to the runner's event loop.
 */
public final class RunWatchdog {
  /**
   * The checker allows a loss of 1% before the trigger. A run that misses that narrowly goes on, so
   * that its bookings are still read back, and no error in the live counts can end a valid run.
   */
  private static final double MAX_LOST_SHARE = 0.05;

  /** Fewer lost requests than this can be chance in a small run. */
  private static final long MIN_LOST_COUNT = 20;

  /** The samples of this time show which resource was full. */
  private static final long MIN_RUN_NANOS = 4 * Nanos.SECOND;

  /** Other hosts report their counts once a second. */
  private static final long MAX_COUNT_DELAY_NANOS = 2 * Nanos.SECOND;

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** The least time for draining the queues and reading bookings back, with a lost host or two. */
  private static final Duration MIN_FINAL_TIMEOUT = Duration.ofSeconds(60);

  private final Scenario scenario;
  private final RunContext context;
  private final Consumer<RunEndedException> endRun;
  private final long triggerNanos;
  private final long periodStartNanos;
  private final long timeoutNanos;

  private long requestCountBeforePeriod;

  /** Two upper bounds on the lost requests that arrived before the pre-trigger period. */
  private long lostCountBeforePeriod;

  private long unansweredCountBeforePeriod;

  private long requestCount;
  private long lostCount;
  private boolean hasLostHost;

  public RunWatchdog(Scenario scenario, RunContext context, Consumer<RunEndedException> endRun) {
    this.scenario = scenario;
    this.context = context;
    this.endRun = endRun;
    triggerNanos = scenario.getTriggerStart().toNanos();
    periodStartNanos = Math.max(0, triggerNanos - PERIOD_NANOS);
    timeoutNanos =
        Stream.concat(
                Stream.of(scenario.rider()),
                scenario.workload().populations().stream().map(Population::rider))
            .mapToLong(rider -> rider.calls().timeout().toNanos())
            .max()
            .orElseThrow();
  }

  /** Watches the losses of the whole chain, until those of the pre-trigger period are all known. */
  public void watchPreTriggerPeriod() {
    context.recorder().addListener(event -> hasLostHost |= event instanceof Event.HostLost);
    pollCounts();
  }

  private void pollCounts() {
    long elapsedNanos = context.recorder().getElapsedNanos();
    long knownLostCount = updateCounts(elapsedNanos);
    if (knownLostCount > MAX_LOST_SHARE * estimateRequestCount()
        && knownLostCount >= MIN_LOST_COUNT
        && elapsedNanos >= MIN_RUN_NANOS) {
      endRunOnceHostsReport(elapsedNanos);
    } else if (elapsedNanos < triggerNanos + timeoutNanos + MAX_COUNT_DELAY_NANOS) {
      context.loop().schedule(POLL_INTERVAL_NANOS, this::pollCounts);
    }
  }

  /** Returns a lower bound on the lost requests of the pre-trigger period. */
  private long updateCounts(long elapsedNanos) {
    LoadCounts totals =
        context.hosts().listOtherProgress().stream()
            .map(HostProgress::totals)
            .reduce(context.load().getCounts(), LoadCounts::add);
    if (periodStartNanos > 0) {
      long periodNanos = elapsedNanos - periodStartNanos;
      if (periodNanos < 0) {
        requestCountBeforePeriod = totals.requestCount();
      }
      if (periodNanos < MAX_COUNT_DELAY_NANOS) {
        unansweredCountBeforePeriod = totals.requestCount() - totals.answeredCount();
      }
      if (periodNanos < MAX_COUNT_DELAY_NANOS + timeoutNanos) {
        lostCountBeforePeriod = totals.lostCount();
      }
    }
    if (elapsedNanos < triggerNanos) {
      requestCount = totals.requestCount() - requestCountBeforePeriod;
      lostCount = totals.lostCount();
    }
    return Math.max(lostCount, totals.earlyLostCount())
        - Math.min(lostCountBeforePeriod, unansweredCountBeforePeriod);
  }

  /**
   * The loss of a host is a trigger of its own, which makes the losses part of a valid run. So
   * every host must have reported after {@code lossNanos}.
   */
  private void endRunOnceHostsReport(long lossNanos) {
    if (hasLostHost) {
      return;
    }
    if (context.hosts().listOtherProgress().stream()
        .anyMatch(progress -> progress.second() * Nanos.SECOND < lossNanos)) {
      context.loop().schedule(POLL_INTERVAL_NANOS, () -> endRunOnceHostsReport(lossNanos));
      return;
    }
    endRun.accept(
        new RunEndedException(
            String.format(
                Locale.ROOT,
                "%s was under %.0f%% (the run ended early, at %.0f s)",
                ValidityCheck.UNHEALTHY_START,
                100 * (1 - MAX_LOST_SHARE),
                Nanos.toSeconds((double) context.recorder().getElapsedNanos()))));
  }

  /** Generators that fall behind have sent fewer requests than the period has. */
  private double estimateRequestCount() {
    RateProfile profile = scenario.workload().rateProfile();
    double rate = Math.max(profile.getRate(periodStartNanos), profile.getRate(triggerNanos));
    return Math.max(
        (double) requestCount, rate * Nanos.toSeconds((double) (triggerNanos - periodStartNanos)));
  }

  /**
   * Limits the steps that follow the load, which ends at {@code endNanos} on the loop's clock.
   * Reading back takes longer the more bookings were sent.
   */
  public void limitFinalSteps(long endNanos) {
    long remainingNanos = endNanos - context.loop().nanoTime();
    long measuredNanos = context.recorder().getElapsedNanos() + remainingNanos;
    Duration timeout =
        MIN_FINAL_TIMEOUT.plusNanos(
            timeoutNanos
                + Math.round(
                    (double) measuredNanos * (1 + 2 * scenario.workload().bookingShare())));
    String reason =
        "the open requests, the queues and the read-back did not finish within %d s after the load"
            .formatted(timeout.toSeconds());
    context
        .loop()
        .schedule(
            Math.max(0, remainingNanos + timeout.toNanos()),
            () -> endRun.accept(new RunEndedException(reason)));
  }
}
