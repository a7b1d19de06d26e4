package dev.marisol.testbed.cluster;

import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.node.process.JvmCommand;
import dev.marisol.node.process.NodeAddress;
import dev.marisol.node.process.NodeCommand;
import dev.marisol.node.process.NodeEvent;
import dev.marisol.node.process.NodeLaunch;
import dev.marisol.node.process.NodeProtocol;
import dev.marisol.runtime.LaunchGenerations;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.ClusterControl;
import dev.marisol.testbed.fault.DiskImage;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.hosts.HostList;
import dev.marisol.testbed.load.CachePreload;
import dev.marisol.testbed.run.JsonFiles;
import dev.marisol.testbed.scenario.MachineSizing;
import dev.marisol.testbed.scenario.Scenario;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of this host as real processes. Confined to the group's event loop. */
public final class ProcessCluster implements ClusterControl, Closeable {
  private record SentMarks(
      ChildProcess process, NodeCommand command, CompletableFuture<Void> confirmation) {}

  private final int coreCount = CoreSet.countUsableCores();
  private final ProcessGroup group;

  private final Topology topology;
  private final ClusterLayout layout;
  private final Path directory;
  private final NodeDisks disks;

  private final PreloadCommands preload;

  private final int localNodeCount;
  private final double requestRate;
  private final double bookingShare;
  private final boolean isRescued;
  private final StartLimiter restarts;
  private final RetryingWriter clusterFile;
  private final Map<Integer, ChildProcess> processesByNode = new ConcurrentSkipListMap<>();
  private final Map<Integer, CpuLimiter> limitersByNode = new HashMap<>();
  private final Map<Integer, SentMarks> sentMarksByNode = new HashMap<>();
  private final Map<Integer, String> failuresByNode = new TreeMap<>();

  /** The replicas that have verified their files, and have yet to confirm that command. */
  private final Set<Integer> verifiedNodes = new HashSet<>();

  private ChainSettings settings;
  private volatile BiConsumer<Integer, List<Integer>> generationListener =
      (shard, generations) -> {};
  private boolean hasLaunchedNodes;
  private volatile boolean hasClusterFile;
  private volatile @Nullable MarkRecorder markRecorder;
  private volatile @Nullable String pageUrl;
  private volatile KeyRouter router;

  /** Creates a cluster that keeps its data and {@code cluster.json} in {@code directory}. */
  public ProcessCluster(
      ProcessGroup group,
      Scenario scenario,
      ControlSet controls,
      ClusterLayout layout,
      Path directory) {
    this.group = group;
    this.layout = layout;
    this.directory = directory;
    settings = scenario.toChainSettings(controls);
    topology = scenario.topology();
    clusterFile = new RetryingWriter(group, () -> this::writeClusterFile, error -> {});
    disks = new NodeDisks(directory);
    router = KeyRouter.createInitial(topology);
    preload = new PreloadCommands(group, scenario, controls, layout);
    requestRate = scenario.workload().rateProfile().getMaxRate();
    bookingShare = scenario.workload().bookingShare();
    localNodeCount = listLocalNodes().size();
    isRescued = scenario.switchesControls(controls);
    // Restarts share the cores with the load, yet a tier of hundreds must be back within seconds.
    restarts =
        new StartLimiter(
            Math.max(
                1, Math.max(coreCount / MachineSizing.CORES_PER_RESTART, localNodeCount / 16)));
  }

  /**
   * Starts every node, store first, with two starts per core at a time. The gateways refuse riders
   * until {@link #setWarmUp} ends their warm-up.
   *
   * @param selfWarmUp whether nodes warm up by themselves, for lack of warm-up traffic
   */
  public CompletableFuture<Void> startNodes(boolean selfWarmUp) {
    if (!selfWarmUp) {
      var unused = preload.prepareLines(null);
    }
    return launchNodes(new StartLimiter(2 * coreCount), selfWarmUp, true);
  }

  /** Starts every node into a chain under load, store first, a few at a time as restarts are. */
  CompletableFuture<Void> rejoinNodes() {
    return launchNodes(restarts, true, false);
  }

