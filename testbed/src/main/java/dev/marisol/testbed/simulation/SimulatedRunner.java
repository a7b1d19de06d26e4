package dev.marisol.testbed.simulation;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.RiderHistoryWriter;
import dev.marisol.peers.PeerPresets;
import dev.marisol.runtime.simulated.SimulatedWorld;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.phase.ChainModels;
import dev.marisol.testbed.phase.ChainUnderTest;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.phase.RunDescriptions;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.phase.RunSequence;
import dev.marisol.testbed.phase.WarmUpStep;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.repair.RepairReport;
import dev.marisol.testbed.repair.RepairSettings;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.commons.lang3.exception.ExceptionUtils;

/**
 * Runs a scenario on a virtual clock, on the calling thread. The same scenario and controls give
 * the same files, byte for byte. Several threads may each run a scenario at once. Commands that
 * give a verdict use it through {@link CpuMarginRunner}.
 */
public final class SimulatedRunner implements ChainRunner {
  /** Virtual time between checks for the end of the run, a stop request or an interrupt. */
  private static final long STEP_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(2);
  private static final double WARM_UP_STORE_UTILIZATION = 0.5;

  private final SimulationHooks hooks;

  public SimulatedRunner() {
    this(SimulationHooks.NONE);
  }

  public SimulatedRunner(SimulationHooks hooks) {
    this.hooks = hooks;
  }

  /** Adds events to the log of a run that has reached its end. */
  @FunctionalInterface
  interface FinalEvents {
    List<Event> createEvents(CpuPeak cpuPeak) throws IOException, InterruptedException;
  }

  @Override
  public void run(
      Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
      throws IOException, InterruptedException {
    run(scenario, controls, runDirectory, listener, cpuPeak -> List.of());
  }

  void run(
      Scenario scenario,
      ControlSet controls,
      Path runDirectory,
      ProgressListener listener,
      FinalEvents finalEvents)
      throws IOException, InterruptedException {
    Fault.External.checkHosts(scenario.faults(), 0);
    PeerPresets.validateSimulation(controls, scenario.controlParameters());
    RunDescription description = RunDescriptions.describeRun(scenario, controls, true, 1, 1);
    try (EventLogWriter events = new EventLogWriter(runDirectory, 0, description);
        RiderHistoryWriter history = new RiderHistoryWriter(runDirectory, 0)) {
      CpuPeak cpuPeak = simulateChain(scenario, controls, events, history, listener);
      if (!listener.isStopRequested()) {
        finalEvents.createEvents(cpuPeak).forEach(events::writeEvent);
      }
    }
  }

  private CpuPeak simulateChain(
      Scenario scenario,
      ControlSet controls,
      EventLogWriter events,
      RiderHistoryWriter history,
      ProgressListener listener)
      throws IOException, InterruptedException {
    SimulatedWorld world =
        new SimulatedWorld(scenario.seed(), scenario.topology().countSlots() + 1);
    RunRecorder recorder = new RunRecorder(world.getLoop(), events::writeEvent);
    CachePreload preload = new CachePreload(scenario, controls);
    events.writeEvent(
        new Event.ChainDescribed(
            0,
            ChainModels.describeSimulation(
                scenario,
                controls,
                preload,
                SimulatedCluster.RESTART_NANOS,
                new LeastCpuCosts(scenario, controls, hooks.getCpuCosts())::describeTier)));
    SimulatedCluster cluster =
        new SimulatedCluster(world, scenario, controls, preload, hooks, recorder);
    cluster.startAllNodes();
    RepairCoordinator repairs =
        new RepairCoordinator(
            RepairSettings.createLocal(scenario.topology(), scenario.store().repairDelay()),
            RepairReport.NONE,
            world.getLoop(),
            cluster,
            recorder.getLatestSamples());
    SimulatedLoad load = new SimulatedLoad(world, cluster, scenario, controls, history, hooks);
    RunContext context = new RunContext(world.getLoop(), load, HostGroup.SINGLE_HOST, recorder);
    RunSequence sequence = new RunSequence(scenario, controls, context, listener);
    runToCompletion(
        world,
        sequence.run(
            new ChainUnderTest(
                scenario, controls, context, cluster, repairs, List.of(planWarmUp(scenario)))),
        listener);
    return cluster.getCpuPeak();
  }

  /**
   * There is no JIT to warm: this opens connections and lets the controls measure service times.
   */
  private static WarmUpStep planWarmUp(Scenario scenario) {
    double affordableRate = WARM_UP_STORE_UTILIZATION * scenario.store().capacity();
    double rateFactor =
        Math.min(1, affordableRate / scenario.workload().rateProfile().getMaxRate());
    return new WarmUpStep(rateFactor, 1, WARM_UP_DURATION);
  }

  private static void runToCompletion(
      SimulatedWorld world, CompletableFuture<Void> completion, ProgressListener listener)
      throws IOException, InterruptedException {
    while (!completion.isDone()) {
      if (listener.isStopRequested()) {
        return;
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      try {
        world.runFor(STEP_NANOS);
      } catch (IllegalStateException crash) {
        rethrowWriteFailure(crash);
        throw new SimulationException(world.getSeed(), crash);
      }
    }
    try {
      completion.get();
    } catch (ExecutionException e) {
      rethrowWriteFailure(e);
      throw new SimulationException(world.getSeed(), e);
    }
  }

  /** Simulated nodes use no real file, so an I/O error is one of the run's record. */
  private static void rethrowWriteFailure(Exception failure) throws IOException {
    UncheckedIOException cause =
        ExceptionUtils.throwableOfType(failure, UncheckedIOException.class);
    if (cause != null) {
      throw new IOException(
          cause.getMessage() + ": " + ExceptionUtils.getRootCause(cause).getMessage(), cause);
    }
  }
}
