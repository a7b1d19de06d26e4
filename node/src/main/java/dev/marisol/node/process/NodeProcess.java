package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.node.assembly.LoopGroup;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.node.http.HttpServer;
import dev.marisol.node.http.Problem;
import dev.marisol.node.http.Request;
import dev.marisol.node.http.Response;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.services.availability.AvailabilityTable;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.store.StoreService;
import dev.marisol.services.store.ledger.RequiredMarks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node on real sockets and files. Events and metrics are rendered on a separate reporting loop,
 * so that neither a scrape nor a full pipe delays a request.
 */
final class NodeProcess implements NodeCommand.Handler {
  private static final long STORE_SAMPLE_NANOS = MILLISECONDS.toNanos(100);
  private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(500);

  /** The self warm-up lengthens the outage of a restarted node. */
  private static final long MAX_WARM_UP_NANOS = MILLISECONDS.toNanos(250);

  /**
   * Copying this many preloaded entries would stall the first collection of the measured period.
   * Smaller caches skip the collection, since hundreds of them at once delay the first requests.
   */
  private static final int MIN_COLLECTED_PRELOAD_SIZE = 10_000;

  /** A collapse in the warm-up leaves this much garbage, whose pages the next one then reuses. */
  private static final long MIN_COLLECTED_HEAP_BYTES = 128L << 20;

  private final NodeLaunch launch;
  private final Topology topology;
  private final Tier tier;
  private final Consumer<NodeEvent> events;
  private final NodeRuntime runtime;
  private final NettyEventLoop loop;
  private final NettyEventLoop reportingLoop =
      NettyEventLoop.start("reporting", PollSchedule.IMMEDIATE);
  private final LoopGroup loops;

  /** The services of {@link #loop}, which is the only one outside a gateway. */
  private final RunningNode node;

  private final @Nullable GatewayFrontEnd frontEnd;

  private NodeProcess(NodeLaunch launch, Consumer<NodeEvent> events) throws IOException {
    this.launch = launch;
    this.events = events;
    topology = launch.settings().topology();
    tier = topology.getTier(launch.nodeIndex());
    runtime = new NodeRuntime(launch);
    loop = runtime.listRequestLoops().get(0).loop();
    for (NodeCommand command : launch.initialCommands()) {
      if (command instanceof NodeCommand.SetConditions initial) {
        runtime.setConditions(initial.conditions());
      } else if (command instanceof NodeCommand.SetAddress move) {
        runtime.setAddress(move);
      }
    }
    loops =
        new LoopGroup(
            launch.settings(), launch.nodeIndex(), runtime.listEnvironments(), launch.token());
    List<NodeRuntime.NetworkLoop> requestLoops = runtime.listRequestLoops();
    List<RunningNode> nodes = new ArrayList<>();
    // The first loop starts last, since its RPC port needs the others.
    for (int index = requestLoops.size() - 1; index >= 0; index--) {
      int loopIndex = index;
      nodes.add(0, requestLoops.get(index).loop().callAndWait(() -> startLoop(loopIndex)));
    }
    node = nodes.get(0);
    frontEnd = tier == Tier.GATEWAY ? new GatewayFrontEnd(launch, requestLoops, nodes) : null;
  }

  /** Starts a node, and returns once it listens. {@code events} is called on one thread. */
  static NodeProcess start(NodeLaunch launch, Consumer<NodeEvent> events) throws IOException {
    Tier tier = launch.settings().topology().getTier(launch.nodeIndex());
    if (launch.selfWarmUp()) {
      SelfWarmUp.run(launch.settings(), tier, MAX_WARM_UP_NANOS);
    } else if (tier == Tier.GATEWAY || tier == Tier.BOOKING) {
      SelfWarmUp.runOverload(launch.settings(), tier, MAX_WARM_UP_NANOS);
    }
    NodeProcess process = new NodeProcess(launch, events);
    launch.initialCommands().forEach(command -> command.applyTo(process));
    process.listen();
    process.publishEvent(new NodeEvent.Ready());
    process.loop.execute(process::publishSamples);
    process.loop.execute(process::publishGenerations);
    return process;
  }

  /** Applies and confirms {@code command}. It blocks, so that confirmations are in order. */
  void submitCommand(NodeCommand command) {
    command.applyTo(this);
    publishEvent(new NodeEvent.Confirmed());
  }

  @Override
  public void setConditions(NodeCommand.SetConditions command) {
    runtime.setConditions(command.conditions());
    runOnEachLoop(running -> running.setConditions(command.conditions()));
  }

  @Override
  public void setWarmUp(NodeCommand.SetWarmUp command) {
    if (frontEnd != null) {
      frontEnd.setWarmUp(command.enabled());
    }
  }

  @Override
  public void setControls(NodeCommand.SetControls command) {
    runOnEachLoop(running -> running.setControls(command.settings()));
  }

  @Override
  public void setMembership(NodeCommand.SetMembership command) {
    runOnEachLoop(running -> running.setMembership(command.membership()));
    if (frontEnd != null) {
      frontEnd.setMembership(command.membership());
    }
  }

  @Override
  public void setAddress(NodeCommand.SetAddress command) {
    runtime.setAddress(command);
  }

  @Override
  public void expireQueue() {
    runOnEachLoop(RunningNode::expireQueue);
  }

  @Override
  public void flushCache() {
    runOnEachLoop(RunningNode::flushCache);
  }

