package dev.marisol.testbed.up;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.testbed.cluster.ProcessCluster;
import dev.marisol.testbed.fault.FaultInjector;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.LatestSamples;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The nodes of this host, as the console sees them. Confined to the event loop. */
record LocalNodes(
    Topology topology,
    EventLoop loop,
    LatestSamples samples,
    ProcessCluster cluster,
    FaultInjector injector) {
  static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(30);

  /** With the reports that follow it, it fits in the 10 s within which a fault must start. */
  static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(7);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Three of the longest intervals between the samples of a node that is not a replica. */
  private static final long MAX_SAMPLE_AGE_NANOS = SECONDS.toNanos(3);

  /** Returns the states, in which {@code reservedDisks} are not intact. */
  NodeStates getStates(List<NodeStates.FaultSummary> faults, Collection<Integer> reservedDisks) {
    return new NodeStates(
        selectNodes(node -> !cluster.hasProcess(node)),
        selectNodes(node -> !injector.isRunning(node)),
        selectNodes(injector::isInTransition),
        selectNodes(injector.listKilledNodes()::contains),
        selectNodes(node -> isIntactReplica(node) && !reservedDisks.contains(node)),
        List.copyOf(cluster.getFailures().values()),
        faults);
  }

  /** Completes with those of {@code replicas} on this host that find their files intact in time. */
  CompletableFuture<Set<Integer>> verifyFiles(Set<Integer> replicas) {
    Set<Integer> verified = new TreeSet<>();
    return Futures.limitTime(
            loop,
            VERIFICATION_TIMEOUT,
            "the verification",
            Futures.runAll(
                selectNodes(node -> replicas.contains(node) && isIntactReplica(node)),
                node ->
                    cluster
                        .verifyFiles(node)
                        .thenApply(isIntact -> isIntact && verified.add(node))))
        .handle((done, timeout) -> Set.copyOf(verified));
  }

  Set<Integer> selectNodes(Predicate<Integer> condition) {
    return cluster.listLocalSlots().stream()
        .filter(injector.getScaler()::hasNode)
        .filter(condition)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns whether {@code sample}, the latest of a node of any host, shows its present state. */
  boolean isCurrent(LatestSamples.Sample sample) {
    return topology.getTier(sample.node()) == Tier.STORE
        ? samples.findRecentSample(sample.node()).isPresent()
        : loop.nanoTime() - sample.nanoTime() <= MAX_SAMPLE_AGE_NANOS;
  }

  /** Returns whether {@code node}, of any host, runs and reports, and is not being drained. */
  boolean canServe(int node, NodeStates states) {
    return !states.stopped().contains(node)
        && !states.down().contains(node)
        && !injector.getScaler().isDrained(node)
        && samples.getSamples().stream()
            .anyMatch(sample -> sample.node() == node && isCurrent(sample));
  }

  /**
   * Waits for {@code confirmation}, but not for a node that is paused or unresponsive, whose pipe
   * already holds the command. Completes with a line that names the nodes that have not confirmed,
   * if any.
   */
  CompletableFuture<String> waitForNodes(CompletableFuture<?> confirmation, Duration timeout) {
    return pollNodes(confirmation, loop.nanoTime() + timeout.toNanos());
  }

  /** Throws if one of {@code nodes} has a failure that is not among {@code knownFailures}. */
  void requireNoFailure(Collection<Integer> nodes, Map<Integer, String> knownFailures) {
    Map<Integer, String> failures = cluster.getFailures();
    failures.keySet().retainAll(nodes);
    failures.entrySet().removeAll(knownFailures.entrySet());
    if (!failures.isEmpty()) {
      throw new CompletionException(
          new IOException(String.join(System.lineSeparator(), failures.values())));
    }
  }

  String joinNames(Collection<Integer> nodes) {
    return nodes.stream().sorted().map(topology::getNodeName).collect(Collectors.joining(", "));
  }

  private boolean isIntactReplica(int node) {
    return topology.getTier(node) == Tier.STORE
        && samples.findRecentSample(node).isPresent()
        && injector.hasIntactDisk(node);
  }

  private CompletableFuture<String> pollNodes(CompletableFuture<?> confirmation, long endNanos) {
    if (confirmation.isDone()) {
      return confirmation.thenApply(confirmed -> "");
    }
    Set<Integer> unconfirmed = selectNodes(injector::isUnconfirmed);
    if (!unconfirmed.isEmpty()
        && (loop.nanoTime() > endNanos || listStalledNodes().containsAll(unconfirmed))) {
      return CompletableFuture.completedFuture(
          "%s will take the change on resuming%n".formatted(joinNames(unconfirmed)));
    }
    return Futures.sleep(loop, POLL_INTERVAL_NANOS)
        .thenCompose(elapsed -> pollNodes(confirmation, endNanos));
  }

  private Set<Integer> listStalledNodes() {
    return samples.getSamples().stream()
        .filter(sample -> !injector.isRunning(sample.node()) || !isCurrent(sample))
        .map(LatestSamples.Sample::node)
        .filter(node -> !injector.isInTransition(node))
        .collect(Collectors.toSet());
  }
}
