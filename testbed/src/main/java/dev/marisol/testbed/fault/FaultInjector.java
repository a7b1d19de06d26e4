package dev.marisol.testbed.fault;

import static java.util.Objects.requireNonNull;

import dev.marisol.checker.events.Event;
import dev.marisol.checker.events.FaultType;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.fault.NodeFaultState.Impairment;
import dev.marisol.testbed.scenario.Fault;
import dev.marisol.testbed.scenario.Target;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Applies faults to a cluster and removes them, on real processes and in the simulation. Faults may
 * overlap. Confined to the runner's event loop.
 */
public final class FaultInjector {
  private final Topology topology;
  private final EventLoop loop;
  private final ClusterControl cluster;
  private final Consumer<LongFunction<Event>> eventSink;
  private final List<NodeFaultState> nodes;
  private final TargetResolver resolver;
  private final Map<Integer, String> activeLabelsByIndex = new TreeMap<>();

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
      Topology topology,
      EventLoop loop,
      ClusterControl cluster,
      HostGroup hosts,
      LatestSamples samples,
      Consumer<LongFunction<Event>> eventSink) {
    this.topology = topology;
    this.loop = loop;
    this.cluster = cluster;
    this.eventSink = eventSink;
    List<NodeFaultState> states =
        IntStream.range(0, topology.countNodes())
            .mapToObj(node -> new NodeFaultState(node, loop, cluster))
            .toList();
    nodes = states;
    resolver = new TargetResolver(loop, hosts, samples, node -> states.get(node).isRunning());
  }

  /**
   * Starts {@code fault} as soon as its roles have holders, whatever its {@code at}.
   *
   * @param faultIndex unique among the faults of this injector, and the same on every host
   */
  public CompletableFuture<ActiveFault> injectFault(int faultIndex, Fault fault) {
    List<Target> peers = fault instanceof Fault.Partition partition ? partition.from() : List.of();
    return resolver
        .resolveTargets("fault/" + faultIndex + "/target", fault.targets())
        .thenCombine(
            resolver.resolveTargets("fault/" + faultIndex + "/from", peers),
            (targetNodes, peerNodes) -> startFault(faultIndex, fault, targetNodes, peerNodes));
  }

  /** Completes when every shard has a leader; {@code key} names this wait on every host. */
  public CompletableFuture<?> waitForLeaders(String key) {
    return resolver.resolveTargets(
        key,
        IntStream.range(0, topology.storeShards())
            .mapToObj(shard -> Target.parse("store-" + shard + "-leader", topology))
            .toList());
  }

  /** Returns the labels of the faults that have started and are not confirmed removed. */
  public List<String> listActiveFaults() {
    return List.copyOf(activeLabelsByIndex.values());
  }

  /** Returns whether no fault keeps {@code node} down or paused. */
  public boolean isRunning(int node) {
    return nodes.get(node).isRunning();
  }

  private ActiveFault startFault(
      int faultIndex, Fault fault, Set<Integer> targets, Set<Integer> peers) {
    activeLabelsByIndex.put(faultIndex, fault.getLabel());
    eventSink.accept(timeNanos -> describeStart(timeNanos, faultIndex, fault, targets, peers));
    Effect effect = createEffect(faultIndex, fault, targets, peers);
    CompletableFuture<Void> applied = Futures.runAll(effect.nodes(), effect.apply());
    CompletableFuture<Void> removed =
        Futures.sleep(loop, fault.duration().toNanos())
            .thenCompose(
                due ->
                    Futures.runAll(effect.nodes(), node -> effect.remove().apply(nodes.get(node))))
            .runAfterBoth(
                applied,
                () -> {
                  activeLabelsByIndex.remove(faultIndex);
                  eventSink.accept(timeNanos -> new Event.FaultEnded(timeNanos, faultIndex));
                });
    return new ActiveFault(targets, applied, removed);
  }

  private Effect createEffect(
      int faultIndex, Fault fault, Set<Integer> targets, Set<Integer> peers) {
    if (fault instanceof Fault.Kill) {
      return new Effect(
          targets,
          node -> nodes.get(node).killNode(DiskImage.CURRENT),
          state -> Futures.getCompleted());
    }
    if (fault instanceof Fault.Flush) {
      return new Effect(
          targets,
          node -> nodes.get(node).sendCommand(done -> cluster.flushCache(node, done)),
          state -> Futures.getCompleted());
    }
    if (fault instanceof Fault.Restart restart) {
      DiskImage disk = getDiskImage(restart.disk());
      return new Effect(targets, node -> nodes.get(node).killNode(disk), NodeFaultState::startNode);
    }
    if (fault instanceof Fault.Pause) {
      return new Effect(targets, node -> nodes.get(node).pauseNode(), NodeFaultState::resumeNode);
    }
    Map<Integer, Impairment> impairments = listImpairments(fault, targets, peers);
    return new Effect(
        impairments.keySet(),
        node -> nodes.get(node).addImpairment(faultIndex, requireNonNull(impairments.get(node))),
        state -> state.removeImpairment(faultIndex));
  }

  /** Returns the effect on each affected node. A surge has none: the generators apply it. */
  private Map<Integer, Impairment> listImpairments(
      Fault fault, Set<Integer> targets, Set<Integer> peers) {
    long endNanos = loop.nanoTime() + fault.duration().toNanos();
    Map<Integer, Impairment> impairments = new TreeMap<>();
    if (fault instanceof Fault.Partition partition) {
      listBlockedDestinations(partition, targets, peers)
          .forEach(
              (node, blocked) -> impairments.put(node, new Impairment(1, 0, blocked, endNanos)));
    } else {
      Impairment impairment =
          new Impairment(getFactor(fault), getLatencyNanos(fault), Set.of(), endNanos);
      targets.forEach(node -> impairments.put(node, impairment));
    }
    return impairments;
  }

  /** Returns, for each sender, the nodes to which its traffic is dropped. */
  private Map<Integer, Set<Integer>> listBlockedDestinations(
      Fault.Partition partition, Set<Integer> targets, Set<Integer> namedPeers) {
    Set<Integer> peers = new HashSet<>(namedPeers);
    if (partition.from().isEmpty()) {
      IntStream.range(0, nodes.size()).filter(node -> !targets.contains(node)).forEach(peers::add);
    }
    Map<Integer, Set<Integer>> blocked = new TreeMap<>();
    if (partition.direction() != Fault.Direction.INBOUND) {
      targets.forEach(node -> blocked.computeIfAbsent(node, key -> new TreeSet<>()).addAll(peers));
    }
    if (partition.direction() != Fault.Direction.OUTBOUND) {
      peers.forEach(node -> blocked.computeIfAbsent(node, key -> new TreeSet<>()).addAll(targets));
    }
    blocked.forEach((node, destinations) -> destinations.remove(node));
    return blocked;
  }

  private static Event describeStart(
      long timeNanos, int faultIndex, Fault fault, Set<Integer> targets, Set<Integer> peers) {
    return new Event.FaultStarted(
        timeNanos,
        faultIndex,
        FaultType.valueOf(fault.type().toUpperCase(Locale.ROOT)),
        Target.joinNames(fault.targets()),
        List.copyOf(targets),
        List.copyOf(peers),
        getFactor(fault),
        getLatencyNanos(fault),
        fault instanceof Fault.Restart restart && restart.disk() != Fault.Disk.KEEP);
  }

  private static double getFactor(Fault fault) {
    if (fault instanceof Fault.Surge surge) {
      return surge.factor();
    }
    return fault instanceof Fault.Slowdown slowdown ? slowdown.factor() : 1;
  }

  private static long getLatencyNanos(Fault fault) {
    return fault instanceof Fault.Delay delay ? delay.latency().toNanos() : 0;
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
