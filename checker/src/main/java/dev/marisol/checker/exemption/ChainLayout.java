package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.samples.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the nodes that an attempt can have passed. Immutable. */
final class ChainLayout {
  /** Leadership is sampled, and callers learn of a change of leader only after it. */
  private static final long LEADER_MARGIN_NANOS = Nanos.SECOND;

  private final ClusterSamples samples;

  ChainLayout(ClusterSamples samples) {
    this.samples = samples;
  }

  int getGateway(Attempt attempt) {
    return samples.getNodes(Tier.GATEWAY).get(attempt.gateway());
  }

  List<Integer> getBookingNodes() {
    return samples.getNodes(Tier.BOOKING);
  }

  /** Returns one for each booking node, and one for a user's service, which has none. */
  int countPaths() {
    return Math.max(1, getBookingNodes().size());
  }

  /** Returns the paths whose booking node was present at some time during {@code attempt}. */
  int[] listPaths(Attempt attempt) {
    List<Integer> nodes = getBookingNodes();
    int[] paths =
        IntStream.range(0, nodes.size())
            .filter(
                path ->
                    samples
                        .getPresence()
                        .isPresent(nodes.get(path), attempt.sendNanos(), attempt.endNanos()))
            .toArray();
    return paths.length > 0 ? paths : IntStream.range(0, countPaths()).toArray();
  }

  /**
   * Returns the cache node of a read, all of them if it was not recorded, or none for a booking.
   */
  List<Integer> getCacheNodes(Attempt attempt, boolean booking) {
    if (booking) {
      return List.of();
    }
    List<Integer> nodes = samples.getNodes(Tier.CACHE);
    return attempt.cache() == Attempt.UNKNOWN_NODE ? nodes : List.of(nodes.get(attempt.cache()));
  }

  /**
   * Returns the requests that {@code node} got in {@code interval}, or infinity without samples.
   */
  double countRequests(int node, Interval interval) {
    return measureIncrease(node, SampledMetric.REQUESTS, interval);
  }

  /** Returns whether one of {@code nodes} may have been busy for half of {@code interval}. */
  boolean mayHaveQueue(List<Integer> nodes, Interval interval) {
    return nodes.stream()
        .anyMatch(
            node ->
                2 * measureIncrease(node, SampledMetric.BUSY_NANOS, interval)
                    >= interval.endNanos() - interval.startNanos());
  }

  private double measureIncrease(int node, SampledMetric counter, Interval interval) {
    Series series = samples.getSeries(node, counter);
    return series.isSampledAt(interval.endNanos())
        ? series.getIncrease(interval)
        : Double.POSITIVE_INFINITY;
  }

  List<Integer> getReplicas(Attempt attempt) {
    return samples.getReplicas(attempt.shard());
  }

  /** Returns the replicas that led the attempt's shard around its time, or all if none did. */
  List<Integer> findLeaders(Attempt attempt) {
    long fromNanos = attempt.sendNanos() - LEADER_MARGIN_NANOS;
    List<Integer> leaders = new ArrayList<>();
    for (int replica : getReplicas(attempt)) {
      if (samples
          .getSeries(replica, SampledMetric.STORE_LEADER)
          .isEverPositive(fromNanos, attempt.endNanos())) {
        leaders.add(replica);
      }
    }
    return leaders.isEmpty() ? getReplicas(attempt) : leaders;
  }
}
