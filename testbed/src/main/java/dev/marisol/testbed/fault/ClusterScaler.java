package dev.marisol.testbed.fault;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.HashRanges;
import dev.marisol.services.membership.TierMembers;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Control;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Adds, removes and drains the nodes of the gateway, booking and cache tiers, and publishes each
 * version of the membership. A node gets traffic only after it has started on its host, and is
 * stopped only after it has lost its traffic. Every host runs the same changes with the same keys,
 * and none of them leads. Confined to the runner's event loop.
 */
public final class ClusterScaler {
  /** The longest time that a node without traffic gets to finish its requests, as in Kubernetes. */
  private static final long MAX_GRACE_NANOS = SECONDS.toNanos(30);

  /** Starts and stops processes. A node runs while its starts match its stops. */
  interface Processes {
    boolean isLocal(int node);

    /** Returns whether no fault keeps {@code node} down or paused. */
    boolean isRunning(int node);

    CompletableFuture<Void> startNode(int node);

    CompletableFuture<Void> stopNode(int node);
  }

  private final class TierState {
    final TierScaler ranges;

    CompletableFuture<Void> lastResize = Futures.getCompleted();

    TierState(Tier tier) {

      ranges =
          new TierScaler(
              membership.getTier(tier),
              settings.topology().cells(),
              loop,
              () -> settings.controls().has(Control.REFILL_PACING),
              members -> publishMembers(tier, members));
    }
  }

  private final Topology topology;
  private final EventLoop loop;
  private final HostGroup hosts;
  private final Processes processes;
  private final Map<Tier, TierState> tiers = new EnumMap<>(Tier.class);
  private final List<Consumer<ChainMembership>> listeners = new ArrayList<>();
  private final List<IntConsumer> removalListeners = new ArrayList<>();

  /** By node index, from the launch of an added node until the stop of a removed one. */
  private final BitSet existingNodes = new BitSet();

  private ChainSettings settings;
  private volatile ChainMembership membership;

  ClusterScaler(ChainSettings settings, EventLoop loop, HostGroup hosts, Processes processes) {
    this.settings = settings;
    this.loop = loop;
    this.hosts = hosts;
    this.processes = processes;
    topology = settings.topology();
    existingNodes.set(0, topology.countNodes());
    membership = ChainMembership.createInitial(topology);
    ChainMembership.TIERS.forEach(tier -> tiers.put(tier, new TierState(tier)));
  }

  /** Passes every later version of the membership to {@code listener}. */
  public void addListener(Consumer<ChainMembership> listener) {
    listeners.add(listener);
  }

  /** Passes each node that a resize removes to {@code listener}, once it has stopped. */
  public void addRemovalListener(IntConsumer listener) {
    removalListeners.add(listener);
  }

  /** Returns the latest version. Thread-safe. */
  public ChainMembership getMembership() {
    return membership;
  }

  /** Returns whether {@code node} belongs to the chain, even if a fault has stopped it. */
  public boolean hasNode(int node) {
    return existingNodes.get(node);
  }

  /** Returns whether a drain of {@code node} has begun, and has not yet given its keys back. */
  public boolean isDrained(int node) {
    return getRanges(node).isDrained(topology.getTierIndex(node));
  }