  private CompletableFuture<Void> launchNodes(
      StartLimiter limiter, boolean selfWarmUp, boolean isChainWarmingUp) {
    List<Integer> nodes = new ArrayList<>(listLocalNodes());
    Collections.reverse(nodes);
    hasLaunchedNodes = true;
    return Futures.runAll(
        nodes,
        node ->
            Futures.call(
                onReady ->
                    submitLaunch(
                        limiter,
                        node,
                        onStarted ->
                            launchNode(
                                node,
                                selfWarmUp,
                                isChainWarmingUp,
                                NodeConditions.HEALTHY,
                                onStarted),
                        onReady)));
  }

  /** Holds each replica that starts from now on to the marks of {@code recorder}. Thread-safe. */
  public void setMarkRecorder(MarkRecorder recorder) {
    markRecorder = recorder;
  }

  /**
   * Sends each replica its present marks, if they have changed. One that has yet to confirm the
   * last ones gets the next when it does, so that a paused replica has no backlog of them.
   */
  public void sendMarks() {
    MarkRecorder recorder = markRecorder;
    if (recorder == null) {
      return;
    }
    processesByNode.forEach(
        (node, process) -> {
          if (topology.getTier(node) != Tier.STORE || !hasProcess(node)) {
            return;
          }
          SentMarks sent = sentMarksByNode.get(node);
          NodeCommand command =
              createMarkCommand(recorder, node, layout.generationsByNode().get(node));
          if (sent == null
              || !sent.process().equals(process)
              || (sent.confirmation().isDone() && !sent.command().equals(command))) {
            CompletableFuture<Void> confirmation =
                Futures.call(onConfirmed -> sendCommand(node, command, onConfirmed));
            sentMarksByNode.put(node, new SentMarks(process, command, confirmation));
            var unused = confirmation.thenRunAsync(this::sendMarks, group.getLoop()::execute);
          }
        });
  }

  public List<Integer> listLocalNodes() {
    return layout.listLocalNodes();
  }

  /** Returns this host's nodes and spares. */
  public List<Integer> listLocalSlots() {
    return layout.listSlots(layout.hostIndex());
  }

  /**
   * Tells every process the addresses of the reserved slots of the added hosts in {@code hosts}.
   */
  public void addHosts(HostList hosts) {
    for (int host = hosts.originalCount(); host < hosts.names().size(); host++) {
      for (int node : layout.listSlots(host)) {
        NodeAddress address = hosts.getAddress(topology, node, host);
        if (topology.isSpare(node) && !layout.addresses().set(node, address).equals(address)) {
          NodeCommand command = new NodeCommand.SetAddress(node, /* generation= */ 1, address);
          processesByNode.values().forEach(process -> sendToProcess(process, command));
        }
      }
    }
  }

  /** Returns the pid of each node's latest process, which may have exited. Thread-safe. */
  public Map<Integer, Long> getPids() {
    Map<Integer, Long> pids = new TreeMap<>();
    processesByNode.forEach((node, process) -> pids.put(node, process.getPid()));
    return pids;
  }

  /** Returns whether {@code node} has a process on this host, even a starting or paused one. */
  public boolean hasProcess(int node) {
    return limitersByNode.containsKey(node);
  }

  /** Returns a line for each node that has died or had a file error since it was last killed. */
  public Map<Integer, String> getFailures() {
    return new TreeMap<>(failuresByNode);
  }

  /** Sets the URL of the live page, for every later {@code cluster.json}. Thread-safe. */
  public void setPageUrl(String url) {
    pageUrl = url;
  }

  /** Writes {@code cluster.json}. Blocks, and is thread-safe. */
  public synchronized void writeClusterFile() throws IOException {
    Set<Integer> servingNodes = listServingNodes();
    ClusterFile contents =
        new ClusterFile(
            ClusterFile.FORMAT_VERSION,
            layout.listGatewayUrls(router),
            pageUrl,
            getPids().entrySet().stream()
                .filter(entry -> servingNodes.contains(entry.getKey()))
                .map(entry -> describeNode(entry.getKey(), entry.getValue()))
                .toList());
    group.getDirectory().requireAtPath();
    JsonFiles.replaceFile(directory.resolve(ClusterFile.FILE_NAME), contents);
    hasClusterFile = true;
  }

