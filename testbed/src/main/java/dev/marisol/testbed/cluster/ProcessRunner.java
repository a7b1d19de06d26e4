package dev.marisol.testbed.cluster;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.hosts.HostSession;
import dev.marisol.testbed.hosts.NetworkHostGroup;
import dev.marisol.testbed.phase.ChainUnderTest;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.phase.RunEndedException;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.phase.RunSequence;
import dev.marisol.testbed.phase.RunWatchdog;
import dev.marisol.testbed.phase.SystemUnderTest;
import dev.marisol.testbed.phase.WarmUpStep;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.run.ChainRunner;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.run.ProgressListener;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Scenario;
import dev.marisol.testbed.service.RunProxy;
import dev.marisol.testbed.service.ServiceUnderTest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Runs a scenario on real processes: all of them, or this host's share of several hosts. */
public final class ProcessRunner implements ChainRunner {
  /** A host that is silent for this long, beyond the longest declared fault, is lost. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LOG_SYNC_INTERVAL = Duration.ofSeconds(1);

  private final @Nullable HostSession session;
  private boolean hasRunService;
  private boolean mayHaveLeftFault;
  private @Nullable RunProcesses nextRunProcesses;

  /** Creates a runner that puts every process on this host, on loopback. */
  public ProcessRunner() {
    session = null;
  }

  /** Creates the runner of the runs that {@code session} joins. */
  public ProcessRunner(HostSession session) {
    this.session = session;
  }

