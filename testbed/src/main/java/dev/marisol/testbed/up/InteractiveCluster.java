package dev.marisol.testbed.up;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.node.http.ShadowTrains;
import dev.marisol.node.process.ClassArchive;
import dev.marisol.node.process.PortLease;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.LiveLoad;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.cluster.RestoredRepairs;
import dev.marisol.testbed.fault.Autoscaler;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.phase.RunDescriptions;
import dev.marisol.testbed.phase.RunRecorder;
import dev.marisol.testbed.repair.RepairCoordinator;
import dev.marisol.testbed.repair.ReplicaLocations;
import dev.marisol.testbed.report.ControlPanel;
import dev.marisol.testbed.report.LivePage;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A chain that serves until this process gets SIGINT or SIGTERM. */
public final class InteractiveCluster {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);

  /**
   * How long a host waits for leaders if another serves already. A fault may deny them for any
   * time. It is longer than a conflict needs to fail the start.
   */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(12);

  private static final Duration REMOTE_FAULT_INTERVAL = Duration.ofMillis(200);

  private final Scenario scenario;
  private final ControlSet controls;
  private final OptionalDouble initialLoad;
  private final Path path;
  private final PrintWriter out;
  private final LivePage page;

  /** Null on one machine. It gains the hosts that join. */
  private volatile @Nullable HostList hosts;

  /**
   * Creates a cluster with its data in {@code path}, or with {@code hosts}, this host's share.
   *
   * @param initialLoad the requests/s of the chain's load, of which this host sends its share
   */
  public InteractiveCluster(
      Scenario scenario,
      ControlSet controls,
      OptionalDouble initialLoad,
      @Nullable HostList hosts,
      Path path,
      PrintWriter out) {
    this.hosts = hosts;
    this.scenario = scenario;
    this.controls = controls;
    this.initialLoad = initialLoad;
    this.path = path;
    this.out = out;
    page = new LivePage(RunDescriptions.describeRun(scenario, controls, false, 1, 1));
  }

  /** Serves, and ends the JVM with status 0 on a signal. Leaves otherwise only by an exception. */
  public void serve() throws IOException, InterruptedException {
    HostList listedHosts = hosts;
    try (ClusterDirectory directory = ClusterDirectory.open(path)) {
      while (true) {
        try {
          hosts = listedHosts;
          serveDirectory(directory);
        } catch (IOException failure) {
          if (!(failure.getCause() instanceof SupersededDirectoryException superseded)) {
            throw failure;
          }
          out.println(superseded.getMessage());
          directory.deleteAddresses();
          superseded.rewriteFiles(path, scenario.topology(), requireNonNull(listedHosts));
        }
      }
    }
  }

  private void serveDirectory(ClusterDirectory directory) throws IOException, InterruptedException {
    try (PortLease ports = new PortLease()) {
      Topology topology = scenario.topology();
      MembershipFile saved = MembershipFile.readFile(path);
      int listedAddedCount = hosts == null ? 0 : hosts.listAddedEntries().size();
      hosts = hosts == null ? null : mergeSavedHosts(hosts, saved);
      ClusterLayout layout =
          hosts == null
              ? ClusterLayout.createLocal(topology, ports)
              : ClusterLayout.createDistributed(
                  topology, hosts, hosts.deriveRunToken(controls, "up\0" + scenario.yaml()));
      RestoredRepairs restored = RestoredRepairs.restoreRepairs(path, scenario, layout, hosts);
      ClusterData data = ClusterData.openForStart(path, scenario, layout.listLocalNodes(), out);
      try (ProcessGroup group =
              new ProcessGroup(path, ClusterDirectory.ADDRESS_FILES, this::handleEvent);
          ProcessCluster cluster = new ProcessCluster(group, scenario, controls, layout, path)) {
        MarkFile markFile = new MarkFile(data, group, out);
        cluster.setMarkRecorder(markFile);
        RepairCoordinator repairs = restored.createCoordinator(group, cluster, ports);
        LiveMembership membership =
            new LiveMembership(topology, hosts, listedAddedCount, saved, group, out);
        membership.addHostListener(
            newHosts -> {
              hosts = newHosts;
              cluster.addHosts(newHosts);
              restored.addHosts(newHosts, repairs);
            });
        Thread shutdownHook =
            new Thread(() -> stopOnSignal(group, directory, markFile), "stop-cluster");
        group.replaceShutdownHook(shutdownHook);
        try (ConsoleServer unused =
            startCluster(
                directory, data, markFile, layout, ports, group, cluster, repairs, membership)) {
          group.runOnLoop(CompletableFuture::new);
        } finally {
          removeShutdownHook(shutdownHook);
          group.killProcesses();
        }
      }
    }
  }

  private HostList mergeSavedHosts(HostList listed, MembershipFile saved) {
    try {
      return listed.mergeAddedEntries(saved.addedHosts());
    } catch (IllegalArgumentException contradiction) {
      throw new BadRequestException(
          path.resolve(MembershipFile.FILE_NAME) + ": " + contradiction.getMessage(),
          contradiction);
    }
  }

  private ConsoleServer startCluster(
      ClusterDirectory directory,
      ClusterData data,
      MarkFile markFile,
      ClusterLayout layout,
      PortLease ports,
      ProcessGroup group,
      ProcessCluster cluster,
      RepairCoordinator repairs,
      LiveMembership membership)
      throws IOException, InterruptedException {
    Topology topology = scenario.topology();
    boolean isEmptyChain =
        hosts == null
            && data.findLayout().isEmpty()
            && data.listNodesWithFiles(topology, layout.listLocalNodes()).isEmpty();
    OtherHosts otherHosts =
        hosts == null
            ? OtherHosts.NONE
            : new NetworkedHosts(
                membership,
                topology,
                layout,
                group,
                cluster,
                data,
                Objects.hash(controls.name(), scenario.yaml()),
                markFile,
                repairs);
    FaultInjector injector =
        new FaultInjector(
            scenario.toChainSettings(controls),
            group.getLoop(),
            cluster,
            new ReportingHosts(
                layout, group.getLoop(), group.getRecorder().getLatestSamples(), otherHosts),
            group.getRecorder().getLatestSamples(),
            group.getRecorder()::recordEvent);
    repairs.addListener(injector::replaceMachine);
    injector.getScaler().addRemovalListener(injector::discardMachine);
    ConflictMonitor conflicts =
        new ConflictMonitor(
            scenario.topology(),
            group.getLoop(),
            group.getRecorder().getLatestSamples(),
            markFile.getKnownMarks());
    LiveLoad load =
        new LiveLoad(group, scenario, controls, layout, injector.getScaler(), page::addRiderSample);
    membership.addHostListener(newHosts -> load.updateGateways());
    ClusterConsole console =
        new ClusterConsole(
            scenario,
            controls,
            layout,
            group,
            cluster,
            injector,
            conflicts,
            repairs,
            membership,
            otherHosts,
            load);
    group.getLoop().execute(() -> otherHosts.startReports(console));
    if (hosts != null) {
      out.println("Waiting for the other hosts; each needs the same command, scenario and token.");
    }
    new StartCheck(topology, layout, group, data, markFile.getKnownMarks(), otherHosts, out)
        .requireOwnData(STARTUP_TIMEOUT);
    data.prepareStart(topology, layout.listLocalNodes());
    markFile.startSaving(cluster::sendMarks);
    group.getLoop().execute(repairs::resumeLearners);
    out.printf("Starting %d nodes with controls %s.%n", layout.listLocalNodes().size(), controls);
    group.runOnLoop(
        () ->
            Futures.limitTime(
                group.getLoop(),
                STARTUP_TIMEOUT,
                "the start-up",
                startNodes(
                    cluster, injector, conflicts, group.getLoop(), otherHosts::isChainServing)));
    // The initial nodes may be on a lost host, and the gateways would then never serve.
    restoreSizes(group, console, List.of(Tier.BOOKING, Tier.CACHE));
    List<String> gateways = layout.listGatewayUrls(KeyRouter.createInitial(topology));
    new GatewayClient(
            layout.listLocalNodes().stream()
                .filter(node -> node < gateways.size())
                .map(gateways::get)
                .toList())
        .waitUntilServing(
            scenario, ShadowTrains.deriveFrom(layout.token()), otherHosts::isChainServing);
    group.getDirectory().requireAtPath();
    data.recordLayout(scenario, layout.listLocalNodes());
    if (initialLoad.isPresent() && isEmptyChain) {
      out.println("Warming up, and preloading the caches.");
      group.runOnLoop(
          () ->
              Futures.limitTime(
                  group.getLoop(), STARTUP_TIMEOUT, "the warm-up", load.warmUpEmptyChain(cluster)));
    } else if (initialLoad.isPresent()) {
      out.println("The caches start empty, since only a new chain on one machine is preloaded.");
    }
    group.runOnLoop(
        () ->
            Futures.runAll(
                cluster.listLocalNodes(),
                node -> Futures.call(done -> cluster.setWarmUp(node, false, done))));
    group.runOnLoop(() -> injector.limitTiers(scenario::getCpuLimit));

    restoreSizes(group, console, List.of(Tier.GATEWAY));
    GatewayProbes.startProbes(layout, topology, injector.getScaler(), page);
    group.runOnLoop(
        () -> {
          conflicts.printConflicts(out, List.of());
          otherHosts.acceptRequests();
          repairs.startPlanning();
          group.getRecorder().startRecording(group.getLoop().nanoTime());
          injector.recordPresences();
          showRemoteFaults(group, console);
          Autoscaler.createAll(
                  scenario,
                  group.getLoop(),
                  HostGroup.SINGLE_HOST,
                  group.getRecorder().getLatestSamples(),
                  injector.getScaler(),
                  console.getScaling())
              .forEach(autoscaler -> autoscaler.start(group.getLoop().nanoTime()));
          return console.getLoad().startLoad(HostMessage.Load.createInitial(initialLoad.orElse(0)));
        });
    ConsoleServer server = startServer(ports.acquirePort(), group, console);
    directory.writeControlEndpoint(server.getControlEndpoint());
    cluster.setPageUrl(server.getPageUrl());
    cluster.writeClusterFile();
    out.printf(
        "Serving; addresses are in %s. Ctrl-C stops.%n", path.resolve(ClusterFile.FILE_NAME));
    out.printf("  live page  %s%n", server.getPageUrl());
    out.printf("  operate    %s%n", server.getControlEndpoint().formatOwnerPageUrl());
    out.printf(
        "  try        curl %s/v1/trains/0/days/0/availability%n",
        layout
            .listGatewayUrls(new KeyRouter(topology, injector.getScaler().getMembership()))
            .get(0));
    return server;
  }

  private void showRemoteFaults(ProcessGroup group, ClusterConsole console) {
    page.setRemoteFaults(
        console.getFaults().listRemoteLabels(), group.getRecorder().getElapsedNanos());
    group
        .getLoop()
        .schedule(REMOTE_FAULT_INTERVAL.toNanos(), () -> showRemoteFaults(group, console));
  }

  private ConsoleServer startServer(int port, ProcessGroup group, ClusterConsole console)
      throws IOException {
    Executor loop = group.getLoop()::execute;
    Supplier<ControlPanel> panel =
        () -> CompletableFuture.supplyAsync(console::describePanel, loop).join();
    RunRecorder recorder = group.getRecorder();
    return new ConsoleServer(
        port,
        () -> page.renderHtml(recorder.getElapsedNanos(), panel.get()),
        () -> page.renderData(recorder.getElapsedNanos(), panel.get()),
        request ->
            CompletableFuture.completedFuture(request)
                .thenComposeAsync(console::handleRequest, loop));
  }

  /**
   * Waits for the gateways' resize, since clients read their addresses once. With several hosts the
   * other tiers are resized meanwhile.
   */
  private void restoreSizes(ProcessGroup group, ClusterConsole console, List<Tier> tiers)
      throws IOException, InterruptedException {
    group.runOnLoop(
        () -> {
          CompletableFuture<Void> resized = console.getScaling().startScaling(tiers);
          return hosts == null || tiers.contains(Tier.GATEWAY) ? resized : Futures.getCompleted();
        });
  }

  private CompletableFuture<Void> startNodes(
      ProcessCluster cluster,
      FaultInjector injector,
      ConflictMonitor conflicts,
      EventLoop loop,
      BooleanSupplier isChainServing) {
    List<Integer> replicas =
        cluster.listLocalNodes().stream()
            .filter(node -> scenario.topology().getTier(node) == Tier.STORE)
            .toList();
    return cluster
        .startNodes(true)
        .thenCompose(
            ready -> conflicts.failIfBlocked(waitForLeaders(injector, loop, isChainServing)))
        .thenCompose(
            elected ->
                Futures.runAll(
                    replicas, node -> Futures.call(done -> cluster.saveDisk(node, done))));
  }

  private static CompletableFuture<?> waitForLeaders(
      FaultInjector injector, EventLoop loop, BooleanSupplier isChainServing) {
    CompletableFuture<?> elections = injector.waitForLeaders("election");
    return CompletableFuture.anyOf(
        elections,
        Futures.sleep(loop, JOIN_TIMEOUT.toNanos())
            .thenCompose(
                due ->
                    Futures.waitUntil(
                        loop, () -> elections.isDone() || isChainServing.getAsBoolean())));
  }

  private void handleEvent(Event event) {
    page.addEvent(event);
    if (event instanceof Event.ProcessDied death) {
      out.printf("%s died: %s%n", death.name(), death.reason());
    } else if (event instanceof Event.ReplicaMoved move) {
      out.printf(
          "%s has been rebuilt%s.%n",
          scenario.topology().getNodeName(move.node()),
          hosts == null
              ? ""
              : " on " + hosts.describeHost(ReplicaLocations.getHost(move.generation())));
    }
  }

  private static void removeShutdownHook(Thread hook) throws InterruptedException {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException shuttingDown) {
      // The hook has ended the nodes, which is no failure, and it halts the JVM.
      hook.join();
    }
  }

  /** Acknowledged bookings are already synced, so SIGKILL is a clean stop. */
  private void stopOnSignal(ProcessGroup group, ClusterDirectory directory, MarkFile markFile) {
    try {
      group.killProcesses();
      markFile.saveMarks();
      directory.deleteAddresses();
    } catch (IOException exception) {
      out.println("cannot clean up " + path + ": " + exception);
    }
    // Halting gives status 0, but does not wait for the other shutdown hooks.
    ClassArchive.deleteArchives();
    out.println("Stopped.");
    Runtime.getRuntime().halt(0);
  }
}
