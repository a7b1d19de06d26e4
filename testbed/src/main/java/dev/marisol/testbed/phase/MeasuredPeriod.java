package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Event;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.load.LoadGenerator;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Action;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Runs the load, the faults and the actions, until the recovery window after them has passed. */
final class MeasuredPeriod {
  /** Time for the generators to receive the start. In a simulation, preloaded entries age in it. */
  static final long START_DELAY_NANOS = 200_000_000L;

  /** A fault that is not confirmed removed this long after its scheduled end never will be. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(60);

  /** From the trigger's end to the switch of {@link ControlSet#RESCUE}. */
  private static final Duration RESCUE_DELAY = Duration.ofSeconds(20);

  /** Lets every generator learn the end of the period before it comes. */
  private static final Duration STOP_NOTICE = Duration.ofSeconds(2);

  /**
   * Hosts that keep failing must not prolong a run without end. The checker then finds it short.
   */
  private static final Duration MAX_OUTAGE_DELAY = Duration.ofSeconds(60);

  private final Scenario scenario;
  private final ControlSet controls;

  private final RunContext context;
  private final SystemUnderTest system;
  private final ProgressListener listener;
  private final long originNanos;
  private final ProgressReporter progress;
  private final RelapseMonitor relapses;
  private CompletableFuture<?> lastActionStart = Futures.getCompleted();

  MeasuredPeriod(
      Scenario scenario,
      ControlSet controls,
      RunContext context,
      SystemUnderTest system,
      ProgressListener listener) {
    this.scenario = scenario;
    this.context = context;
    this.system = system;
    this.controls = controls;
    this.listener = listener;

    originNanos =
        context
            .hosts()
            .findOriginNanos()
            .orElse(
                context.loop().nanoTime()
                    + START_DELAY_NANOS
                    + LoadGenerator.getLeadIn(scenario).toNanos());
    progress = new ProgressReporter(scenario, context, system, listener);
    relapses = new RelapseMonitor(scenario);
  }

  /** Completes with the end of the period on the loop's clock, once that time has come. */
  CompletableFuture<Long> run() {
    progress.start();
    if (relapses.isActive()) {
      context.recorder().addListener(relapses::addEvent);
    }
    context.recorder().startRecording(originNanos);
    context
        .recorder()
        .recordEvent(
            time ->
                RunDescriptions.describeScenario(
                    time, scenario, controls, scenario.getRelapseDelay()));
    context.recorder().recordEvent(time -> RunDescriptions.describeWorkload(time, scenario));
    context.load().startMeasuring(originNanos);
    CompletableFuture<Duration> triggerEnd =
        waitForEnd(
            "trigger-end",
            timeCompletion(runAll(scenario.faults(), this::runFault)),
            scenario.getTriggerEnd());
    CompletableFuture<Long> actionsEnded =
        timeCompletion(runAll(scenario.actions(), this::runAction));
    return triggerEnd
        .thenCompose(time -> finishActions(actionsEnded, time))
        .thenCompose(
            time ->
                waitForOutages(time, scenario.getMeasuredDuration(time).plus(MAX_OUTAGE_DELAY), 0))
        .thenCompose(
            windowStart ->
                waitUntilSettled(windowStart, scenario.getMeasuredDuration(windowStart), 0))
        .thenCompose(
            duration -> {
              long endNanos = Math.max(originNanos + duration.toNanos(), context.loop().nanoTime());
              progress.stopAt(endNanos);
              return Futures.limitTime(
                      context.loop(),
                      duration
                          .plus(scenario.getMaxLoadTail())
                          .plus(RunSequence.getStepTimeout(scenario)),
                      "the measured period",
                      finishLoad(endNanos))
                  .thenRun(listener::onLoadEnded)
                  .thenApply(finished -> endNanos);
            });
  }

  /**
   * Keeps the load of all hosts running past {@code endNanos}, until each has decided every request
   * and journey of the measured period. Completes when no request of this host is open.
   */
  private CompletableFuture<Void> finishLoad(long endNanos) {
    if (scenario.getMaxLoadTail().compareTo(Scenario.FINAL_PERIOD) > 0) {
      context
          .loop()
          .schedule(
              Math.max(0, endNanos - context.loop().nanoTime()),
              () ->
                  listener.onPhase(
                      "keeping up the load until the last measured requests and journeys end"));
    }
    return Futures.call(onDecided -> context.load().endMeasurementAt(endNanos, onDecided))
        // A host without generators has decided at once.
        .thenCompose(decided -> Futures.sleep(context.loop(), endNanos - context.loop().nanoTime()))
        .thenCompose(ended -> context.hosts().waitForHosts("decided"))
        .thenCompose(
            agreed -> {
              context.recorder().recordEvent(Event.LoadStopped::new);
              return Futures.call(
                  onFinished -> context.load().stopAt(context.loop().nanoTime(), onFinished));
            });
  }

