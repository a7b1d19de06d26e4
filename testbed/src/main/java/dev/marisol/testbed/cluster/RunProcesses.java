package dev.marisol.testbed.cluster;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.ChainModel;
import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.EventLogWriter;
import dev.marisol.node.process.PortLease;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.phase.ChainModels;
import dev.marisol.testbed.phase.RunDescriptions;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * This host's processes of one run, with their ports and the run's event log. They can start before
 * the hosts have joined the run. Used by one thread, which is not the group's event loop.
 */
final class RunProcesses implements AutoCloseable {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);

  /** {@code startupTime} completes once every local node and generator is ready. */
  record Chain(
      ProcessCluster cluster,
      ProcessLoad load,
      RepairCoordinator repairs,
      CompletableFuture<Duration> startupTime) {}

  private final Scenario scenario;
  private final ControlSet controls;
  private final Path directory;
  private final @Nullable HostList hosts;
  private final PortLease ports = new PortLease();
  private final ClusterLayout layout;
  private final boolean hadEmptyDisks;
  private final ProcessGroup group;
  private volatile @Nullable EventLogWriter log;
  private @Nullable Chain chain;

  /** {@code hosts} is null if every process runs on this host, on loopback. */
  RunProcesses(Scenario scenario, ControlSet controls, Path directory, @Nullable HostList hosts)
      throws IOException {
    this.scenario = scenario;
    this.controls = controls;
    this.directory = directory;
    this.hosts = hosts;
    try {
      layout =
          hosts == null
              ? ClusterLayout.createLocal(scenario.topology(), ports)
              : ClusterLayout.createDistributed(
                  scenario.topology(), hosts, hosts.deriveRunToken(controls, scenario.yaml()));
      hadEmptyDisks = new NodeDisks(directory).isEmpty();
      // The recorder has no event before time zero, and the log is open by then.
      group =
          new ProcessGroup(directory, List.of(), event -> requireNonNull(log).writeEvent(event));
    } catch (IOException | RuntimeException failure) {
      ports.close();
      throw failure;
    }
  }

  Path getDirectory() {
    return directory;
  }

  ClusterLayout getLayout() {
    return layout;
  }

  ProcessGroup getGroup() {
    return group;
  }

  /** Returns whether no replica had any data before the processes started. */
  boolean hadEmptyDisks() {
    return hadEmptyDisks;
  }

  /** Opens the event log. {@code startNanos} is 0 unless this runner rejoins the run then. */
  EventLogWriter openLog(long runId, long startNanos) throws IOException {
    EventLogWriter opened =
        new EventLogWriter(
            directory,
            runId,
            layout.hostIndex(),
            startNanos,
            RunDescriptions.describeRun(
                scenario,
                controls,
                false,
                layout.hostCount(),
                ProcessLoad.countGenerators(scenario, controls, layout)));
    log = opened;
    return opened;
  }

  /**
   * Starts the chain's processes unless that has begun, and does not wait for them. A failure of
   * theirs ends the next {@link ProcessGroup#runOnLoop}.
   */
  Chain startChain(boolean isRejoining) throws IOException {
    if (chain == null) {
      RestoredRepairs restored = RestoredRepairs.restoreRepairs(directory, scenario, layout, hosts);
      ProcessCluster cluster = new ProcessCluster(group, scenario, controls, layout, directory);
      ProcessLoad load = new ProcessLoad(group, scenario, layout);
      RepairCoordinator repairs = restored.createCoordinator(group, cluster, ports);
      group.getLoop().execute(repairs::resumeLearners);
      long startNanos = System.nanoTime();
      CompletableFuture<Duration> startupTime =
          Futures.getCompleted()
              .thenComposeAsync(
                  done ->
                      Futures.limitTime(
                          group.getLoop(),
                          STARTUP_TIMEOUT,
                          describeStart(cluster),
                          // A rejoining generator's history could not be completed.
                          isRejoining ? cluster.rejoinNodes() : startProcesses(cluster, load)),
                  group.getLoop()::execute)
              .thenApply(started -> Duration.ofNanos(System.nanoTime() - startNanos));
      chain = new Chain(cluster, load, repairs, startupTime);
    }
    return chain;
  }

  static String describeStart(ProcessCluster cluster) {
    return "starting " + cluster.listLocalNodes().size() + " nodes";
  }

  private CompletableFuture<Void> startProcesses(ProcessCluster cluster, ProcessLoad load) {
    if (layout.hostIndex() == layout.firstGeneratorHost()) {
      cluster.samplePreload(this::describeChain);
    }
    return CompletableFuture.allOf(
        load.startGenerators(scenario, controls, directory), cluster.startNodes(false));
  }

  private void describeChain(CachePreload preload) {
    ChainModel model = ChainModels.describeProcesses(scenario, controls, preload);
    RunRecorder recorder = group.getRecorder();
    recorder.runAtStart(() -> recorder.recordEvent(time -> new Event.ChainDescribed(time, model)));
  }

  /** Closes the log after the group, whose loop writes to it. */
  @Override
  public void close() throws IOException, InterruptedException {
    try (ports;
        EventLogWriter unused = log;
        group) {
      if (chain != null) {
        chain.cluster().close();
      }
    }
  }
}
