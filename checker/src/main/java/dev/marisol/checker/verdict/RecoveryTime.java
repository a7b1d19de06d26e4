package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the time from which the goodput of every class of requests stays at 90% of its pre-trigger
 * level. A window starts every 100 ms, so that the result does not depend on their alignment.
 */
final class RecoveryTime {
  private static final double RECOVERED_SHARE = 0.9;
  private static final int MIN_REQUEST_COUNT = 200;
  private static final int MIN_WINDOW_BINS = 10;

  /** From this length on, a window needs only {@link #MIN_SPARSE_REQUEST_COUNT} requests. */
  private static final int SPARSE_WINDOW_BINS = 100;

  private static final int MIN_SPARSE_REQUEST_COUNT = 20;
  private static final int MAX_WINDOW_BINS = 600;

  /** A healthy class may lose 1%, so fewer losses can be chance unless they are all requests. */
  private static final int MIN_LOST_COUNT = 3;

  private final Traffic traffic;
  private final ShardTraffic shards;
  private final Interval preTrigger;
  private final List<RequestCounts> requestClasses;
  private final int recoveryWindowEndBin;
  private final int endBin;

  RecoveryTime(RunEvents events, Traffic traffic, ShardTraffic shards, List<KindTraffic> kinds) {
    this.shards = shards;
    requestClasses =
        kinds.isEmpty()
            ? List.of(traffic.getReads(), traffic.getBookings())
            : kinds.stream().map(kind -> kind.traffic().getRequests()).toList();
    recoveryWindowEndBin = BinnedCounter.toBin(events.getRecoveryWindow().endNanos());
    this.traffic = traffic;
    preTrigger = events.getPreTriggerPeriod();
    endBin = BinnedCounter.toBin(events.endNanos());
  }

  /**
   * Returns when the chain recovered, at {@code fromNanos} or later, or nothing if it never did.
   */
  OptionalLong findRecoveryNanos(long fromNanos) {
    OptionalLong chainNanos = findChainRecoveryNanos(fromNanos);
    return chainNanos.isEmpty()
        ? chainNanos
        : IntStream.range(0, shards.getShardCount())
            .mapToLong(shard -> findShardRecoveryNanos(shard, chainNanos.getAsLong()))
            .max();
  }

  /** Returns whether goodput was at its recovered level in the second before {@code timeNanos}. */
  boolean isHealthyBefore(long timeNanos) {
    Interval second = Interval.createEndingAt(timeNanos, Nanos.SECOND);
    return Stream.of(traffic.getReads(), traffic.getBookings())
            .noneMatch(
                counts -> counts.getGoodput(second) < RECOVERED_SHARE * getPreTriggerLevel(counts))
        && IntStream.range(0, shards.getShardCount())
            .noneMatch(shard -> shards.isCollapsed(shard, second));
  }

  /** One shard of many can stay collapsed while the whole chain is above 90%. */
  private long findShardRecoveryNanos(int shard, long fromNanos) {
    long timeNanos = fromNanos;
    while (shards.isCollapsed(shard, new Interval(timeNanos, timeNanos + Nanos.SECOND))) {
      timeNanos += BinnedCounter.BIN_NANOS;
    }
    return timeNanos;
  }

  private OptionalLong findChainRecoveryNanos(long fromNanos) {
    OptionalLong latestNanos = OptionalLong.of(fromNanos);
    for (RequestCounts counts : requestClasses) {
      if (latestNanos.isPresent()) {
        latestNanos = findRecoveryNanos(counts, latestNanos.getAsLong());
      }
    }
    return latestNanos;
  }

  /** Returns when one class recovered, at {@code fromNanos} or later, or nothing. */
  OptionalLong findRecoveryNanos(RequestCounts counts, long fromNanos) {
    double level = getPreTriggerLevel(counts);
    int firstBin = BinnedCounter.toBin(fromNanos + BinnedCounter.BIN_NANOS - 1);
    int lastBin = counts.requests().sumAll() == 0 ? -1 : endBin - MIN_WINDOW_BINS;
    for (int startBin = lastBin; startBin >= firstBin; startBin--) {
      if (isBelowLevel(counts, findWindow(counts, startBin), level)) {
        return startBin >= recoveryWindowEndBin
            ? OptionalLong.empty()
            : OptionalLong.of((startBin + 1) * BinnedCounter.BIN_NANOS);
      }
    }
    return OptionalLong.of(fromNanos);
  }

  /** Returns whether the goodput in {@code window} is under 90% of {@code level}, beyond chance. */
  static boolean isBelowLevel(RequestCounts counts, Interval window, double level) {
    return counts.getGoodput(window) < RECOVERED_SHARE * level
        && counts.countLost(window) >= Math.min(MIN_LOST_COUNT, countRequests(counts, window));
  }

  /**
   * Widens the window at {@code startBin} forward. Once it meets the run's end, it widens backward,
   * but not into the recovery window.
   */
  private Interval findWindow(RequestCounts counts, int startBin) {
    int start = startBin;
    int end = startBin + MIN_WINDOW_BINS;
    long requestCount = counts.requests().sumBins(start, end);
    while (requestCount
            < (end - start < SPARSE_WINDOW_BINS ? MIN_REQUEST_COUNT : MIN_SPARSE_REQUEST_COUNT)
        && end - start < MAX_WINDOW_BINS
        && (end < endBin || start > recoveryWindowEndBin)) {
      int addedBin = end < endBin ? end++ : --start;
      requestCount += counts.requests().sumBins(addedBin, addedBin + 1);
    }
    return new Interval(start * BinnedCounter.BIN_NANOS, end * BinnedCounter.BIN_NANOS);
  }

  private double getPreTriggerLevel(RequestCounts counts) {
    boolean pooled = countRequests(counts, preTrigger) < MIN_REQUEST_COUNT;
    return (pooled ? traffic.getRequests() : counts).getGoodput(preTrigger);
  }

  private static long countRequests(RequestCounts counts, Interval interval) {
    return counts.requests().sumInterval(interval);
  }
}