  @Override
  public void kill(int node, Runnable onExited) {
    failuresByNode.remove(node);
    applyIfLocal(node, onExited, process -> process.kill(onExited));
  }

  @Override
  public void replaceDisk(int node, DiskImage image, Runnable onReplaced) {
    ProcessGroup.BlockingTask replacement =
        () -> {
          group.getDirectory().requireAtPath();
          disks.restoreDisk(topology.getNodeName(node), image);
        };
    applyIfLocal(
        node,
        onReplaced,
        previous ->
            runFileTask(
                replacement,
                error -> reportDeath(node, "cannot replace its disk: " + error),
                onReplaced));
  }

  @Override
  public void start(int node, NodeConditions conditions, Runnable onReady) {
    Runnable publish = () -> publishClusterFile(node, onReady);
    if (!isLocal(node)) {
      onReady.run();
      return;
    }
    submitLaunch(
        restarts,
        node,
        onStarted -> {
          if (hasShardLostAllLogs(node)) {
            reportDeath(
                node,
                "cannot start: no replica of its shard has a raft.log, so its seats would be"
                    + " sold again. Put back %s, and restart it"
                        .formatted(disks.getDataDirectory(topology.getNodeName(node))));
            group.getLoop().execute(onStarted);
          } else {
            launchNode(node, true, false, conditions, onStarted);
          }
        },
        publish);
  }

  @Override
  public void pause(int node, Runnable onPaused) {
    applyToLimiter(node, limiter -> limiter.setPaused(true));
    applyIfLocal(node, onPaused, process -> process.sendSignal("STOP", onPaused));
  }

  @Override
  public void resume(int node, Runnable onResumed) {
    Runnable resumeLimiter =
        () -> {
          applyToLimiter(node, limiter -> limiter.setPaused(false));
          onResumed.run();
        };
    applyIfLocal(node, onResumed, process -> process.sendSignal("CONT", resumeLimiter));
  }

  @Override
  public void setConditions(int node, NodeConditions conditions, Runnable onApplied) {
    applyToLimiter(node, limiter -> limiter.setLimit(conditions.cpuLimit()));
    sendCommand(node, new NodeCommand.SetConditions(conditions), onApplied);
  }

  @Override
  public void setWarmUp(int node, boolean enabled, Runnable onApplied) {
    sendCommand(node, new NodeCommand.SetWarmUp(enabled), onApplied);
  }

  @Override
  public void setLaunchSettings(ChainSettings newSettings) {
    settings = newSettings;
  }

  @Override
  public void setMembership(ChainMembership membership) {
    Set<Integer> previousNodes = listServingNodes();
    router = new KeyRouter(topology, membership);
    Set<Integer> nodes = listServingNodes();
    Stream.concat(previousNodes.stream(), nodes.stream())
        .filter(node -> previousNodes.contains(node) != nodes.contains(node))
        .findFirst()
        .ifPresent(node -> publishClusterFile(node, () -> {}));
    NodeCommand command = new NodeCommand.SetMembership(membership);
    processesByNode.keySet().stream()
        .filter(node -> topology.getTier(node) != Tier.STORE)
        .forEach(node -> sendCommand(node, command, () -> {}));
  }

  @Override
  public boolean isLocal(int node) {
    return layout.isLocal(node);
  }

  @Override
  public void setControls(int node, ChainSettings newSettings, Runnable onApplied) {
    sendCommand(node, new NodeCommand.SetControls(newSettings), onApplied);
  }

  @Override
  public void expireQueue(int node, Runnable onExpired) {
    sendCommand(node, new NodeCommand.ExpireQueue(), onExpired);
  }

  @Override
  public void flushCache(int node, Runnable onFlushed) {
    sendCommand(node, new NodeCommand.FlushCache(), onFlushed);
  }

  @Override
  public void preloadCache(int node, Runnable onLoaded) {
    var unused =
        preload
            .takeLine(node)
            .thenAccept(
                line -> {
                  if (line == null) {
                    onLoaded.run();
                  } else {
                    applyIfLocal(node, onLoaded, process -> process.sendLine(line, onLoaded));
                  }
                });
  }

  @Override
  public void expireEntries(int node, Runnable onExpired) {
    sendCommand(node, new NodeCommand.ExpireEntries(), onExpired);
  }

