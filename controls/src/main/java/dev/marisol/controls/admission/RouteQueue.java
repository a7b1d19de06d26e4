package dev.marisol.controls.admission;

import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The waiting requests of one route, by rank and then by arrival. The gate's lock guards it. */
final class RouteQueue {
  /** The weight of the latest request in {@link #latencyNanos}. */
  private static final double LATENCY_WEIGHT = 1.0 / 16;

  /** A higher rank overtakes earlier requests once it has waited for this long. */
  private static final long OVERTAKING_NANOS = 1_000_000;

  /** The latency of a route that has started nothing for this long is unknown again. */
  private static final long LATENCY_EXPIRY_NANOS = 5_000_000_000L;

  final RouteLoad load;
  final WaitBudget budget;
  final ShedEstimate shedEstimate;

  /** The recent mean time for which a request kept its slot, or 0 before the first has ended. */
  double latencyNanos;

  private long lastLatencyNanos;
  private long recentLatencyNanos;
  private int endedCount;
  private int waitingCount;
  private final NavigableMap<Integer, Set<GatePermit>> waitersByRank = new TreeMap<>();

  RouteQueue(GateSettings settings, long nowNanos) {
    load = new RouteLoad(settings.healthyTimeoutShare(), nowNanos);
    shedEstimate = new ShedEstimate(settings, nowNanos);
    budget = new WaitBudget(settings.delayLimit(), 1, nowNanos);
  }

  /** Returns the shorter of the last two latencies, which one outlier cannot raise, or else 0. */
  long getRecentLatencyNanos(long nowNanos) {
    return nowNanos - load.lastStartNanos > LATENCY_EXPIRY_NANOS ? 0 : recentLatencyNanos;
  }

  void recordLatency(long nanos) {
    recentLatencyNanos = Math.min(lastLatencyNanos, nanos);
    lastLatencyNanos = nanos;
    endedCount = Math.min(Integer.MAX_VALUE - 1, endedCount) + 1;
    latencyNanos += (nanos - latencyNanos) * Math.max(LATENCY_WEIGHT, 1.0 / endedCount);
  }

  /** Returns the predicted time between two starts of this route, by Little's law. */
  double getStartIntervalNanos() {
    return latencyNanos / Math.max(1, load.runningCount);
  }

  /**
   * Returns the predicted wait of a new request of {@code rank}. It is at least half of the wait so
   * far of the oldest request of that rank, which shows a stall before any latency does.
   */
  double predictWaitNanos(int rank, long nowNanos) {
    int aheadCount = 0;
    for (Set<GatePermit> waiters : waitersByRank.tailMap(rank, true).values()) {
      aheadCount += waiters.size();
    }
    Set<GatePermit> peers = waitersByRank.get(rank);
    long oldestNanos = peers == null ? 0 : nowNanos - peers.iterator().next().arrivalNanos;
    return Math.max(
        (double) Math.max(oldestNanos / 2, load.getStallNanos(nowNanos)),
        (aheadCount + 1) * getStartIntervalNanos());
  }

  int getWaitingCount() {
    return waitingCount;
  }

  void addWaiter(GatePermit permit) {
    waitersByRank.computeIfAbsent(permit.rank, rank -> new LinkedHashSet<>()).add(permit);
    waitingCount++;
  }

  void removeWaiter(GatePermit permit) {
    waitersByRank.computeIfPresent(
        permit.rank,
        (rank, waiters) -> waiters.remove(permit) && waiters.isEmpty() ? null : waiters);
    waitingCount--;
  }

  /** Returns the waiter that starts next. There must be one. */
  GatePermit getNextWaiter(long nowNanos) {
    GatePermit highest = waitersByRank.lastEntry().getValue().iterator().next();
    GatePermit lowest = getLowestWaiter();
    return nowNanos - highest.arrivalNanos < OVERTAKING_NANOS
            && lowest.arrivalNanos - highest.arrivalNanos <= 0
        ? lowest
        : highest;
  }

  /** Returns the oldest waiter of the lowest rank. There must be a waiter. */
  GatePermit getLowestWaiter() {
    return waitersByRank.firstEntry().getValue().iterator().next();
  }
}