  @Override
  public void preloadCache(NodeCommand.PreloadCache preload) {
    runOnEachLoop(running -> running.preloadCache(preload.state()));
    Runtime jvm = Runtime.getRuntime();
    if (preload.state().keys().size() + preload.state().countedKeys().size()
            >= MIN_COLLECTED_PRELOAD_SIZE
        || jvm.totalMemory() - jvm.freeMemory() >= MIN_COLLECTED_HEAP_BYTES) {
      System.gc();
    }
    // A share that was learned while the warm-up filled the host would last into the measurement.
    runOnEachLoop(RunningNode::restartPacing);
  }

  @Override
  public void restoreLifetimes(long leadNanos) {
    runOnEachLoop(running -> running.updateTable(table -> table.restoreLifetimes(leadNanos)));
  }

  @Override
  public void expireEntries() {
    runOnEachLoop(running -> running.updateTable(AvailabilityTable::expireRows));
  }

  /** Reads on the command thread, so that a large ledger blocks neither queries nor replication. */
  @Override
  public void verifyFiles() {
    if (loop.callAndWait(node::findStore)
        .map(StoreService::getDirectory)
        .filter(directory -> FileVerifier.hasIntactFiles(directory, launch.dataDirectory()))
        .isPresent()) {
      publishEvent(new NodeEvent.FilesVerified());
    }
  }

  @Override
  public void requireMarks(RequiredMarks marks) {
    loop.runAndWait(() -> node.findStore().orElseThrow().setRequiredMarks(marks));
  }

  /** A replica gets its mark in the same task, since it could lead by the next one. */
  private RunningNode startLoop(int loopIndex) {
    RunningNode started = loops.startLoop(loopIndex);
    if (loopIndex == 0) {
      started.listen(loops.addLoadReports(started));
    }
    for (NodeCommand command : launch.initialCommands()) {
      if (command instanceof NodeCommand.RequireMarks requirement) {
        ReplicaMarkFile file =
            new ReplicaMarkFile(
                Path.of(requirement.markPath()), topology.getShard(launch.nodeIndex()));
        StoreService store = started.findStore().orElseThrow();
        store.startMarkGuard(requirement.marks(), file::writeMark);
        // Only a chain with marks is ever reopened.
        FileVerifier.startScrubbing(store::findRecoveredDirectory, launch.dataDirectory());
      }
    }
    return started;
  }

  private void listen() {
    NodeAddress address = launch.addresses().get(launch.nodeIndex());
    new HttpServer(reportingLoop, new NetworkFaults(reportingLoop), this::serveMetrics)
        .listen(new InetSocketAddress(launch.bindHost(), address.metricsPort()))
        .join();
    runtime.waitUntilListening();
    if (frontEnd != null) {
      frontEnd.listen(new InetSocketAddress(launch.bindHost(), address.tierPort()));
    }
  }

  private void runOnEachLoop(Consumer<RunningNode> command) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    loop.runAndWait(() -> loops.runCommand(command, () -> completion.complete(true)));
    completion.join();
  }

  private void publishGenerations() {
    node.findStore()
        .ifPresent(
            store ->
                store.setGenerationListener(
                    committed ->
                        publishEvent(new NodeEvent.GenerationsCommitted(committed.values()))));
  }

  private void publishSamples() {
    takeSample(
        sample -> {
          publishEvent(sample);
          loop.schedule(getSampleIntervalNanos(), this::publishSamples);
        });
  }

  /** In a tier of hundreds of nodes, sampling every 500 ms takes a tenth of the tier's CPU. */
  private long getSampleIntervalNanos() {
    if (tier == Tier.STORE) {
      return STORE_SAMPLE_NANOS;
    }
    return tier == Tier.CACHE && topology.cacheNodes() >= JvmCommand.MIN_COMPACT_NODE_COUNT
        ? 2 * SAMPLE_NANOS
        : SAMPLE_NANOS;
  }

  private void takeSample(Consumer<NodeEvent.MetricsRead> onDone) {
    loops.takeSnapshot(
        values ->
            onDone.accept(
                new NodeEvent.MetricsRead(
                    System.nanoTime(), Arrays.stream(values).boxed().toList())));
  }

  private void publishEvent(NodeEvent event) {
    reportingLoop.execute(() -> events.accept(event));
  }

  /** A gateway's health check is here too, since no rider can fill this port's accept queue. */
  private void serveMetrics(Request request, long unusedStartNanos, Consumer<Response> responder) {
    GatewayFrontEnd checked = request.getPath().equals("/healthz") ? frontEnd : null;
    if (checked == null && !request.getPath().equals("/metrics")) {
      String paths = frontEnd == null ? "/metrics" : "/metrics and /healthz";
      responder.accept(Problem.NOT_FOUND.createResponse("this port serves only " + paths));
    } else if (!request.isRead()) {
      responder.accept(Problem.rejectMethod("GET, HEAD"));
    } else if (checked != null) {
      checked.checkHealth(response -> reportingLoop.execute(() -> responder.accept(response)));
    } else {
      loop.execute(() -> takeSample(sample -> sendMetrics(sample, responder)));
    }
  }

  private void sendMetrics(NodeEvent.MetricsRead sample, Consumer<Response> responder) {
    loops.readLatencies(
        latencies ->
            reportingLoop.execute(
                () ->
                    responder.accept(
                        PrometheusFormat.createResponse(
                            topology, launch.nodeIndex(), sample, latencies))));
  }
}
