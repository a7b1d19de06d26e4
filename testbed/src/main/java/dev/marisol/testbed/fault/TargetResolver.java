package dev.marisol.testbed.fault;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples.Sample;
import dev.marisol.testbed.scenario.Target;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Turns a fault's targets into node indexes, and waits until each role has a holder. Every host
 * proposes a holder among its own replicas, and all take the largest proposal.
 */
public final class TargetResolver {
  private static final long POLL_INTERVAL_NANOS = 50_000_000L;
  private static final long NO_HOLDER = -1;

  private final EventLoop loop;
  private final HostGroup hosts;
  private final LatestSamples samples;
  private final IntPredicate isRunning;

  public TargetResolver(
      EventLoop loop, HostGroup hosts, LatestSamples samples, IntPredicate isRunning) {
    this.loop = loop;
    this.hosts = hosts;
    this.samples = samples;
    this.isRunning = isRunning;
  }

  /** Resolves {@code targets}; {@code key} names this resolution on every host. */
  CompletableFuture<NavigableSet<Integer>> resolveTargets(String key, List<Target> targets) {
    NavigableSet<Integer> nodes = new TreeSet<>();
    return Futures.runAll(
            targets.stream().distinct().toList(),
            target ->
                target instanceof Target.Role role
                    ? waitForHolder(key + "/" + role.name(), role, 0).thenAccept(nodes::add)
                    : CompletableFuture.completedFuture(nodes.addAll(target.nodeIndexes())))
        .thenApply(resolved -> nodes);
  }

  /** Returns the nodes that {@code target} selects now: none for a role without a holder. */
  public List<Integer> findNodes(Target target) {
    if (!(target instanceof Target.Role role)) {
      return target.nodeIndexes();
    }
    int leader = (int) proposeLeader(role);
    int holder = role.isLeader() ? leader : (int) proposeFollower(role, leader);
    return holder == NO_HOLDER ? List.of() : List.of(holder);
  }

  private CompletableFuture<Integer> waitForHolder(String key, Target.Role role, int attempt) {
    return findHolder(key + "/" + attempt, role)
        .thenCompose(
            holder ->
                holder != NO_HOLDER
                    ? CompletableFuture.completedFuture(holder.intValue())
                    : Futures.sleep(loop, POLL_INTERVAL_NANOS)
                        .thenCompose(elapsed -> waitForHolder(key, role, attempt + 1)));
  }

  private CompletableFuture<Long> findHolder(String key, Target.Role role) {
    CompletableFuture<Long> leader =
        hosts.agreeOnMaximum(key, proposeLeader(role)).thenApply(value -> (long) value.intValue());
    return role.isLeader()
        ? leader
        : leader.thenCompose(
            node -> hosts.agreeOnMaximum(key + "/follower", proposeFollower(role, node)));
  }

  /** The term in the upper half makes the newest leader win over one that is deposed. */
  private long proposeLeader(Target.Role role) {
    return streamRunningReplicas(role)
        .filter(sample -> sample.getValue(Metric.STORE_LEADER) == 1)
        .mapToLong(sample -> sample.getValue(Metric.STORE_TERM) << Integer.SIZE | sample.node())
        .max()
        .orElse(NO_HOLDER);
  }

  private long proposeFollower(Target.Role role, long leader) {
    return streamRunningReplicas(role)
        .mapToLong(Sample::node)
        .filter(node -> leader != NO_HOLDER && node != leader)
        .max()
        .orElse(NO_HOLDER);
  }

  private Stream<Sample> streamRunningReplicas(Target.Role role) {
    return role.nodeIndexes().stream()
        .filter(isRunning::test)
        .flatMap(node -> samples.findRecentSample(node).stream());
  }
}
