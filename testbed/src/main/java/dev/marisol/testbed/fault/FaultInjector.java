package dev.marisol.testbed.fault;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.node.assembly.NodeConditions;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.PacketConditions;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.NodeFaultState.Impairment;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Target;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Applies faults to a cluster and removes them, on real processes and in the simulation. Faults may
 * overlap. Confined to the runner's event loop.
 */
public final class FaultInjector {
  private final Topology topology;
  private final EventLoop loop;
  private final HostGroup hosts;
  private final ClusterControl cluster;
  private final Consumer<LongFunction<Event>> eventSink;
  private final List<NodeFaultState> nodes;
  private final LatestSamples samples;
  private final TargetResolver resolver;
  private final ClusterScaler scaler;
  private final ScaledProcesses processes;
  private final Map<Integer, String> activeLabelsByIndex = new TreeMap<>();
  private final Set<Integer> killedNodes = new TreeSet<>();
  private int nextImpairmentId;

  /**
   * A fault that has started on {@code targetNodes}.
   *
   * @param applied completes when every affected node has confirmed it
   * @param removed completes when every affected node has confirmed its removal
   */
  public record ActiveFault(
      Set<Integer> targetNodes, CompletableFuture<Void> applied, CompletableFuture<Void> removed) {}

  /** How a fault starts and ends on each node that it affects. */
  private record Effect(
      Set<Integer> nodes,
      Function<Integer, CompletableFuture<?>> apply,
      Function<NodeFaultState, CompletableFuture<?>> remove) {}

  /** Creates an injector that passes each event to {@code eventSink} as a function of the time. */
  public FaultInjector(
      ChainSettings settings,
      EventLoop loop,
      ClusterControl cluster,
      HostGroup hosts,
      LatestSamples samples,
      Consumer<LongFunction<Event>> eventSink) {
    this.topology = settings.topology();
    this.loop = loop;
    this.hosts = hosts;
    this.cluster = cluster;
    this.eventSink = eventSink;
    this.samples = samples;
    List<NodeFaultState> states =
        IntStream.range(0, topology.countSlots())
            .mapToObj(node -> new NodeFaultState(node, topology.isSpare(node), loop, cluster))
            .toList();
    nodes = states;
    resolver = new TargetResolver(loop, hosts, samples, node -> states.get(node).isRunning());
    processes = new ScaledProcesses();
    scaler = new ClusterScaler(settings, loop, hosts, processes);
    scaler.addListener(cluster::setMembership);
  }

  public ClusterScaler getScaler() {
    return scaler;
  }

  /** Records which nodes are present, for a recording that began after a resize. */
  public void recordPresences() {
    IntStream.range(0, nodes.size()).forEach(processes::recordPresence);
  }

  /**
   * Starts {@code fault} as soon as its roles have holders, whatever its {@code at}.
   *
   * @param faultIndex unique among the faults of this injector, and the same on every host
   */
  public CompletableFuture<ActiveFault> injectFault(int faultIndex, Fault fault) {
    return injectFault(faultIndex, fault, fault.duration());
  }

  /** Injects {@code fault} for {@code duration} in place of its own. */
  public CompletableFuture<ActiveFault> injectFault(
      int faultIndex, Fault fault, Duration duration) {
    return resolveFault(
        faultIndex,
        fault,
        (targetNodes, fromNodes) ->
            startFault(faultIndex, fault, duration, targetNodes, fromNodes));
  }

  /**
   * Agrees with the other hosts on the holders of the roles of {@code fault}, and applies nothing.
   */
  public CompletableFuture<?> skipFault(int faultIndex, Fault fault) {
    return resolveFault(faultIndex, fault, (targetNodes, fromNodes) -> targetNodes)
        .thenCompose(
            targetNodes ->
                Futures.runAll(
                    fault.type() == FaultType.DRAIN ? targetNodes : Set.<Integer>of(),
                    node -> hosts.waitForHosts(getDrainKey(faultIndex, node))));
  }