  @Override
  public void run(
      Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
      throws IOException, InterruptedException {
    try (RunProcesses processes =
        nextRunProcesses != null
            ? nextRunProcesses
            : createProcesses(scenario, controls, runDirectory)) {
      nextRunProcesses = null;
      long startNanos =
          session == null
              ? 0
              : session.findOriginNanos().stream()
                  .map(origin -> Math.max(1, System.nanoTime() - origin))
                  .sum();
      EventLogWriter log = processes.openLog(session == null ? 0 : session.getRunId(), startNanos);
      Run run =
          new Run(
              scenario,
              controls,
              runDirectory,
              listener,
              processes.getLayout(),
              processes.getGroup(),
              processes,
              new AtomicBoolean());
      try {
        if (session != null) {
          run.runWithHosts(session, log);
        } else if (scenario.service() != null) {
          runService(run, log);
        } else {
          run.runChain(HostGroup.SINGLE_HOST, repairs -> {});
        }
      } catch (IOException failure) {
        mayHaveLeftFault = run.hasStartedServiceFault().get();
        handleFailure(failure, run, startNanos > 0, log);
      }
    }
  }

  /**
   * Starts the processes of a chain's run, and returns at once. The next call must be {@link #run}
   * with the same arguments, or {@link #cancelPreparedRun}. No host may still have a process of the
   * previous run, since both use the same ports.
   */
  public void prepareRun(Scenario scenario, ControlSet controls, Path runDirectory) {
    try {
      nextRunProcesses = createProcesses(scenario, controls, runDirectory);
      var unused = nextRunProcesses.startChain(/* isRejoining= */ false);
    } catch (IOException failure) {
      // The previous run must still get its verdict. The run repeats this step, and reports it.
    }
  }

  /** Ends the processes of a prepared run that was not made, and deletes its directory. */
  public void cancelPreparedRun() throws IOException, InterruptedException {
    RunProcesses processes = nextRunProcesses;
    nextRunProcesses = null;
    if (processes != null) {
      processes.close();
      PathUtils.deleteDirectory(processes.getDirectory());
    }
  }

  private RunProcesses createProcesses(Scenario scenario, ControlSet controls, Path runDirectory)
      throws IOException {
    return new RunProcesses(
        scenario, controls, runDirectory, session == null ? null : session.getHosts());
  }

  /** Returns whether a run of a user's service has failed after the start of a fault. */
  public boolean mayHaveLeftFault() {
    return mayHaveLeftFault;
  }

  /**
   * Records {@code failure} if it leaves a run that can be checked, and otherwise throws it. Other
   * hosts go on without a host that has only nodes, once the run has begun.
   */
  private void handleFailure(IOException failure, Run run, boolean hasRejoined, EventLogWriter log)
      throws IOException, InterruptedException {
    RunRecorder recorder = run.group().getRecorder();
    String reason = String.valueOf(failure.getMessage());
    boolean endsRun = failure.getCause() instanceof RunEndedException;
    if (session != null
        && !hasRejoined
        && (endsRun || run.layout().runsGenerators() || !recorder.isRecording())) {
      reason =
          endsRun
              ? reason
              : session.getHosts().describeHost(run.layout().hostIndex()) + " failed: " + reason;
      session.failRun(reason);
      session.waitUntilSent();
      endsRun = true;
    }
    if (!endsRun || !recorder.isRecording()) {
      throw failure;
    }
    run.listener().onPhase("stopping: " + reason);
    log.writeEvent(new Event.RunFailed(recorder.getElapsedNanos(), reason));
  }

  private void runService(Run run, EventLogWriter log) throws IOException, InterruptedException {
    try {
      run.runService(HostGroup.SINGLE_HOST, hasRunService);
    } catch (IOException failure) {
      log.writeEvent(new Event.RunFailed(0, String.valueOf(failure.getMessage())));
      throw failure;
    } finally {
      hasRunService = true;
    }
  }

  private record Run(
      Scenario scenario,
      ControlSet controls,
      Path directory,
      ProgressListener listener,
      ClusterLayout layout,
      ProcessGroup group,
      RunProcesses processes,
      AtomicBoolean hasStartedServiceFault) {

    void runWithHosts(HostSession session, EventLogWriter log)
        throws IOException, InterruptedException {
      Duration longestDeclaredFault =
          scenario.faults().stream()
              .filter(Fault.External.class::isInstance)
              .map(Fault::duration)
              .max(Comparator.naturalOrder())
              .orElse(Duration.ZERO);
      group.runBlocking(() -> syncLog(log), () -> {});
      try (NetworkHostGroup hosts =
          new NetworkHostGroup(
              session,
              group.getLoop(),
              group.getRecorder(),
              scenario.service() == null ? layout.hostsByNode() : List.of())) {
        var unused =
            hosts
                .monitorHosts(SILENCE_TIMEOUT.plus(longestDeclaredFault), processes.hadEmptyDisks())
                .whenComplete((never, loss) -> group.fail(loss));
        if (scenario.service() != null) {
          runService(hosts, /* followsAnotherRun= */ session.getRunIndex() > 0);
          return;
        }
        group
            .getLoop()
            .execute(() -> hosts.copySamples(scenario.topology().getFirstIndex(Tier.STORE)));
        runChain(hosts, hosts::shareRepairs);
      }
    }

    /** Runs until it is interrupted. A power loss must leave a log that can be read. */
    private static void syncLog(EventLogWriter log) throws IOException, InterruptedException {
      while (true) {
        log.syncEvents();
        Thread.sleep(LOG_SYNC_INTERVAL.toMillis());
      }
    }

    void runChain(HostGroup hosts, Consumer<RepairCoordinator> repairSharer)
        throws IOException, InterruptedException {
      RunProcesses.Chain chain = processes.startChain(hosts.findOriginNanos().isPresent());
      ProcessCluster cluster = chain.cluster();
      ProcessLoad load = chain.load();
      repairSharer.accept(chain.repairs());
      listener.onPhase(RunProcesses.describeStart(cluster));
      Duration startupTime = group.runOnLoop(chain::startupTime);
      cluster.writeClusterFile();
      RunContext context = new RunContext(group.getLoop(), load, hosts, group.getRecorder());
      if (layout.runsGenerators()) {
        RunWatchdog watchdog = new RunWatchdog(scenario, context, group::fail);
        context.recorder().runAtStart(watchdog::watchPreTriggerPeriod);
        var unused = load.getEndNanos().thenAccept(watchdog::limitFinalSteps);
      }
      List<WarmUpStep> warmUpSteps =
          WarmUpPlan.createForHost(scenario, group, load).listSteps(controls);
      runSequence(
          context,
          new ChainUnderTest(scenario, controls, context, cluster, chain.repairs(), warmUpSteps),
          cluster::getPids);
      JsonFiles.replaceFile(
          directory.resolve("footprint-" + layout.hostIndex() + ".json"),
          Footprint.measureFootprint(cluster.getPids().values(), startupTime));
    }

    void runService(HostGroup hosts, boolean followsAnotherRun)
        throws IOException, InterruptedException {
      if (hosts.findOriginNanos().isPresent()) {
        throw new IOException(
            "a host cannot rejoin a run of a service, since its commands must not run twice");
      }
      ProcessLoad load = new ProcessLoad(group, scenario, layout);
      RunContext context = new RunContext(group.getLoop(), load, hosts, group.getRecorder());
      try (RunProxy proxy = new RunProxy(scenario, controls);
          ServiceUnderTest service =
              new ServiceUnderTest(
                  scenario,
                  context,
                  group,
                  proxy,
                  new ServiceUnderTest.Generators(
                      () -> startServiceLoad(proxy, load), load::sumFailureCounts),
                  directory,
                  followsAnotherRun)) {
        try {
          runSequence(context, service, Map::of);
        } finally {
          hasStartedServiceFault.set(service.hasStartedFault());
        }
      }
    }

    /** The proxy starts after the service's reset and probe. */
    private CompletableFuture<Void> startServiceLoad(RunProxy proxy, ProcessLoad load) {
      return Futures.call(onDone -> group.runBlocking(() -> proxy.start(listener), onDone))
          .thenCompose(
              started -> load.startGenerators(proxy.getLoadScenario(), controls, directory));
    }

    private void runSequence(
        RunContext context, SystemUnderTest system, Supplier<Map<Integer, Long>> pidsByNode)
        throws IOException, InterruptedException {
      if (ProcFiles.isAvailable()) {
        ResourceSampler sampler = new ResourceSampler(group, pidsByNode);
        context.recorder().runAtStart(() -> group.runBlocking(sampler::runSampling, () -> {}));
      }
      RunSequence sequence = new RunSequence(scenario, controls, context, listener);
      group.runOnLoop(
          () ->
              context.hosts().waitForHosts("started").thenCompose(started -> sequence.run(system)));
    }
  }
}
