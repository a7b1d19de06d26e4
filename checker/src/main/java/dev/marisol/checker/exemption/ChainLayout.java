package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.IntervalSet;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.samples.ClusterSamples;
import dev.marisol.checker.samples.SampledMetric;
import dev.marisol.checker.samples.Series;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the nodes that an attempt can have passed. Not thread-safe, since it remembers results. */
final class ChainLayout {
  /**
   * The nodes of an attempt, other than the booking node, which is unknown. Attempts with the same
   * nodes usually share one instance, so it is a cheap key for results.
   */
  static final class Ends {
    final int gateway;
    final List<Integer> caches;
    final List<Integer> replicas;
    final List<Integer> leaders;

    private Ends(int gateway, List<Integer> caches, List<Integer> replicas, List<Integer> leaders) {
      this.gateway = gateway;
      this.caches = caches;
      this.replicas = replicas;
      this.leaders = leaders;
    }
  }

  private record EndsKey(
      int gateway, int cache, boolean booking, int shard, List<Integer> leaders) {}

  /** Bounds the memory of {@link #endsByKey}. */
  private static final int MAX_ENDS_COUNT = 10_000;

  /** Leadership is sampled, and callers learn of a change of leader only after it. */
  private static final long LEADER_MARGIN_NANOS = Nanos.SECOND;

  private final ClusterSamples samples;
  private final Int2ObjectOpenHashMap<IntervalSet> leaderTimesByReplica =
      new Int2ObjectOpenHashMap<>();
  private final Map<EndsKey, Ends> endsByKey = new HashMap<>();

  // Every active fault asks for the ends of the same attempt.
  private @Nullable Attempt lastAttempt;
  private @Nullable Ends lastEnds;

  /** The result of {@link #listPaths} if no booking node is ever absent. */
  private final int @Nullable [] constantPaths;

  ChainLayout(ClusterSamples samples) {
    this.samples = samples;
    constantPaths =
        samples.getPresence().hasAbsence(getBookingNodes())
            ? null
            : IntStream.range(0, countPaths()).toArray();
  }

  @SuppressWarnings("ReferenceEquality") // An equal attempt only computes the same again.
  Ends findEnds(Attempt attempt, boolean booking) {
    if (lastEnds == null || attempt != lastAttempt) {
      if (endsByKey.size() >= MAX_ENDS_COUNT) {
        endsByKey.clear();
      }
      lastAttempt = attempt;
      lastEnds =
          endsByKey.computeIfAbsent(
              new EndsKey(
                  attempt.gateway(),
                  attempt.cache(),
                  booking,
                  attempt.shard(),
                  findLeaders(attempt)),
              key ->
                  new Ends(
                      getGateway(attempt),
                      getCacheNodes(attempt, booking),
                      getReplicas(attempt),
                      key.leaders()));
    }
    return lastEnds;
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
    if (constantPaths != null) {
      return constantPaths;
    }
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
    for (int node : nodes) {
      if (2 * measureIncrease(node, SampledMetric.BUSY_NANOS, interval)
          >= interval.endNanos() - interval.startNanos()) {
        return true;
      }
    }
    return false;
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
      if (getLeaderTimes(replica).overlaps(fromNanos, attempt.endNanos())) {
        leaders.add(replica);
      }
    }
    return leaders.isEmpty() ? getReplicas(attempt) : leaders;
  }

  private IntervalSet getLeaderTimes(int replica) {
    return leaderTimesByReplica.computeIfAbsent(
        replica,
        unused -> samples.getSeries(replica, SampledMetric.STORE_LEADER).findPositiveTimes());
  }
}