  /** Records {@code fault} on {@code hostNodes}, the nodes of its hosts, and applies nothing. */
  public ActiveFault declareFault(int faultIndex, Fault.External fault, Set<Integer> hostNodes) {
    return startFault(faultIndex, fault, fault.duration(), hostNodes, Set.of());
  }

  /** Holds each process to the cores of its tier from now on, across faults and restarts. */
  public CompletableFuture<Void> limitTiers(ToDoubleFunction<Tier> coresByTier) {
    IntToDoubleFunction cores = node -> coresByTier.applyAsDouble(topology.getTier(node));
    Effect effect =
        impairNodes(
            IntStream.range(0, nodes.size())
                .filter(node -> Double.isFinite(cores.applyAsDouble(node)))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new)),
            Duration.ZERO,
            node -> NodeConditions.ofCpuLimit(cores.applyAsDouble(node)));
    return Futures.runAll(effect.nodes(), effect.apply());
  }

  /** Completes when every shard has a leader; {@code key} names this wait on every host. */
  public CompletableFuture<?> waitForLeaders(String key) {
    return resolver.resolveTargets(
        key,
        IntStream.range(0, topology.storeShards())
            .mapToObj(shard -> Target.parse("store-" + shard + "-leader", topology))
            .toList());
  }

  /** Completes with the nodes of {@code targets}, once each role has a holder. */
  public CompletableFuture<? extends Set<Integer>> resolveTargets(
      String key, List<Target> targets) {
    return resolver.resolveTargets(key, targets);
  }

  /** Gives {@code settings} to every running node, and to every node that starts later. */
  CompletableFuture<Void> reconfigureNodes(ChainSettings settings) {
    cluster.setLaunchSettings(settings);
    scaler.setSettings(settings);
    return Futures.runAll(
        IntStream.range(0, nodes.size()).boxed().toList(),
        node -> nodes.get(node).sendCommand(done -> cluster.setControls(node, settings, done)));
  }

  /** Acts as a fault does, but records no event. Completes once the conditions are removed. */
  CompletableFuture<Void> imposeConditions(
      Set<Integer> targets, NodeConditions conditions, Duration duration) {
    return startEffect(targets, impairNodes(targets, duration, node -> conditions), duration)
        .removed();
  }

  /** Acts as a fault does, but records no event. Completes once the nodes are back. */
  CompletableFuture<Void> restartNodes(Set<Integer> targets, Duration duration) {
    return startEffect(targets, createRestart(targets, DiskImage.CURRENT), duration).removed();
  }

  /** Returns {@code namedNodes} without those that scaling has removed, or not yet added. */
  Set<Integer> selectExistingNodes(Set<Integer> namedNodes) {
    return namedNodes.stream()
        .filter(scaler::hasNode)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the labels of the faults that have started and are not confirmed removed. */
  public List<String> listActiveFaults() {
    return List.copyOf(activeLabelsByIndex.values());
  }

  /** Returns the nodes that a {@code kill} keeps down. */
  public List<Integer> listKilledNodes() {
    return List.copyOf(killedNodes);
  }

  /** Ends the {@code kill} of any of {@code targets}. Each starts once no restart keeps it down. */
  public CompletableFuture<Void> endKills(Set<Integer> targets) {
    return Futures.runAll(
        targets,
        node -> killedNodes.remove(node) ? nodes.get(node).startNode() : Futures.getCompleted());
  }

  /** Records that a repair has made {@code generation} the replica {@code node}, which now runs. */
  public void replaceMachine(int node, int generation) {
    killedNodes.remove(node);
    eventSink.accept(timeNanos -> new Event.ReplicaMoved(timeNanos, node, generation));
    var unused = nodes.get(node).replaceMachine();
  }

  /** Ends the kills, restarts and pauses of a node that a resize has removed. It stays stopped. */
  public void discardMachine(int node) {
    killedNodes.remove(node);
    nodes.get(node).forgetMachine(processes.countStops(node));
  }

  /** Returns whether no fault keeps {@code node} down or paused. */
  public boolean isRunning(int node) {
    return nodes.get(node).isRunning();
  }

  /** Returns whether a kill, a start, a pause or a resumption of {@code node} is in progress. */
  public boolean isInTransition(int node) {
    return nodes.get(node).isInTransition();
  }

  /** Returns whether {@code node} has yet to confirm an operation or a command. */
  public boolean isUnconfirmed(int node) {
    return isInTransition(node) || nodes.get(node).hasUnconfirmedCommand();
  }

  /**
   * Returns whether a replica of this host has its files, and has caught up since its disk was last
   * damaged.
   */
  public boolean hasIntactDisk(int node) {
    return samples.hasRecoveredAfter(node, nodes.get(node).getLastDamageNanos())
        && !cluster.hasLostFiles(node);
  }

  private <T> CompletableFuture<T> resolveFault(
      int faultIndex, Fault fault, BiFunction<Set<Integer>, Set<Integer>, T> onResolved) {
    return resolver
        .resolveTargets("fault/" + faultIndex + "/target", fault.targets())
        .thenCombine(
            resolver.resolveTargets("fault/" + faultIndex + "/from", fault.from()), onResolved);
  }

  private ActiveFault startFault(
      int faultIndex,
      Fault fault,
      Duration duration,
      Set<Integer> namedNodes,
      Set<Integer> fromNodes) {
    // Other faults of a tier also hold for the nodes that are added while they last.
    Set<Integer> targets =
        fault.type() == FaultType.KILL || fault.type() == FaultType.RESTART
            ? selectExistingNodes(namedNodes)
            : namedNodes;
    activeLabelsByIndex.put(faultIndex, fault.getLabel());
    eventSink.accept(timeNanos -> describeStart(timeNanos, faultIndex, fault, targets, fromNodes));
    ActiveFault active =
        startEffect(targets, createEffect(faultIndex, fault, targets, fromNodes), duration);
    CompletableFuture<Void> recorded =
        active
            .removed()
            .thenRun(
                () -> {
                  activeLabelsByIndex.remove(faultIndex);
                  eventSink.accept(timeNanos -> new Event.FaultEnded(timeNanos, faultIndex));
                });
    return new ActiveFault(targets, active.applied(), recorded);
  }

  private ActiveFault startEffect(Set<Integer> targets, Effect effect, Duration duration) {
    CompletableFuture<Void> applied = Futures.runAll(effect.nodes(), effect.apply());
    CompletableFuture<Void> removed =
        Futures.sleep(loop, duration.toNanos())
            .thenCompose(
                due ->
                    Futures.runAll(effect.nodes(), node -> effect.remove().apply(nodes.get(node))));
    return new ActiveFault(targets, applied, CompletableFuture.allOf(applied, removed));
  }

  private Effect createEffect(
      int faultIndex, Fault fault, Set<Integer> targets, Set<Integer> fromNodes) {
    return switch (fault.type()) {
      case KILL ->
          new Effect(
              targets,
              node ->
                  killedNodes.add(node)
                      ? nodes.get(node).killNode(DiskImage.CURRENT)
                      : Futures.getCompleted(),
              state -> Futures.getCompleted());
      case FLUSH ->
          new Effect(
              targets,
              node -> nodes.get(node).sendCommand(done -> cluster.flushCache(node, done)),
              state -> Futures.getCompleted());
      case RESTART -> createRestart(targets, getDiskImage(((Fault.Restart) fault).disk()));
      case DRAIN -> createDrain(faultIndex, targets);
      case PAUSE ->
          new Effect(
              targets,
              node -> nodes.get(node).pauseNode(),
              limitToPresentMachines(NodeFaultState::resumeNode));
      case PARTITION -> {
        Map<Integer, Set<Integer>> blocked =
            listBlockedDestinations((Fault.Partition) fault, targets, fromNodes);
        yield impairNodes(
            blocked.keySet(),
            fault.duration(),
            node ->
                NodeConditions.ofLinks(
                    LinkConditions.ofPartition(requireNonNull(blocked.get(node)))));
      }
      case DELAY -> {
        long delayNanos = fault.latency().toNanos();
        LinkConditions links =
            fromNodes.isEmpty()
                ? LinkConditions.ofDelay(delayNanos)
                : LinkConditions.ofDelay(delayNanos, fromNodes);
        yield impairNodes(targets, fault.duration(), node -> NodeConditions.ofLinks(links));
      }
      case PACKET_LOSS ->
          impairPackets(
              targets, fault, PacketConditions.ofLoss(((Fault.PacketLoss) fault).share()));
      case PACKET_LIMIT -> {
        var limit = (Fault.PacketLimit) fault;
        yield impairPackets(
            targets,
            fault,
            PacketConditions.ofLimit(limit.packetRate(), limit.maxQueueDelay().toNanos()));
      }
      case SLOWDOWN ->
          impairNodes(targets, fault.duration(), node -> NodeConditions.ofSlowdown(fault.factor()));
      case ERROR ->
          impairNodes(
              targets,
              fault.duration(),
              node -> NodeConditions.ofErrors(((Fault.Errors) fault).share()));
      case SLOW_DISK ->
          impairNodes(
              targets,
              fault.duration(),
              node -> NodeConditions.ofDiskLatency(fault.latency().toNanos()));
      case CPU_LIMIT ->
          impairNodes(
              targets,
              fault.duration(),
              node -> NodeConditions.ofCpuLimit(((Fault.CpuLimit) fault).cores()));
      // These act on no node.
      case SURGE, RELEASE, COMMAND, EXTERNAL ->
          impairNodes(Set.of(), fault.duration(), node -> NodeConditions.HEALTHY);
    };
  }

  private Effect impairPackets(Set<Integer> targets, Fault fault, PacketConditions packets) {
    return impairNodes(
        targets,
        fault.duration(),
        node -> NodeConditions.ofLinks(LinkConditions.ofPackets(packets)));
  }

  private Effect createRestart(Set<Integer> targets, DiskImage disk) {
    return new Effect(
        targets,
        node -> nodes.get(node).killNode(disk),
        limitToPresentMachines(NodeFaultState::startNode));
  }

  /** Returns {@code removal}, except for the nodes whose machines a repair replaces from now on. */
  private Function<NodeFaultState, CompletableFuture<?>> limitToPresentMachines(
      Function<NodeFaultState, CompletableFuture<?>> removal) {
    List<Integer> machineCounts = nodes.stream().map(NodeFaultState::getMachineCount).toList();
    return state ->
        state.getMachineCount() == machineCounts.get(state.getNode())
            ? removal.apply(state)
            : Futures.getCompleted();
  }

  private Effect createDrain(int faultIndex, Set<Integer> targets) {
    Map<Integer, CompletableFuture<Void>> stopsByNode = new TreeMap<>();
    return new Effect(
        targets,
        node -> stopsByNode.computeIfAbsent(node, scaler::drainNode),
        state ->
            requireNonNull(stopsByNode.get(state.getNode()))
                .thenCompose(
                    stopped ->
                        scaler.restoreNode(
                            getDrainKey(faultIndex, state.getNode()), state.getNode())));
  }

  private static String getDrainKey(int faultIndex, int node) {
    return "fault/" + faultIndex + "/started/" + node;
  }

  /** Starts and stops nodes for the scaler, and records when those of this host are present. */
  private final class ScaledProcesses implements ClusterScaler.Processes {
    /** By node, how many stops of the scaler no start has matched, beyond a spare's initial one. */
    private final int[] stopCounts = new int[topology.countSlots()];

    @Override
    public boolean isLocal(int node) {
      return cluster.isLocal(node);
    }

    @Override
    public boolean isRunning(int node) {
      return nodes.get(node).isRunning();
    }

    @Override
    public CompletableFuture<Void> startNode(int node) {
      stopCounts[node]--;
      recordPresence(node);
      return nodes.get(node).startNode();
    }

    @Override
    public CompletableFuture<Void> stopNode(int node) {
      stopCounts[node]++;
      return nodes.get(node).killNode(DiskImage.CURRENT).thenRun(() -> recordPresence(node));
    }

    private int countStops(int node) {
      return stopCounts[node] + (topology.isSpare(node) ? 1 : 0);
    }

    private void recordPresence(int node) {
      boolean isPresent = countStops(node) == 0;
      if (cluster.isLocal(node) || hosts.recordsAllNodes()) {
        eventSink.accept(timeNanos -> new Event.PresenceChanged(timeNanos, node, isPresent));
      }
    }
  }

  private Effect impairNodes(
      Set<Integer> targets, Duration duration, IntFunction<NodeConditions> conditionsOfNode) {
    int impairmentId = nextImpairmentId++;
    long endNanos = loop.nanoTime() + duration.toNanos();
    return new Effect(
        targets,
        node ->
            nodes
                .get(node)
                .addImpairment(
                    impairmentId, new Impairment(conditionsOfNode.apply(node), endNanos)),
        state -> state.removeImpairment(impairmentId));
  }

  /** Returns, for each sender, the nodes to which its traffic is dropped. */
  private Map<Integer, Set<Integer>> listBlockedDestinations(
      Fault.Partition partition, Set<Integer> targets, Set<Integer> namedFromNodes) {
    Set<Integer> fromNodes = new HashSet<>(namedFromNodes);
    if (partition.from().isEmpty()) {
      IntStream.range(0, nodes.size())
          .filter(node -> !targets.contains(node))
          .forEach(fromNodes::add);
    }
    Map<Integer, Set<Integer>> blocked = new TreeMap<>();
    if (partition.direction() != Fault.Direction.INBOUND) {
      targets.forEach(
          node -> blocked.computeIfAbsent(node, key -> new TreeSet<>()).addAll(fromNodes));
    }
    if (partition.direction() != Fault.Direction.OUTBOUND) {
      fromNodes.forEach(
          node -> blocked.computeIfAbsent(node, key -> new TreeSet<>()).addAll(targets));
    }
    blocked.forEach((node, destinations) -> destinations.remove(node));
    return blocked;
  }

  private static Event describeStart(
      long timeNanos, int faultIndex, Fault fault, Set<Integer> targets, Set<Integer> fromNodes) {
    return new Event.FaultStarted(
        timeNanos,
        faultIndex,
        fault.type(),
        fault.describeTarget(),
        List.copyOf(targets),
        List.copyOf(fromNodes),
        getMagnitude(fault),
        fault.latency().toNanos(),
        fault instanceof Fault.Restart restart && restart.disk() != Fault.Disk.KEEP);
  }

  /**
   * Returns the {@code factor} of the event: a share, a number of cores, a rate or a multiplier.
   */
  private static double getMagnitude(Fault fault) {
    if (fault instanceof Fault.CpuLimit limit) {
      return limit.cores();
    }
    if (fault instanceof Fault.PacketLimit limit) {
      return limit.packetRate();
    }
    if (fault instanceof Fault.PacketLoss loss) {
      return loss.share();
    }
    return fault instanceof Fault.Errors errors ? errors.share() : fault.factor();
  }

  private static DiskImage getDiskImage(Fault.Disk disk) {
    return switch (disk) {
      // Storage holds unsynced writes in the process, so every kill drops them.
      case KEEP, POWER_LOSS -> DiskImage.CURRENT;
      case EMPTY -> DiskImage.EMPTY;
      case OLD -> DiskImage.SAVED;
    };
  }
}
