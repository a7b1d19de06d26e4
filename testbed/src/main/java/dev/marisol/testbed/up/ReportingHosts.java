package dev.marisol.testbed.up;

import dev.marisol.runtime.EventLoop;
import dev.marisol.testbed.cluster.ClusterLayout;
import dev.marisol.testbed.fault.Futures;
import dev.marisol.testbed.fault.HostGroup;
import dev.marisol.testbed.fault.LatestSamples;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The hosts of a chain that is up. They agree on nothing, since each has the samples of all nodes
 * from the others' reports.
 */
record ReportingHosts(
    ClusterLayout layout, EventLoop loop, LatestSamples samples, OtherHosts otherHosts)
    implements HostGroup {
  /** A node that has not started by then gets its keys anyway, and counts as down. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public CompletableFuture<Long> agreeOnMaximum(String key, long localValue) {
    return CompletableFuture.completedFuture(localValue);
  }

  /** Does not wait for a node that has died, or whose host is silent. */
  @Override
  public CompletableFuture<Void> waitForNodes(String key, List<Integer> nodes) {
    long endNanos = loop.nanoTime() + START_TIMEOUT.toNanos();
    return Futures.waitUntil(
        loop, () -> loop.nanoTime() > endNanos || nodes.stream().noneMatch(this::isStarting));
  }

  @Override
  public boolean recordsAllNodes() {
    return true;
  }

  /** A node sends its first sample once it listens. */
  private boolean isStarting(int node) {
    return samples.findRecentSample(node).isEmpty()
        && otherHosts.listRecentReports().stream()
            .anyMatch(
                report ->
                    report.host() == layout.hostsByNode().get(node)
                        && !report.states().hasDied(node));
  }
}
