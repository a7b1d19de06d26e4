package dev.marisol.controls.admission;

import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a gate's workers between its partitions, max-min fairly: a free worker goes to the waiting
 * partition that holds the fewest for its weight. Not thread-safe.
 *
 * <p>That alone would make a fast route wait for a slow one's completion. So under an adaptive
 * limit a partition below its share starts at once if others hold more than theirs. A fixed limit
 * is never exceeded; instead no partition may take its last tenth.
 */
final class PartitionTable {
  /** Further names share the default partition. */
  static final int MAX_PARTITION_COUNT = 256;

  private static final int FIXED_RESERVE_DIVISOR = 10;

  /** A route that is this many times faster than another is not in its bottleneck's queue. */
  private static final int INDEPENDENT_LATENCY_RATIO = 10;

  /** A route with at most the workers over this had no part in an overload. */
  private static final int OVERLOAD_SHARE_DIVISOR = 10;

  private final ConcurrencyLimit bounds;
  private final Supplier<Partition> partitionFactory;
  private final Map<String, Partition> partitionsByName = new HashMap<>();
  private final Set<Partition> activePartitions = new LinkedHashSet<>();
  private int workerCount;
  private int hungCount;
  private int waitingCount;

  PartitionTable(ConcurrencyLimit bounds, Supplier<Partition> partitionFactory) {
    this.bounds = bounds;
    this.partitionFactory = partitionFactory;
  }

  Partition getPartition(String name) {
    boolean hasRoom =
        partitionsByName.size() < MAX_PARTITION_COUNT || partitionsByName.containsKey(name);
    return partitionsByName.computeIfAbsent(
        hasRoom ? name : AdmissionRequest.DEFAULT_PARTITION, unused -> partitionFactory.get());
  }

  List<AdmissionController> getControllers() {
    return partitionsByName.values().stream().map(partition -> partition.controller).toList();
  }

  List<String> findLongWaitRoutes(long nowNanos) {
    return partitionsByName.entrySet().stream()
        .filter(entry -> entry.getValue().hasLongWaits(nowNanos))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns whether a route that is in use, and not in {@code excludedRoutes}, is delayed, or any
   * may have a backlog.
   */
  boolean hasDelayedRoute(Set<String> excludedRoutes, long nowNanos) {
    return partitionsByName.entrySet().stream()
        .filter(entry -> !entry.getValue().isIdle())
        .anyMatch(
            entry ->
                entry.getValue().lateQueueDetector.isTesting(nowNanos)
                    || (!excludedRoutes.contains(entry.getKey())
                        && entry.getValue().delayDetector.isDelayed()));
  }

  /** Notes which routes can have caused the limit that the gate has just found. */
  void recordOverload() {
    for (Partition partition : partitionsByName.values()) {
      partition.wasAbsentFromOverload =
          partition.runningPermits.size() <= workerCount / OVERLOAD_SHARE_DIVISOR
              || partition.controller.getServiceTimeNanos() == 0;
    }
  }

  /** Returns whether a route other than {@code excluded} has been shed after {@code timeNanos}. */
  boolean hasShedOtherRoute(Partition excluded, long timeNanos) {
    return partitionsByName.values().stream()
        .anyMatch(other -> other != excluded && other.shedNanos - timeNanos > 0);
  }

  int getWorkerCount() {
    return workerCount;
  }

  int getWaitingCount() {
    return waitingCount;
  }

  void setRunning(GatePermit permit, boolean isRunning) {
    Set<GatePermit> permits = permit.partition.runningPermits;
    if (isRunning ? permits.add(permit) : permits.remove(permit)) {
      workerCount += isRunning ? 1 : -1;
      updateActivity(permit.partition);
    }
  }

  int getHungCount() {
    return hungCount;
  }

  void setHung(GatePermit permit, boolean isHung) {
    Set<GatePermit> permits = permit.partition.hungPermits;
    if (isHung ? permits.add(permit) : permits.remove(permit)) {
      hungCount += isHung ? 1 : -1;
    }
  }

  /** Hung requests count against the configured maximum, but not against the adaptive limit. */
  boolean isBelowMaximum() {
    return workerCount + hungCount < bounds.max();
  }

  void addWaiter(GatePermit permit) {
    permit.partition.waiters.add(permit);
    waitingCount++;
    updateActivity(permit.partition);
  }

  void removeWaiter(GatePermit permit) {
    permit.partition.waiters.remove(permit);
    waitingCount--;
    updateActivity(permit.partition);
  }

  boolean hasFreeWorker(Partition partition, int limit) {
    if (bounds.isFixed()) {
      int reserve =
          partitionsByName.size() > 1 && limit > 1 ? Math.max(1, limit / FIXED_RESERVE_DIVISOR) : 0;
      return workerCount < limit && partition.runningPermits.size() < limit - reserve;
    }
    return isBelowMaximum() && (workerCount < limit || isBelowShare(partition, limit));
  }

  /** Returns whether {@code partition} lacks its share only because others exceed theirs. */
  private boolean isBelowShare(Partition partition, int limit) {
    long totalWeight = partition.isIdle() ? partition.weight : 0;
    for (Partition other : activePartitions) {
      totalWeight += other.weight;
    }
    long withinShareCount = 0;
    for (Partition other : activePartitions) {
      withinShareCount +=
          Math.min(other.runningPermits.size(), other.computeShare(limit, totalWeight));
    }
    return partition.runningPermits.size() < partition.computeShare(limit, totalWeight)
        && withinShareCount < limit;
  }

  /** Returns whether {@code partition} has at least half as many requests as any, by weight. */
  boolean isAmongLargest(Partition partition) {
    return partitionsByName.values().stream()
        .allMatch(
            other ->
                2L * partition.getRequestCount() * other.weight
                    >= other.getRequestCount() * partition.weight);
  }

  /**
   * Returns whether a request would take a worker from a full queue of a higher priority in another
   * partition. Unless it is background work, a request of a far faster route does not.
   */
  boolean displacesHigherPriority(Partition partition, RequestContext context, long nowNanos) {
    if (waitingCount == partition.waiters.size()) {
      return false;
    }
    long serviceNanos = partition.getConfirmedServiceNanos(nowNanos);
    for (Partition other : activePartitions) {
      if (other != partition
          && !other.waiters.isEmpty()
          && other.controller.isOverloadedAbove(context.priority(), context.deadline())
          && (context.priority().equals(Priority.BACKGROUND)
              || INDEPENDENT_LATENCY_RATIO * serviceNanos > other.getLatencyNanos(nowNanos))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the waiter that gets the next worker, or null if none may start. */
  @Nullable GatePermit findNextWaiter(int limit) {
    if (waitingCount == 0) {
      return null;
    }
    Partition next = null;
    for (Partition partition : activePartitions) {
      if (!partition.waiters.isEmpty() && (next == null || isServedBefore(partition, next))) {
        next = partition;
      }
    }
    return next != null && hasFreeWorker(next, limit) ? next.getOldestWaiter() : null;
  }

  private static boolean isServedBefore(Partition partition, Partition other) {
    long excess =
        partition.runningPermits.size() * other.weight
            - other.runningPermits.size() * partition.weight;
    return excess != 0
        ? excess < 0
        : partition.getOldestWaiter().arrivalNanos - other.getOldestWaiter().arrivalNanos < 0;
  }

  private void updateActivity(Partition partition) {
    if (partition.isIdle()) {
      activePartitions.remove(partition);
    } else {
      activePartitions.add(partition);
    }
  }
}