  @Override
  public void restoreLifetimes(int node, long leadNanos, Runnable onRestored) {
    sendCommand(node, new NodeCommand.RestoreLifetimes(leadNanos), onRestored);
  }

  /**
   * Samples the steady state of the caches in the background, and passes it to {@code listener} on
   * a worker thread before any node is preloaded. Must precede {@link #startNodes}.
   */
  void samplePreload(Consumer<CachePreload> listener) {
    var unused = preload.prepareLines(listener);
  }

  @Override
  public void saveDisk(int node, Runnable onSaved) {
    applyIfLocal(
        node,
        onSaved,
        process -> group.runBlocking(() -> disks.saveDisk(topology.getNodeName(node)), onSaved));
  }

  @Override
  public boolean hasLostFiles(int node) {
    return processesByNode.containsKey(node) && disks.hasLostFiles(topology.getNodeName(node));
  }

  /** Completes with whether a replica has read its files and found all that it has synced. */
  public CompletableFuture<Boolean> verifyFiles(int node) {
    return Futures.call(onRead -> sendCommand(node, new NodeCommand.VerifyFiles(), onRead))
        .thenApply(read -> verifiedNodes.remove(node));
  }

  /** Frees the saved disks. */
  @Override
  public void close() throws IOException {
    disks.close();
  }

  /** Returns the replicas, and the other nodes that get traffic, on all hosts. Thread-safe. */
  private Set<Integer> listServingNodes() {
    KeyRouter current = router;
    return Stream.of(Tier.values())
        .flatMap(tier -> current.listServingNodes(tier).stream())
        .collect(Collectors.toSet());
  }

  /**
   * Rewrites {@code cluster.json} after a change of {@code node}, which a file error is put down
   * to.
   */
  private void publishClusterFile(int node, Runnable onDone) {
    // The first file tells other programs that the chain serves.
    if (!hasClusterFile) {
      onDone.run();
      return;
    }
    var unused =
        clusterFile
            .requestWrite()
            .thenAccept(
                failure -> {
                  failure.ifPresent(
                      error ->
                          addFailure(
                              node, "has an old pid in " + ClusterFile.FILE_NAME + ": " + error));
                  onDone.run();
                });
  }

  /**
   * Runs {@code task} on a worker. Its file error goes to {@code onError}, and ends no other node.
   */
  void runFileTask(ProcessGroup.BlockingTask task, Consumer<IOException> onError, Runnable onDone) {
    group.runBlocking(
        () -> {
          try {
            task.run();
          } catch (IOException error) {
            group.getLoop().execute(() -> onError.accept(error));
          }
        },
        onDone);
  }

  /** Returns whether {@code node} is a replica whose whole shard is on this host, without a log. */
  private boolean hasShardLostAllLogs(int node) {
    return topology.getTier(node) == Tier.STORE
        && IntStream.range(0, topology.replicas())
            .map(replica -> topology.getStoreIndex(topology.getShard(node), replica))
            .allMatch(
                other ->
                    processesByNode.containsKey(other)
                        && !disks.hasLog(topology.getNodeName(other)));
  }

  private void reportDeath(int node, String cause) {
    addFailure(node, "died: " + cause);
    group.reportDeath(topology.getNodeName(node), cause);
  }

  private void addFailure(int node, String description) {
    failuresByNode.merge(
        node,
        topology.getNodeName(node) + " " + description,
        (first, second) -> first + "; " + second);
  }

  /**
   * Starts {@code generation} of the replica {@code node} as a process that is not yet the node's.
   * See {@link #replaceProcess}.
   */
  ChildProcess launchLearner(
      int node,
      int generation,
      NodeAddress address,
      Path dataDirectory,
      Consumer<LatestSamples.Sample> onSample,
      Runnable onDeath)
      throws IOException {
    ChildProcess process = startProcess(node);
    List<NodeAddress> addresses = new ArrayList<>(layout.addresses());
    addresses.set(node, address);
    NodeLaunch launch =
        new NodeLaunch(
            settings,
            node,
            addresses,
            layout.bindHost(),
            layout.token(),
            dataDirectory.toString(),
            new LaunchGenerations(generation, listAdmittedGenerations(node)),
            true,
            listInitialCommands(node, generation, false, NodeConditions.HEALTHY));
    process.sendLine(NodeProtocol.LAUNCH.encode(launch), () -> {});
    readEvents(node, process, onSample, onDeath);
    return process;
  }