  /**
   * Returns {@code owners}, by their indexes within a tier, in the order in which a scale-in keeps
   * them: first those that can serve, and then by index.
   */
  public static List<Integer> rankOwners(Set<Integer> owners, IntPredicate canServe) {
    return owners.stream()
        .sorted(
            Comparator.comparing((Integer index) -> !canServe.test(index))
                .thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  /** Returns the ranges of the latest resize of {@code tier} whose nodes have started. */
  public HashRanges getHomeRanges(Tier tier) {
    return getState(tier).ranges.getHomeRanges();
  }

  /**
   * Gives {@code tier} {@code count} nodes, after its earlier resizes. It removes the last of
   * {@link #rankOwners}, or adds the first free ones whose hosts are not lost, as far as there are
   * any. Completes when added nodes have all their keys, and removed ones have stopped.
   *
   * @param key names this change on every host
   */
  public CompletableFuture<Void> resizeTier(String key, Tier tier, int count) {
    return enqueueResize(
        key,
        tier,
        ranges -> {
          SortedSet<Integer> owners = ranges.listOwners();
          return (owners.size() > count
                  ? removeOwners(key, tier, owners, count)
                  : addOwners(key, tier, owners, count, 0))
              .thenApply(
                  done -> owners.equals(ranges.listOwners()) ? ranges : ranges.resize(owners));
        });
  }

  /** As {@link #resizeTier}, for {@code ranges} that one host has chosen for all. */
  public CompletableFuture<Void> setHomeRanges(String key, Tier tier, HashRanges ranges) {
    return enqueueResize(key, tier, previous -> CompletableFuture.completedFuture(ranges));
  }

  void setSettings(ChainSettings newSettings) {
    settings = newSettings;
  }

  /** Takes the traffic off {@code node}, lets it finish its requests, and stops it. */
  CompletableFuture<Void> drainNode(int node) {
    return getRanges(node)
        .removeNode(topology.getTierIndex(node))
        .thenCompose(removed -> stopNodes(List.of(node)));
  }

  /** Starts a drained {@code node}, and completes when it has its keys again. */
  CompletableFuture<Void> restoreNode(String key, int node) {
    return startNodes(key, List.of(node))
        .thenCompose(started -> getRanges(node).restoreNode(topology.getTierIndex(node)));
  }

  private CompletableFuture<Void> enqueueResize(
      String key, Tier tier, Function<HashRanges, CompletableFuture<HashRanges>> planner) {
    TierState state = getState(tier);
    state.lastResize =
        state
            .lastResize
            .thenCompose(done -> planner.apply(getHomeRanges(tier)))
            .thenCompose(ranges -> applyResize(key, tier, ranges));
    return state.lastResize;
  }

  /**
   * A host confirms which of its own nodes can serve, so those of a lost host are removed first.
   */
  private CompletableFuture<Void> removeOwners(
      String key, Tier tier, Set<Integer> owners, int count) {
    Set<Integer> serving = new HashSet<>();
    return Futures.runAll(
            owners,
            index -> {
              int node = topology.getNodeIndex(tier, index);
              boolean canServe =
                  processes.isLocal(node) && processes.isRunning(node) && !isDrained(node);
              return hosts
                  .agreeOnMaximum(key + "/" + index, canServe ? 1 : 0)
                  .thenApply(agreed -> agreed == 1 && serving.add(index));
            })
        .thenRun(() -> owners.retainAll(rankOwners(owners, serving::contains).subList(0, count)));
  }

  /** A host confirms each slot of its own, so the slots of a lost host are skipped. */
  private CompletableFuture<Void> addOwners(
      String key, Tier tier, Set<Integer> owners, int count, int firstIndex) {
    List<Integer> candidates =
        IntStream.range(firstIndex, topology.countSlots(tier))
            .filter(index -> !owners.contains(index))
            .limit(count - owners.size())
            .boxed()
            .toList();
    if (candidates.isEmpty()) {
      return Futures.getCompleted();
    }
    return Futures.runAll(
            candidates,
            index ->
                hosts
                    .agreeOnMaximum(
                        key + "/" + index,
                        processes.isLocal(topology.getNodeIndex(tier, index)) ? 1 : 0)
                    .thenApply(hasHost -> hasHost == 1 && owners.add(index)))
        .thenCompose(done -> addOwners(key, tier, owners, count, Collections.max(candidates) + 1));
  }

  private CompletableFuture<Void> applyResize(String key, Tier tier, HashRanges ranges) {
    List<Integer> nodes =
        ranges.listOwners().stream().map(index -> topology.getNodeIndex(tier, index)).toList();
    List<Integer> added = nodes.stream().filter(node -> !hasNode(node)).toList();
    List<Integer> removed =
        topology.listSlots(tier).stream()
            .filter(node -> hasNode(node) && !nodes.contains(node))
            .toList();
    added.forEach(existingNodes::set);
    return startNodes(key, added)
        .thenCompose(started -> getState(tier).ranges.resize(ranges))
        .thenCompose(moved -> removed.isEmpty() ? Futures.getCompleted() : stopNodes(removed))
        .thenRun(() -> removed.forEach(this::forgetNode));
  }

  private void forgetNode(int node) {
    existingNodes.clear(node);
    removalListeners.forEach(listener -> listener.accept(node));
  }

  private CompletableFuture<Void> startNodes(String key, List<Integer> nodes) {
    return Futures.runAll(nodes, processes::startNode)
        .thenCompose(started -> hosts.waitForNodes(key, nodes));
  }

  /** No request is of use to its rider after the rider's timeout. */
  private CompletableFuture<Void> stopNodes(List<Integer> nodes) {
    return Futures.sleep(
            loop,
            ChainMembership.ADOPTION_NANOS
                + Math.min(MAX_GRACE_NANOS, settings.riderTimeoutNanos()))
        .thenCompose(elapsed -> Futures.runAll(nodes, processes::stopNode));
  }

  private TierScaler getRanges(int node) {
    return getState(topology.getTier(node)).ranges;
  }

  private TierState getState(Tier tier) {
    return requireNonNull(tiers.get(tier));
  }

  private void publishMembers(Tier tier, TierMembers members) {
    membership = membership.replaceTier(tier, members);
    listeners.forEach(listener -> listener.accept(membership));
  }
}
