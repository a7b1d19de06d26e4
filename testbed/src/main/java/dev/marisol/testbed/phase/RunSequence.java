package dev.marisol.testbed.phase;

import dev.marisol.checker.events.Event;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The phases of one run, on real processes and in the simulation: election, warm-up, preload, the
 * measured period, drain and read-back. Confined to the runner's event loop.
 */
public final class RunSequence {
  private static final Duration MIN_STEP_TIMEOUT = Duration.ofMinutes(3);

  /** Read-back covers every attempted booking, so its timeout grows with the measured period. */
  private static final int READ_BACK_TIMEOUT_FACTOR = 10;

  private final Scenario scenario;
  private final ControlSet controls;
  private final RunContext context;
  private final ProgressListener listener;
  private final FaultInjector injector;
  private final QueueDrain drain;
  private final NodeBroadcast nodes;

  public RunSequence(
      Scenario scenario, ControlSet controls, RunContext context, ProgressListener listener) {
    this.scenario = scenario;
    this.controls = controls;
    this.context = context;
    this.listener = listener;
    injector =
        new FaultInjector(
            scenario.topology(),
            context.loop(),
            context.cluster(),
            context.hosts(),
            context.recorder().getLatestSamples(),
            context.recorder()::recordEvent);
    drain = new QueueDrain(context, injector::isRunning);
    nodes = new NodeBroadcast(scenario.topology(), context.cluster(), injector::isRunning);
  }

  /**
   * Runs every phase on nodes and generators that are ready. Completes once the last event is
   * recorded, or fails with a {@code TimeoutException} that names the phase that did not finish.
   */
  public CompletableFuture<Void> run(List<WarmUpStep> warmUpSteps) {
    return runStep("electing leaders", () -> injector.waitForLeaders("election"))
        .thenCompose(
            done ->
                runStep(
                    "warming up", () -> new WarmUp(context, nodes, drain).runSteps(warmUpSteps)))
        .thenCompose(done -> runStep("preloading the caches", this::prepareMeasurement))
        .thenCompose(
            done -> new MeasuredPeriod(scenario, controls, context, injector, listener).run())
        .thenCompose(this::finishRun);
  }

  /**
   * Returns a bound on any phase, which allows for all of a rider's attempts and for full queues.
   */
  static Duration getStepTimeout(Scenario scenario) {
    Scenario.Calls calls = scenario.rider().calls();
    return MIN_STEP_TIMEOUT
        .plus(
            calls
                .timeout()
                .plusNanos(calls.backoff().getMaxDelayNanos(calls.retries()))
                .multipliedBy(calls.retries() + 1L))
        .plus(scenario.gateway().queueTimeout())
        .plus(scenario.booking().queueTimeout());
  }

  private Duration getReadBackTimeout() {
    Duration measured = scenario.getMeasuredDuration(scenario.getTriggerEnd());
    return getStepTimeout(scenario).plus(measured.multipliedBy(READ_BACK_TIMEOUT_FACTOR));
  }

  private CompletableFuture<?> prepareMeasurement() {
    return nodes
        .commandNodes(listNodesWithOldDisk(), context.cluster()::saveDisk)
        .thenCompose(done -> nodes.commandTier(Tier.CACHE, context.cluster()::flushCache))
        .thenCompose(done -> context.hosts().waitForHosts("preload"))
        .thenCompose(done -> nodes.commandTier(Tier.CACHE, context.cluster()::preloadCache))
        .thenCompose(done -> context.hosts().waitForHosts("start"));
  }

  private CompletableFuture<Void> finishRun(long endNanos) {
    return runStep(
            "draining the queues",
            () ->
                nodes
                    .setSlowdown(NodeBroadcast.DRAIN_SLOWDOWN_FACTOR)
                    .thenCompose(done -> drain.waitUntilIdle("drain")))
        .thenCompose(
            done ->
                runStep(
                    "reading bookings back",
                    getReadBackTimeout(),
                    () -> Futures.call(context.load()::readBack)))
        .thenRun(() -> context.recorder().recordEventAt(endNanos, Event.RunEnded::new))
        // The generators of other hosts may still read from this host's nodes.
        .thenCompose(done -> context.hosts().waitForHosts("end"));
  }

  private CompletableFuture<?> runStep(String description, Supplier<CompletableFuture<?>> step) {
    return runStep(description, getStepTimeout(scenario), step);
  }

  private CompletableFuture<?> runStep(
      String description, Duration timeout, Supplier<CompletableFuture<?>> step) {
    listener.onPhase(description);
    return Futures.limitTime(context.loop(), timeout, description, step.get());
  }

  private IntStream listNodesWithOldDisk() {
    return scenario.faults().stream()
        .filter(fault -> fault instanceof Fault.Restart restart && restart.disk() == Fault.Disk.OLD)
        .flatMap(fault -> fault.targets().stream())
        .filter(target -> target.tier() == Tier.STORE)
        .flatMap(target -> target.nodeIndexes().stream())
        .mapToInt(Integer::intValue)
        .distinct();
  }
}