  /**
   * Follows a move of the replica {@code node} in the layout: sends every other process {@code
   * move}, and ends the node's process. Its next one is {@code learner}, or else a new one if the
   * node is local.
   *
   * @param cleanUp runs once the previous process has ended
   */
  void replaceProcess(
      int node,
      @Nullable ChildProcess learner,
      NodeCommand move,
      ProcessGroup.BlockingTask cleanUp) {
    ChildProcess previous = processesByNode.remove(node);
    forgetProcess(node);
    failuresByNode.remove(node);
    processesByNode.values().forEach(process -> sendToProcess(process, move));
    if (learner != null) {
      addProcess(node, learner);

      disks.recordLockFile(topology.getNodeName(node));
      sendToProcess(learner, new NodeCommand.SetControls(settings));
    }
    Runnable onExited =
        () -> {
          runFileTask(
              cleanUp,
              error -> addFailure(node, "has kept the directory of its last generation: " + error),
              () -> publishClusterFile(node, () -> {}));
          if (learner == null && hasLaunchedNodes) {
            start(node, NodeConditions.HEALTHY, () -> {});
          }
        };
    if (previous == null) {
      onExited.run();
    } else {
      previous.kill(onExited);
    }
  }

  void sendToProcess(ChildProcess process, NodeCommand command) {
    process.sendLine(NodeProtocol.COMMANDS.encode(command), () -> {});
  }

  /**
   * Sets what receives a shard and the generations that one of its replicas knows to be committed.
   */
  void setGenerationListener(BiConsumer<Integer, List<Integer>> listener) {
    generationListener = listener;
  }

  NodeDisks getDisks() {
    return disks;
  }

  /** Queues {@code launch} of {@code node}, and skips it if a repair moves the node meanwhile. */
  private void submitLaunch(
      StartLimiter limiter, int node, Consumer<Runnable> launch, Runnable onReady) {
    int generation = layout.generationsByNode().get(node);
    limiter.submitStart(
        onStarted -> {
          if (generation == layout.generationsByNode().get(node)) {
            launch.accept(onStarted);
          } else {
            group.getLoop().execute(onStarted);
          }
        },
        onReady);
  }

  private void launchNode(
      int node,
      boolean selfWarmUp,
      boolean isChainWarmingUp,
      NodeConditions conditions,
      Runnable onReady) {
    String name = topology.getNodeName(node);
    ChildProcess process;
    try {
      process = startProcess(node);
    } catch (IOException error) {
      reportDeath(node, "cannot start: " + error);
      group.getLoop().execute(onReady);
      return;
    }
    addProcess(node, process);
    NodeLaunch launch =
        new NodeLaunch(
            settings,
            node,
            layout.addresses(),
            layout.bindHost(),
            layout.token(),
            disks.getDataDirectory(name).toString(),
            new LaunchGenerations(
                layout.generationsByNode().get(node), listAdmittedGenerations(node)),
            selfWarmUp,
            listInitialCommands(
                node, layout.generationsByNode().get(node), isChainWarmingUp, conditions));
    process.sendLine(
        NodeProtocol.LAUNCH.encode(launch),
        () -> {
          applyToLimiter(node, limiter -> limiter.setLimit(conditions.cpuLimit()));
          if (topology.getTier(node) == Tier.STORE) {
            disks.recordLockFile(name);
          }
          onReady.run();
        });
    readEvents(node, process, sample -> {}, () -> {});
    // The running replicas must have the latest marks before this one completes a majority.
    sendMarks();
  }

  private ChildProcess startProcess(int node) throws IOException {
    try {
      return group.startProcess(
          topology.getNodeName(node),
          JvmCommand.buildNodeCommand(
              settings,
              topology.getTier(node),
              requestRate,
              bookingShare,
              localNodeCount,
              isRescued));
    } catch (UncheckedIOException error) {
      throw error.getCause();
    }
  }

