package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Event;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The phases of one run of any system: its preparation, the measured period and its final steps.
 * Confined to the runner's event loop.
 */
public record RunSequence(
    Scenario scenario, ControlSet controls, RunContext context, ProgressListener listener) {
  private static final Duration MIN_STEP_TIMEOUT = Duration.ofMinutes(3);

  /**
   * Completes once the last event is recorded, or fails with a {@code TimeoutException} that names
   * the phase that did not finish.
   */
  public CompletableFuture<Void> run(SystemUnderTest system) {
    return runSteps(system.listPreparationSteps())
        .thenCompose(
            done -> new MeasuredPeriod(scenario, controls, context, system, listener).run())
        .thenCompose(
            endNanos ->
                runSteps(system.listFinalSteps())
                    .thenRun(() -> context.recorder().recordEventAt(endNanos, Event.RunEnded::new)))
        // The generators of other hosts may still read from this host's nodes.
        .thenCompose(done -> context.hosts().waitForHosts("end"));
  }

  /**
   * Returns a bound on any phase, which allows for all of a rider's attempts and for full queues.
   */
  public static Duration getStepTimeout(Scenario scenario) {
    return MIN_STEP_TIMEOUT
        .plus(
            Collections.max(
                scenario.listRiders().stream()
                    .map(rider -> rider.calls().getMaxDuration())
                    .toList()))
        .plus(scenario.gateway().queueTimeout())
        .plus(scenario.booking().queueTimeout());
  }

  private CompletableFuture<?> runSteps(List<SystemUnderTest.Step> steps) {
    CompletableFuture<?> sequence = Futures.getCompleted();
    for (SystemUnderTest.Step step : steps) {
      sequence = sequence.thenCompose(done -> runStep(step));
    }
    return sequence;
  }

  private CompletableFuture<?> runStep(SystemUnderTest.Step step) {
    listener.onPhase(step.description());
    return Futures.limitTime(
        context.loop(), step.timeout(), step.description(), step.operation().get());
  }
}