  /** Completes with the start of the recovery window, which a lost or returning host postpones. */
  private CompletableFuture<Duration> waitForOutages(
      Duration windowStart, Duration latestStart, int attempt) {
    if (context.hosts().equals(HostGroup.SINGLE_HOST)) {
      return CompletableFuture.completedFuture(windowStart);
    }
    return sleepUntil(scenario.getMeasuredDuration(windowStart).minus(STOP_NOTICE))
        .thenCompose(due -> context.hosts().agreeOnLastOutage("outage/" + attempt))
        .thenCompose(
            time ->
                time.compareTo(windowStart) > 0 && time.compareTo(latestStart) <= 0
                    ? waitForOutages(time, latestStart, attempt + 1)
                    : CompletableFuture.completedFuture(windowStart));
  }

  /**
   * Completes with the length of the measured period: {@code duration}, or more while the chain
   * shows that it can still relapse. The checker is told of a relapse that is too far off to wait
   * for.
   */
  private CompletableFuture<Duration> waitUntilSettled(
      Duration windowStart, Duration duration, int attempt) {
    if (!relapses.isActive()) {
      return CompletableFuture.completedFuture(duration);
    }
    Duration decisionTime = duration.minus(STOP_NOTICE);
    Duration firstExpiryEnd = windowStart.plus(scenario.getRelapseDelay());
    return sleepUntil(decisionTime)
        .thenCompose(
            due ->
                context
                    .hosts()
                    .agreeOnMaximum(
                        "relapse/" + attempt,
                        Math.max(
                            relapses.getEndOfStepsNanos(),
                            relapses.findEndOfBurstsNanos(decisionTime.toNanos(), firstExpiryEnd))))
        .thenCompose(
            relapseNanos -> {
              Duration required = Scenario.FINAL_PERIOD.plusNanos(relapseNanos);
              if (required.compareTo(duration) <= 0) {
                return CompletableFuture.completedFuture(duration);
              }
              Duration delay = Duration.ofNanos(relapseNanos).minus(windowStart);
              context
                  .recorder()
                  .recordEvent(
                      time -> RunDescriptions.describeScenario(time, scenario, controls, delay));
              return required
                          .minus(scenario.getMeasuredDuration(windowStart))
                          .compareTo(Scenario.MAX_EXTENSION)
                      > 0
                  ? CompletableFuture.completedFuture(duration)
                  : waitUntilSettled(windowStart, required, attempt + 1);
            });
  }

  /** Completes with the end of the trigger or of the last action, whichever is later. */
  private CompletableFuture<Duration> finishActions(
      CompletableFuture<Long> actionsEnded, Duration triggerEnd) {
    CompletableFuture<Long> allEnded = actionsEnded;
    Duration scheduledEnd = triggerEnd;
    if (controls.equals(ControlSet.RESCUE)) {
      scheduledEnd = triggerEnd.plus(RESCUE_DELAY);
      Action rescue = new Action.SetControls(scheduledEnd, ControlSet.ON);
      allEnded =
          timeCompletion(
              CompletableFuture.allOf(actionsEnded, runAction(scenario.actions().size(), rescue)));
    }
    return waitForEnd("actions-end", allEnded, scenario.getRecoveryWindowStart(scheduledEnd));
  }

  /**
   * Completes with the time at which every host has seen {@code confirmation}. Gives up on it
   * without failing: the checker finds it missing from the event log.
   */
  private CompletableFuture<Duration> waitForEnd(
      String key, CompletableFuture<Long> confirmation, Duration scheduledEnd) {
    Duration timeout =
        scenario.service() == null
            ? REMOVAL_TIMEOUT
            : REMOVAL_TIMEOUT.plus(Fault.Command.MAX_OVERRUN);
    return CompletableFuture.anyOf(confirmation, sleepUntil(scheduledEnd.plus(timeout)))
        .thenCompose(
            ended ->
                context
                    .hosts()
                    .agreeOnMaximum(
                        key,
                        Math.max(
                            scheduledEnd.toNanos(),
                            confirmation.getNow(context.recorder().getElapsedNanos()))))
        .thenApply(Duration::ofNanos);
  }

  /** An agreement can wait long for a lost host, and that wait must not count as part of an end. */
  private CompletableFuture<Long> timeCompletion(CompletableFuture<Void> future) {
    return future.thenApply(done -> context.recorder().getElapsedNanos());
  }

  private static <T> CompletableFuture<Void> runAll(
      List<T> entries, BiFunction<Integer, T, CompletableFuture<Void>> runner) {
    return Futures.runAll(
        IntStream.range(0, entries.size()).boxed().toList(),
        index -> runner.apply(index, entries.get(index)));
  }

  /** Actions with the same start time begin in their order, since each builds on the last. */
  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is the returned one.
  private CompletableFuture<Void> runAction(int index, Action action) {
    CompletableFuture<CompletableFuture<Void>> started =
        sleepUntil(action.at())
            .thenCombine(lastActionStart, (due, previous) -> system.runAction(index, action));
    lastActionStart = started;
    return started.thenCompose(ended -> ended);
  }

  private CompletableFuture<Void> runFault(int index, Fault fault) {
    return sleepUntil(fault.at()).thenCompose(due -> system.runFault(index, fault));
  }

  private CompletableFuture<Void> sleepUntil(Duration time) {
    return Futures.sleep(context.loop(), time.toNanos() - context.recorder().getElapsedNanos());
  }
}
