package dev.marisol.testbed.repair;

import dev.marisol.runtime.EventLoop;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.testbed.fault.LatestSamples;
import dev.marisol.testbed.repair.RepairReport.MemberSilence;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sets aside this host's directories of replicas that run on other hosts. Until a successor has
 * caught up, such a directory may be the only one with some bookings. Confined to the runner's
 * event loop.
 */
final class ReplacedDirectories {
  /** By then a leader's report shows whether a replica that has moved is silent. */
  private static final long DELAY_NANOS =
      HostReports.TIMEOUT_NANOS + MemberSilence.MAX_HEALTHY_NANOS;

  private final Topology topology;
  private final EventLoop loop;
  private final ReplicaControl cluster;
  private final LatestSamples samples;

  /** The replicas of which this host may still have an unused directory, and since when. */
  private final Map<Integer, Long> unusedSinceNanos = new TreeMap<>();

  ReplacedDirectories(
      Topology topology, EventLoop loop, ReplicaControl cluster, LatestSamples samples) {
    this.topology = topology;
    this.loop = loop;
    this.cluster = cluster;
    this.samples = samples;
  }

  /**
   * Records that {@code node} has moved or lost its learner here, and whether it is this host's.
   */
  void recordLocation(int node, boolean isLocal) {
    if (isLocal) {
      unusedSinceNanos.remove(node);
    } else {
      unusedSinceNanos.put(node, loop.nanoTime());
    }
  }

  /** Retires those of the shard of {@code silence}, if its leader hears from every member. */
  void retireDirectories(
      MemberSilence silence, ReplicaLocations locations, Set<Integer> learnerNodes) {
    if (!silence.isHealthy()) {
      return;
    }
    new TreeMap<>(unusedSinceNanos)
        .forEach(
            (node, sinceNanos) -> {
              if (topology.getShard(node) == topology.getShard(silence.node())
                  && loop.nanoTime() - sinceNanos >= DELAY_NANOS
                  && !learnerNodes.contains(node)
                  && samples.findRecentSample(node).stream()
                      .allMatch(sample -> sample.getValue(Metric.STORE_RECOVERING) == 0)) {
                unusedSinceNanos.remove(node);
                cluster.retireDirectory(node, locations.getGeneration(node));
              }
            });
  }
}
