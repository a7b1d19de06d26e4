package dev.marisol.checker.verdict;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.population.PopulationTraffic;
import dev.marisol.checker.traffic.BinnedCounter;
import dev.marisol.checker.traffic.KindTraffic;
import dev.marisol.checker.traffic.RequestCounts;
import dev.marisol.checker.traffic.ShardTraffic;
import dev.marisol.checker.traffic.Traffic;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the time from which the goodput of every class of requests stays at 90% of its pre-trigger
 * level. A window starts every 100 ms, so that the result does not depend on their alignment.
 *
 * <p>A window lasts 1 s. For sparse traffic it widens until it holds 200 requests, or lasts 10 s
 * and holds 20, or lasts 60 s. It fails only if it lost at least three requests, or all of them.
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

  private static final int FINAL_SAMPLE_SIZE = 10;

  private final Traffic traffic;
  private final ShardTraffic shards;
  private final Interval preTrigger;
  private final List<RequestCounts> requestClasses;
  private final List<PopulationTraffic> populations;
  private final int recoveryWindowEndBin;
  private final int triggerEndBin;
  private final int endBin;

  /** All arguments leave out the unwelcome populations. */
  RecoveryTime(
      RunEvents events,
      Traffic traffic,
      ShardTraffic shards,
      List<KindTraffic> kinds,
      List<PopulationTraffic> populations) {
    this.populations = populations;
    this.shards = shards;
    requestClasses =
        kinds.isEmpty()
            ? List.of(traffic.getReads(), traffic.getBookings())
            : kinds.stream().map(kind -> kind.traffic().getRequests()).toList();
    recoveryWindowEndBin = BinnedCounter.toBin(events.getRecoveryWindow().endNanos());
    triggerEndBin = toNextBin(events.getTrigger().endNanos());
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

  /**
   * Returns the start of the first second from {@code fromNanos} on in which goodput was at its
   * recovered level, or {@code latestNanos} if that is earlier. Its first bin must be healthy too,
   * since a second passes although it begins with the last 100 ms of an outage.
   */
  long findFirstHealthySecond(long fromNanos, long latestNanos) {
    for (int bin = toNextBin(fromNanos); bin * BinnedCounter.BIN_NANOS < latestNanos; bin++) {
      if (isHealthy(toInterval(bin, bin + 1))
          && isHealthy(toInterval(bin, bin + MIN_WINDOW_BINS))) {
        return bin * BinnedCounter.BIN_NANOS;
      }
    }
    return latestNanos;
  }

  /** Returns whether goodput was at its recovered level in the second before {@code timeNanos}. */
  boolean isHealthyBefore(long timeNanos) {
    return isHealthy(Interval.createEndingAt(timeNanos, Nanos.SECOND));
  }

  private boolean isHealthy(Interval period) {
    return Stream.of(traffic.getReads(), traffic.getBookings())
            .noneMatch(
                counts -> counts.getGoodput(period) < RECOVERED_SHARE * getPreTriggerLevel(counts))
        && IntStream.range(0, shards.getShardCount())
            .noneMatch(shard -> shards.isCollapsed(shard, period));
  }

  /**
   * Returns the end of the last collapse of {@code shard} after {@code fromNanos}, or {@code
   * fromNanos} without one. One shard of many can be collapsed while the whole chain is above 90%.
   */
  long findShardRecoveryNanos(int shard, long fromNanos) {
    long recoveryNanos = fromNanos;
    for (RequestCounts counts : List.of(shards.getReads(shard), shards.getBookings(shard))) {
      for (int startBin = endBin - 1; startBin >= toNextBin(recoveryNanos); startBin--) {
        if (counts.countLost(toInterval(startBin, startBin + 1)) > 0
            && ShardTraffic.isCollapsed(counts, findShardWindow(counts, startBin))) {
          recoveryNanos = findOutageEndNanos(counts, startBin, ShardTraffic.COLLAPSED_GOODPUT);
        }
      }
    }
    return recoveryNanos;
  }

  /** Widens the window at {@code startBin} until it has enough requests to show a collapse. */
  private Interval findShardWindow(RequestCounts counts, int startBin) {
    int end = startBin + MIN_WINDOW_BINS;
    long requestCount = counts.requests().sumBins(startBin, end);
    while (requestCount < 2 * ShardTraffic.MIN_LOST_COUNT - 1 && end - startBin < MAX_WINDOW_BINS) {
      requestCount += counts.requests().sumBins(end, end + 1);
      end++;
    }
    return toInterval(startBin, end);
  }

  /**
   * Returns when the outage in the last failing window, which starts at {@code startBin}, ended.
   * The next window passes although it may still begin within that outage.
   */
  private long findOutageEndNanos(RequestCounts counts, int startBin, double minGoodput) {
    int outageEndBin = startBin + 1;
    for (int bin = outageEndBin; bin < endBin; bin++) {
      double goodput = counts.getGoodput(toInterval(bin, bin + 1));
      if (goodput >= minGoodput) {
        break;
      }
      outageEndBin = Double.isNaN(goodput) ? outageEndBin : bin + 1;
    }
    return outageEndBin * BinnedCounter.BIN_NANOS;
  }

  /**
   * Returns why the last requests of a class cannot show that it recovered, if they cannot. Two
   * losses never fail a window, so a class must also reach its level in a sample of its own: the
   * requests after the recovery window, or the last ten after the trigger if those are more.
   */
  Optional<String> findMissingEvidence(RequestCounts counts, int minRequestCount) {
    int startBin = Math.min(recoveryWindowEndBin, endBin);
    long requestCount = counts.requests().sumBins(startBin, endBin);
    while (requestCount < FINAL_SAMPLE_SIZE && startBin > triggerEndBin) {
      requestCount += counts.requests().sumBins(startBin - 1, startBin);
      startBin--;
    }
    Interval sample = toInterval(startBin, endBin);
    return requestCount < minRequestCount
            || counts.getGoodput(sample) < RECOVERED_SHARE * getPreTriggerLevel(counts)
        ? Optional.of(
            "%d of the last %d after the trigger were lost"
                .formatted(counts.countLost(sample), requestCount))
        : Optional.empty();
  }

  private static int toNextBin(long timeNanos) {
    return BinnedCounter.toBin(timeNanos + BinnedCounter.BIN_NANOS - 1);
  }

  private static Interval toInterval(int startBin, int endBin) {
    return new Interval(startBin * BinnedCounter.BIN_NANOS, endBin * BinnedCounter.BIN_NANOS);
  }

  private OptionalLong findChainRecoveryNanos(long fromNanos) {
    OptionalLong latestNanos = OptionalLong.of(fromNanos);
    for (RequestCounts counts : requestClasses) {
      if (latestNanos.isPresent()) {
        latestNanos = findRecoveryNanos(counts, latestNanos.getAsLong());
      }
    }
    for (PopulationTraffic population : populations) {
      if (latestNanos.isPresent()) {
        latestNanos = findRecoveryNanos(population, latestNanos.getAsLong());
      }
    }
    return latestNanos;
  }

  /**
   * Returns when the requests of {@code population}, those of each of its steps, and its journeys
   * had all recovered, at {@code fromNanos} or later, or nothing.
   *
   * <p>Journeys count by their start. Those that started just before the trigger meet it, so their
   * own pre-trigger level would be too low. The level is instead the chance that all requests of a
   * journey are answered at the pre-trigger goodput.
   */
  OptionalLong findRecoveryNanos(PopulationTraffic population, long fromNanos) {
    RequestCounts requests = population.getTraffic().getRequests();
    OptionalLong latestNanos = findRecoveryNanos(requests, fromNanos);
    for (RequestCounts step : population.getSteps()) {
      if (latestNanos.isPresent()) {
        latestNanos = findRecoveryNanos(step, latestNanos.getAsLong());
      }
    }
    double journeyLevel =
        StrictMath.pow(
            getPreTriggerLevel(requests), population.getPopulation().countRequestsPerStart());
    return latestNanos.isEmpty()
        ? latestNanos
        : findRecoveryNanos(
            population.getJourneys().getStarts(), journeyLevel, latestNanos.getAsLong());
  }

  /** Returns when one class recovered, at {@code fromNanos} or later, or nothing. */
  OptionalLong findRecoveryNanos(RequestCounts counts, long fromNanos) {
    return findRecoveryNanos(counts, getPreTriggerLevel(counts), fromNanos);
  }

  private OptionalLong findRecoveryNanos(RequestCounts counts, double level, long fromNanos) {
    // The window before the first shows an outage that lasts only one bin past fromNanos.
    int firstBin = Math.max(0, toNextBin(fromNanos) - 1);
    int lastBin = counts.requests().sumAll() == 0 ? -1 : endBin - MIN_WINDOW_BINS;
    for (int startBin = lastBin; startBin >= firstBin; startBin--) {
      if (isBelowLevel(counts, findWindow(counts, startBin), level)) {
        long recoveryNanos = findOutageEndNanos(counts, startBin, RECOVERED_SHARE * level);
        if (recoveryNanos == (firstBin + 1) * BinnedCounter.BIN_NANOS) {
          break;
        }
        return BinnedCounter.toBin(recoveryNanos) > recoveryWindowEndBin
            ? OptionalLong.empty()
            : OptionalLong.of(recoveryNanos);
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
    return toInterval(start, end);
  }

  private double getPreTriggerLevel(RequestCounts counts) {
    boolean pooled = countRequests(counts, preTrigger) < MIN_REQUEST_COUNT;
    return (pooled ? traffic.getRequests() : counts).getGoodput(preTrigger);
  }

  private static long countRequests(RequestCounts counts, Interval interval) {
    return counts.requests().sumInterval(interval);
  }
}
