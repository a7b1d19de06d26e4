package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the time from which the goodput of reads and of bookings stays at 90% of its pre-trigger
 * level. A window starts every 100 ms, so that the result does not depend on their alignment.
 */
final class RecoveryTime {
  private static final double RECOVERED_SHARE = 0.9;
  private static final int MIN_REQUEST_COUNT = 200;
  private static final int MIN_WINDOW_BINS = 10;
  private static final int MAX_WINDOW_BINS = 100;

  private final Traffic traffic;
  private final ShardTraffic shards;
  private final Interval preTrigger;
  private final int endBin;

  RecoveryTime(RunEvents events, Traffic traffic, ShardTraffic shards) {
    this.shards = shards;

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
    int firstBin = BinnedCounter.toBin(fromNanos + BinnedCounter.BIN_NANOS - 1);
    for (int startBin = endBin - MIN_WINDOW_BINS; startBin >= firstBin; startBin--) {
      for (RequestCounts requestClass : List.of(traffic.getReads(), traffic.getBookings())) {
        boolean pooled =
            countRequests(requestClass, findWindow(requestClass, startBin)) < MIN_REQUEST_COUNT;
        RequestCounts counts = pooled ? traffic.getRequests() : requestClass;
        Interval window = findWindow(counts, startBin);
        if (counts.getGoodput(window) < RECOVERED_SHARE * getPreTriggerLevel(counts)) {
          return BinnedCounter.toBin(window.endNanos()) == endBin
              ? OptionalLong.empty()
              : OptionalLong.of((startBin + 1) * BinnedCounter.BIN_NANOS);
        }
      }
    }
    return OptionalLong.of(fromNanos);
  }

  /** Widens the window at {@code startBin} forward, and backward once it meets the run's end. */
  private Interval findWindow(RequestCounts counts, int startBin) {
    int start = startBin;
    int end = startBin + MIN_WINDOW_BINS;
    long requestCount = counts.requests().sumBins(start, end);
    while (requestCount < MIN_REQUEST_COUNT && end - start < MAX_WINDOW_BINS) {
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
