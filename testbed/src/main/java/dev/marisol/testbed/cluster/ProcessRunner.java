package dev.marisol.testbed.cluster;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.checker.events.RunDescription;
import dev.marisol.node.process.PortLease;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.hosts.HostSession;
import dev.marisol.testbed.hosts.NetworkHostGroup;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.phase.ChainModels;
import dev.marisol.testbed.phase.ChainUnderTest;
import dev.marisol.testbed.phase.RunContext;
import dev.marisol.testbed.phase.RunDescriptions;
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
import org.jspecify.annotations.Nullable;

/** Runs a scenario on real processes: all of them, or this host's share of several hosts. */
public final class ProcessRunner implements ChainRunner {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);

  /** A host that is silent for this long, beyond the longest declared fault, is lost. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration LOG_SYNC_INTERVAL = Duration.ofSeconds(1);

  private final @Nullable HostSession session;
  private final CompletableFuture<?> previousCheck;
  private boolean hasRunService;
  private boolean mayHaveLeftFault;

  /** Creates a runner that puts every process on this host, on loopback. */
  public ProcessRunner() {
    session = null;
    previousCheck = Futures.getCompleted();
  }

  /**
   * Creates the runner of the run that {@code session} has joined. It starts its processes, and
   * then waits for {@code previousCheck}, which would take CPU from the warm-up.
   */
  public ProcessRunner(HostSession session, CompletableFuture<?> previousCheck) {
    this.session = session;
    this.previousCheck = previousCheck;
  }

  @Override
  public void run(
      Scenario scenario, ControlSet controls, Path runDirectory, ProgressListener listener)
      throws IOException, InterruptedException {
    try (PortLease ports = new PortLease()) {
      ClusterLayout layout =
          session == null
              ? ClusterLayout.createLocal(scenario.topology(), ports)
              : ClusterLayout.createDistributed(
                  scenario.topology(),
                  session.getHosts(),
                  session.getHosts().deriveRunToken(controls, scenario.yaml()));
      RunDescription description =
          RunDescriptions.describeRun(
              scenario,
              controls,
              false,
              layout.hostCount(),
              ProcessLoad.countGenerators(scenario, controls, layout));
      long startNanos =
          session == null
              ? 0
              : session.findOriginNanos().stream()
                  .map(origin -> Math.max(1, System.nanoTime() - origin))
                  .sum();
      try (EventLogWriter log =
              new EventLogWriter(
                  runDirectory,
                  session == null ? 0 : session.getRunId(),
                  layout.hostIndex(),
                  startNanos,
                  description);
          ProcessGroup group = new ProcessGroup(runDirectory, List.of(), log::writeEvent)) {
        Run run =
            new Run(
                scenario,
                controls,
                runDirectory,
                listener,
                layout,
                group,
                ports,
                previousCheck,
                new AtomicBoolean());
        try {
          if (session != null) {
            run.runWithHosts(session, log);
          } else if (scenario.service() != null) {
            runService(run, log);
          } else {
            run.runChain(HostGroup.SINGLE_HOST, null, repairs -> {});
          }
        } catch (IOException failure) {
          mayHaveLeftFault = run.hasStartedServiceFault().get();
          handleFailure(failure, run, startNanos > 0, log);
        }
      }
    }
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
      PortLease ports,
      CompletableFuture<?> previousCheck,
      AtomicBoolean hasStartedServiceFault) {

    void runWithHosts(HostSession session, EventLogWriter log)
        throws IOException, InterruptedException {
      Duration longestDeclaredFault =
          scenario.faults().stream()
              .filter(Fault.External.class::isInstance)
              .map(Fault::duration)
              .max(Comparator.naturalOrder())
              .orElse(Duration.ZERO);
      boolean emptyDisks = new NodeDisks(directory).isEmpty();
      group.runBlocking(() -> syncLog(log), () -> {});
      try (NetworkHostGroup hosts =
          new NetworkHostGroup(
              session,
              group.getLoop(),
              group.getRecorder(),
              scenario.service() == null ? layout.hostsByNode() : List.of())) {
        var unused =
            hosts
                .monitorHosts(SILENCE_TIMEOUT.plus(longestDeclaredFault), emptyDisks)
                .whenComplete((never, loss) -> group.fail(loss));
        if (scenario.service() != null) {
          runService(hosts, /* followsAnotherRun= */ session.getRunIndex() > 0);
          return;
        }
        group
            .getLoop()
            .execute(() -> hosts.copySamples(scenario.topology().getFirstIndex(Tier.STORE)));
        runChain(hosts, session.getHosts(), hosts::shareRepairs);
      }
    }

    /** Runs until it is interrupted. A power loss must leave a log that can be read. */
    private static void syncLog(EventLogWriter log) throws IOException, InterruptedException {
      while (true) {
        log.syncEvents();
        Thread.sleep(LOG_SYNC_INTERVAL.toMillis());
      }
    }

    void runChain(
        HostGroup hosts, @Nullable HostList hostList, Consumer<RepairCoordinator> repairSharer)
        throws IOException, InterruptedException {
      RestoredRepairs restored =
          RestoredRepairs.restoreRepairs(directory, scenario, layout, hostList);
      try (ProcessCluster cluster =
          new ProcessCluster(group, scenario, controls, layout, directory)) {
        RepairCoordinator repairs = restored.createCoordinator(group, cluster, ports);
        repairSharer.accept(repairs);
        group.getLoop().execute(repairs::resumeLearners);
        runCluster(cluster, hosts, repairs);
      }
    }

    private void describeChain(CachePreload preload, RunRecorder recorder) {
      ChainModel model = ChainModels.describeProcesses(scenario, controls, preload);
      recorder.runAtStart(
          () -> recorder.recordEvent(time -> new Event.ChainDescribed(time, model)));
    }

    private void runCluster(ProcessCluster cluster, HostGroup hosts, RepairCoordinator repairs)
        throws IOException, InterruptedException {
      ProcessLoad load = new ProcessLoad(group, scenario, layout);
      boolean isRejoining = hosts.findOriginNanos().isPresent();
      if (!isRejoining && layout.hostIndex() == layout.firstGeneratorHost()) {
        group
            .getLoop()
            .execute(
                () -> cluster.samplePreload(sample -> describeChain(sample, group.getRecorder())));
      }
      Duration startupTime = startProcesses(cluster, load, isRejoining);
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
          new ChainUnderTest(scenario, controls, context, cluster, repairs, warmUpSteps),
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
      group.runOnLoop(() -> previousCheck);
      RunSequence sequence = new RunSequence(scenario, controls, context, listener);
      group.runOnLoop(
          () ->
              context.hosts().waitForHosts("started").thenCompose(started -> sequence.run(system)));
    }

    /** A runner that rejoins starts no generator, since its history could not be completed. */
    private Duration startProcesses(ProcessCluster cluster, ProcessLoad load, boolean isRejoining)
        throws IOException, InterruptedException {
      String description = "starting " + cluster.listLocalNodes().size() + " nodes";
      listener.onPhase(description);
      long startNanos = System.nanoTime();
      group.runOnLoop(
          () ->
              Futures.limitTime(
                  group.getLoop(),
                  STARTUP_TIMEOUT,
                  description,
                  isRejoining
                      ? cluster.rejoinNodes()
                      : CompletableFuture.allOf(
                          load.startGenerators(scenario, controls, directory),
                          cluster.startNodes(false))));
      Duration startupTime = Duration.ofNanos(System.nanoTime() - startNanos);
      cluster.writeClusterFile();
      return startupTime;
    }
  }
}
