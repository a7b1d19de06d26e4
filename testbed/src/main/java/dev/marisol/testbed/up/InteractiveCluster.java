package dev.marisol.testbed.up;

import dev.marisol.checker.events.Event;
import dev.marisol.node.http.HttpServer;
import dev.marisol.node.process.ClassArchive;
import dev.marisol.node.process.PortLease;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ClusterFile;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.cluster.ProcessGroup;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.phase.RunDescriptions;
import dev.marisol.testbed.report.LivePage;
import dev.marisol.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A chain without load that serves until this process gets SIGINT or SIGTERM. */
public final class InteractiveCluster {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);

  private final Scenario scenario;
  private final ControlSet controls;
  private final Path path;
  private final PrintWriter out;
  private final LivePage page;
  private final @Nullable HostList hosts;

  /** Creates a cluster with its data in {@code path}, or with {@code hosts}, this host's share. */
  public InteractiveCluster(
      Scenario scenario,
      ControlSet controls,
      @Nullable HostList hosts,
      Path path,
      PrintWriter out) {
    this.hosts = hosts;
    this.scenario = scenario;
    this.controls = controls;
    this.path = path;
    this.out = out;
    page = new LivePage(RunDescriptions.describeRun(scenario, controls, false, 1, 1));
  }

  /** Serves, and ends the JVM with status 0 on a signal. Leaves otherwise only by an exception. */
  public void serve() throws IOException, InterruptedException {
    try (ClusterDirectory directory = ClusterDirectory.open(path)) {

      try (PortLease ports = new PortLease();
          ProcessGroup group = new ProcessGroup(path, this::handleEvent)) {
        Thread shutdownHook = new Thread(() -> stopOnSignal(group, directory), "stop-cluster");
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
          startCluster(directory, ports, group);
          group.runOnLoop(CompletableFuture::new);
        } finally {
          Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
      }
    }
  }

  private void startCluster(ClusterDirectory directory, PortLease ports, ProcessGroup group)
      throws IOException, InterruptedException {
    Topology topology = scenario.topology();
    ClusterLayout layout =
        hosts == null
            ? ClusterLayout.createLocal(topology, ports)
            : ClusterLayout.createDistributed(
                topology, hosts, hosts.deriveRunToken(controls, "up\0" + scenario.yaml()));
    directory.checkLayout(scenario, layout.listLocalNodes());
    OtherHosts otherHosts =
        hosts == null ? OtherHosts.NONE : new NetworkedHosts(hosts, topology, layout, group);
    ProcessCluster cluster = new ProcessCluster(group, scenario, controls, layout, path);
    FaultInjector injector =
        new FaultInjector(
            scenario.topology(),
            group.getLoop(),
            cluster,
            HostGroup.SINGLE_HOST,
            group.getRecorder().getLatestSamples(),
            group.getRecorder()::recordEvent);
    ConflictMonitor conflicts =
        new ConflictMonitor(
            scenario.topology(), group.getLoop(), group.getRecorder().getLatestSamples());
    ClusterConsole console =
        new ClusterConsole(scenario, controls, group, cluster, injector, otherHosts);
    group.getLoop().execute(() -> otherHosts.startReports(console));
    out.printf("Starting %d nodes with controls %s.%n", layout.listLocalNodes().size(), controls);
    if (hosts != null) {
      out.println("Waiting for the other hosts; each needs the same command, scenario and token.");
    }
    group.runOnLoop(
        () ->
            Futures.limitTime(
                group.getLoop(),
                STARTUP_TIMEOUT,
                "the start-up",
                startNodes(cluster, injector, conflicts)));
    List<String> gateways = layout.listGatewayUrls(scenario.topology());
    new GatewayClient(
            layout.listLocalNodes().stream()
                .filter(node -> node < gateways.size())
                .map(gateways::get)
                .toList())
        .waitUntilServing(scenario);
    group.runOnLoop(
        () ->
            Futures.runAll(
                cluster.listLocalNodes(),
                node -> Futures.call(done -> cluster.setWarmUp(node, false, done))));
    group.runOnLoop(() -> injector.limitTiers(scenario::getCpuLimit));

    ConsoleHandler handler = new ConsoleHandler(console, page, group.getRecorder());
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.acquirePort());
    group.runOnLoop(
        () -> {
          conflicts.printConflicts(out, List.of());
          otherHosts.acceptRequests();
          group.getRecorder().startRecording(group.getLoop().nanoTime());
          return new HttpServer(group.getLoop(), new NetworkFaults(group.getLoop()), handler)
              .listen(address);
        });
    String consoleUrl =
        ClusterFile.formatUrl(address.getAddress().getHostAddress(), address.getPort());
    directory.writeControlEndpoint(consoleUrl + handler.getControlPath());
    cluster.writeClusterFile();
    out.printf(
        "Serving; addresses are in %s. Ctrl-C stops.%n", path.resolve(ClusterFile.FILE_NAME));
    out.printf("  live page  %s/%n", consoleUrl);
    out.printf("  try        curl %s/v1/trains/0/days/0/availability%n", gateways.get(0));
  }

  private CompletableFuture<Void> startNodes(
      ProcessCluster cluster, FaultInjector injector, ConflictMonitor conflicts) {
    List<Integer> replicas =
        cluster.listLocalNodes().stream()
            .filter(node -> scenario.topology().getTier(node) == Tier.STORE)
            .toList();
    return cluster
        .startNodes(true)
        .thenCompose(ready -> conflicts.failIfBlocked(injector.waitForLeaders("election")))
        .thenCompose(
            elected ->
                Futures.runAll(
                    replicas, node -> Futures.call(done -> cluster.saveDisk(node, done))));
  }

  private void handleEvent(Event event) {
    page.addEvent(event);
    if (event instanceof Event.ProcessDied death) {
      out.printf("%s died: %s%n", death.name(), death.reason());
    }
  }

  /** Acknowledged bookings are already synced, so SIGKILL is a clean stop. */
  private void stopOnSignal(ProcessGroup group, ClusterDirectory directory) {
    group.killProcesses();
    try {
      directory.deleteAddresses();
    } catch (IOException exception) {
      out.println("cannot delete the addresses in " + path + ": " + exception);
    }
    // Halting gives status 0, but does not wait for the other shutdown hooks.
    ClassArchive.deleteArchives();
    out.println("Stopped.");
    Runtime.getRuntime().halt(0);
  }
}
