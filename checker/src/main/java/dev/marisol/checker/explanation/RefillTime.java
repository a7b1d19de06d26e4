package dev.marisol.checker.explanation;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.events.RunDescription.Tier;
import dev.marisol.checker.samples.NodeFigures;
import dev.marisol.checker.traffic.KeyCounts;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import dev.marisol.checker.verdict.RunEvents;
import java.util.Map;

/**
 * Estimates how long a shard would stay overloaded by the cache nodes that faults emptied, if no
 * request were retried and no fill were lost. A collapse hides this time, since it fills nothing.
 *
 * <p>An overloaded shard serves the share {@code capacity / demand} of its queries. Let {@code x}
 * be the integral of that share over time. A key that is read at the rate {@code r} is then still
 * missing with the probability {@code exp(-r x)}. The demand is the healthy one plus the reads of
 * the missing keys, and the overload ends when the shard serves 90% of it. See
 * journal/explanation.md.
 */
record RefillTime(RunEvents events, Traffic traffic, ShardTraffic shards, KeyCounts keys) {
  private static final double RECOVERED_SHARE = 0.9;

  /** Each step of the integration raises {@code x} by this share, and by at least the minimum. */
  private static final double STEP_SHARE = 0.05;

  private static final double MIN_STEP_SECONDS = 0.01;

  /** Returns 0 if {@code resource} is no shard, or if even a filled cache would overload it. */
  double estimateSeconds(Resource resource, Demand demand) {
    if (resource.tier() != Tier.STORE || !(demand.healthyRate() < demand.capacity())) {
      return 0;
    }
    Interval last = events.getFinalPeriod().trimLastSample();
    double readRate = traffic.getReads().requests().getRate(last);
    double emptiedReadRate =
        getEmptiedShare() * shards.getReads(resource.group()).requests().getRate(last);
    Map<Long, Long> keyCounts = keys.countKeysByRequestCount();
    double seconds = 0;
    double servedSeconds = 0;
    while (true) {
      double queryRate =
          demand.healthyRate()
              + emptiedReadRate * computeMissRatio(keyCounts, readRate * servedSeconds);
      if (!(RECOVERED_SHARE * queryRate > demand.capacity())) {
        return seconds;
      }
      double stepSeconds = Math.max(MIN_STEP_SECONDS, STEP_SHARE * servedSeconds);
      servedSeconds += stepSeconds;
      seconds += stepSeconds * queryRate / demand.capacity();
    }
  }

  private double getEmptiedShare() {
    long emptiedCount =
        events.listFaultsAndRestarts().stream()
            .flatMap(fault -> NodeFigures.findEmptiedCaches(events.samples(), fault).stream())
            .distinct()
            .count();
    return (double) emptiedCount / events.run().countGroups(Tier.CACHE);
  }

  /** Returns the miss ratio of a cache that was empty {@code readCount} filled reads ago. */
  private static double computeMissRatio(Map<Long, Long> keyCounts, double readCount) {
    double totalCount =
        keyCounts.entrySet().stream()
            .mapToDouble(entry -> (double) entry.getKey() * entry.getValue())
            .sum();
    return keyCounts.entrySet().stream()
        .mapToDouble(
            entry -> {
              double keyShare = entry.getKey() / totalCount;
              return entry.getValue() * keyShare * StrictMath.exp(-keyShare * readCount);
            })
        .sum();
  }
}