  private void addProcess(int node, ChildProcess process) {
    processesByNode.put(node, process);
    limitersByNode.put(
        node, new CpuLimiter(process.getPid(), group.getLimiterTimer(), localNodeCount));
  }

  private void forgetProcess(int node) {
    applyToLimiter(node, limiter -> limiter.setLimit(Double.POSITIVE_INFINITY));
    limitersByNode.remove(node);
    group.getRecorder().getLatestSamples().removeSample(node);
  }

  private List<NodeCommand> listInitialCommands(
      int node, int generation, boolean isChainWarmingUp, NodeConditions conditions) {
    List<NodeCommand> commands = new ArrayList<>();
    commands.add(new NodeCommand.SetConditions(conditions));
    commands.add(new NodeCommand.SetMembership(router.getMembership()));
    commands.add(new NodeCommand.SetWarmUp(isChainWarmingUp));
    if (markRecorder != null && topology.getTier(node) == Tier.STORE) {
      // A replica that was just killed may have raised the mark.
      markRecorder.collectMarks();
      commands.add(createMarkCommand(markRecorder, node, generation));
    }
    return commands;
  }

  private NodeCommand createMarkCommand(MarkRecorder recorder, int node, int generation) {
    return new NodeCommand.RequireMarks(
        recorder.getRequiredMarks(topology.getShard(node)),
        recorder.getMarkPath(topology.getNodeName(node), generation).toString());
  }

  private List<Integer> listAdmittedGenerations(int node) {
    if (topology.getTier(node) != Tier.STORE) {
      return List.of();
    }
    int firstNode = topology.getStoreIndex(topology.getShard(node), 0);
    return layout.generationsByNode().subList(firstNode, firstNode + topology.replicas());
  }

  /**
   * The callbacks run only while {@code process} is not the node's: a learner, or a retired one.
   */
  private void readEvents(
      int node, ChildProcess process, Consumer<LatestSamples.Sample> onSample, Runnable onDeath) {
    BooleanSupplier isCurrent = () -> process.equals(processesByNode.get(node));
    process.readEvents(
        NodeProtocol::decodeEvent,
        event ->
            handleEvent(
                node,
                process,
                event,
                isCurrent.getAsBoolean() ? group.getRecorder()::recordSample : onSample),
        () -> {
          if (isCurrent.getAsBoolean()) {
            forgetProcess(node);
            process.findFailure().ifPresent(cause -> addFailure(node, "died: " + cause));
          } else if (process.findFailure().isPresent()) {
            onDeath.run();
          }
        });
  }

  private void handleEvent(
      int node, ChildProcess process, NodeEvent event, Consumer<LatestSamples.Sample> onSample) {
    if (event instanceof NodeEvent.MetricsRead sample) {
      long[] values = sample.values().stream().mapToLong(Long::longValue).toArray();
      onSample.accept(new LatestSamples.Sample(node, process.getPid(), sample.nanoTime(), values));
    } else if (event instanceof NodeEvent.GenerationsCommitted commit) {
      generationListener.accept(topology.getShard(node), commit.generations());
    } else if (event instanceof NodeEvent.FilesVerified) {
      verifiedNodes.add(node);
    } else {
      process.confirmLine();
    }
  }

  private void sendCommand(int node, NodeCommand command, Runnable onConfirmed) {
    applyIfLocal(
        node,
        onConfirmed,
        process -> process.sendLine(NodeProtocol.COMMANDS.encode(command), onConfirmed));
  }

  private void applyIfLocal(int node, Runnable onRemote, Consumer<ChildProcess> operation) {
    ChildProcess process = processesByNode.get(node);
    if (process == null) {
      onRemote.run();
    } else {
      operation.accept(process);
    }
  }

  private void applyToLimiter(int node, Consumer<CpuLimiter> operation) {
    Optional.ofNullable(limitersByNode.get(node)).ifPresent(operation);
  }

  private ClusterFile.Node describeNode(int node, long pid) {
    String name = topology.getNodeName(node);
    return new ClusterFile.Node(
        name,
        pid,
        ClusterFile.formatMetricsUrl(layout.addresses().get(node)),
        topology.getTier(node) == Tier.STORE ? disks.getDataDirectory(name).toString() : null);
  }
}
