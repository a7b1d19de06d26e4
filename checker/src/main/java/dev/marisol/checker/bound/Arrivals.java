package dev.marisol.checker.bound;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Outcome;
import dev.marisol.checker.summary.SummaryMerger;
import dev.marisol.checker.traffic.KeyAccumulator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The requests of one or more histories, divided into those that no path can answer in time and the
 * demand of the others on each resource. No reply of the chain affects them.
 */
public final class Arrivals {
  private static final long NONE = Long.MAX_VALUE;

  /**
   * The bins of the reads and of the bookings that need one shard. {@code uncommonFirstReads}
   * follow a flush that has left out the edge caches.
   */
  record ShardDemand(
      IntArrayList firstReads, IntArrayList uncommonFirstReads, IntArrayList bookings) {}

  /**
   * The bookings and blocked reads of one key, which can be classified only once all its arrivals
   * are known.
   */
  private static final class KeyArrivals {
    final int shard;
    final LongArrayList bookings = new LongArrayList();
    final LongArrayList strandedBookings = new LongArrayList();

    /** Bookings that are no demand, and may still sell the train out. */
    final LongArrayList dependentBookings = new LongArrayList();

    /** Reads of an uncached key whose own query could not be answered in time. */
    final LongArrayList blockedReads = new LongArrayList();

    KeyArrivals(int shard) {
      this.shard = shard;
    }
  }

  final int[] readCounts;
  final int[] bookingCounts;

  /** Those of {@link #readCounts} that need a booking node despite the edge caches. */
  final int[] uncommonReadCounts;

  final List<ShardDemand> shards;
  long unreachableReads;
  long unreachableUncommonReads;
  long unreachableBookings;

  private final LossBound chain;
  private final long timeoutNanos;
  private final boolean limitsForwardedReads;
  private final Refills refills;
  private final Refills uncommonRefills;
  private final UncommonReads uncommonReads;
  private final Long2ObjectOpenHashMap<KeyArrivals> arrivalsByKey = new Long2ObjectOpenHashMap<>();

  /**
   * The first request of each uncached key, as the minimum of (2 * arrivalNanos + isNoOpenRead) *
   * shardCount + shard. An open read is one whose own query can be answered in time.
   */
  private final KeyAccumulator firstRequests = new KeyAccumulator(Math::min);

  Arrivals(LossBound chain) {
    this.chain = chain;
    timeoutNanos = chain.run.riderTimeoutNanos();
    limitsForwardedReads = chain.limitsForwardedReads();
    readCounts = new int[chain.bins.count()];
    uncommonReadCounts = new int[chain.bins.count()];
    refills = new Refills(chain.faults.listCompleteFlushes(chain.gatewayCaches), timeoutNanos);
    uncommonRefills =
        new Refills(chain.faults.listCompleteFlushes(/* gatewayCaches= */ false), timeoutNanos);
    uncommonReads = new UncommonReads(timeoutNanos);
    bookingCounts = new int[chain.bins.count()];
    shards =
        Stream.generate(
                () -> new ShardDemand(new IntArrayList(), new IntArrayList(), new IntArrayList()))
            .limit(chain.shardCount)
            .toList();
  }

  /** Counts the request of {@code first}, its original attempt. */
  public void addRequest(Attempt first, boolean booking) {
    long arrivalNanos = first.arrivalNanos();
    long key = chain.getKey(first);
    boolean isUncached = chain.isUncached(key);
    if (hasFlushes() && !isUncached) {
      selectRefills(key)
          .addRequest(key, first, !booking && isAnswerableRead(first) && canForward(arrivalNanos));
    }
    boolean isOpenRead = false;
    if (booking) {
      KeyArrivals keyArrivals = getKeyArrivals(key, first);
      (isStranded(first) ? keyArrivals.strandedBookings : keyArrivals.bookings).add(arrivalNanos);
    } else if (!isAnswerableRead(first)) {
      unreachableReads++;
    } else if (isUncached
        && chain.routes.getQueryEnd(first.shard(), arrivalNanos) > arrivalNanos + timeoutNanos) {
      getKeyArrivals(key, first).blockedReads.add(arrivalNanos);
    } else {
      isOpenRead = true;
      readCounts[chain.bins.getIndex(arrivalNanos)]++;
      if (limitsForwardedReads && chain.isUncommon(key)) {
        uncommonReads.addRead(key, arrivalNanos, /* isDemand= */ true);
      }
    }
    if (isUncached) {
      addUncachedRequest(key, first, isOpenRead);
    }
  }

  /**
   * Records a request that was sent because of an earlier reply, such as a later step of a journey.
   * Other controls need not receive it, so it is no demand. It can still load its key into a cache
   * or take a seat, which spares other requests the store.
   */
  public void addDependentRequest(Attempt first, boolean booking) {
    long key = chain.getKey(first);
    if (chain.isUncached(key)) {
      addUncachedRequest(key, first, /* isOpenRead= */ false);
    } else if (hasFlushes()) {
      selectRefills(key).addRequest(key, first, /* isAnswerableRead= */ false);
    }
    if (booking) {
      getKeyArrivals(key, first).dependentBookings.add(first.arrivalNanos());
    } else if (limitsForwardedReads && chain.isUncommon(key)) {
      uncommonReads.addRead(key, first.arrivalNanos(), /* isDemand= */ false);
    }
  }

  private boolean hasFlushes() {
    return refills.hasFlushes() || uncommonRefills.hasFlushes();
  }

  /** One list of flushes serves each key, so that no read is counted twice. */
  private Refills selectRefills(long key) {
    return chain.isUncommon(key) && !refills.hasFlushes() ? uncommonRefills : refills;
  }

  private KeyArrivals getKeyArrivals(long key, Attempt first) {
    return arrivalsByKey.computeIfAbsent(key, unused -> new KeyArrivals(first.shard()));
  }

  private void addUncachedRequest(long key, Attempt first, boolean isOpenRead) {
    firstRequests.addValue(
        key, (2 * first.arrivalNanos() + (isOpenRead ? 0 : 1)) * chain.shardCount + first.shard());
  }

  private boolean isAnswerableRead(Attempt first) {
    return !isStranded(first)
        && chain.routes.getCachedReadEnd(first.shard(), first.arrivalNanos())
            <= first.arrivalNanos() + timeoutNanos;
  }

  private boolean canForward(long arrivalNanos) {
    return chain.routes.getForwardedRead().getArrival(arrivalNanos) <= arrivalNanos + timeoutNanos;
  }

  private void classifyUncommonRead(long arrivalNanos) {
    int bin = chain.bins.getIndex(arrivalNanos);
    if (canForward(arrivalNanos)) {
      uncommonReadCounts[bin]++;
    } else {
      readCounts[bin]--;
      unreachableUncommonReads++;
    }
  }

  /** Classifies the remaining requests. All requests of a key are in one history. */
  public void finishHistory() {
    firstRequests.drainEntries(this::classifyReads);
    arrivalsByKey.values().forEach(this::classifyBookings);
    arrivalsByKey.clear();
    refills.drainReads(
        (shard, arrivalNanos) ->
            shards.get(shard).firstReads().add(chain.bins.getIndex(arrivalNanos)));
    uncommonRefills.drainReads(
        (shard, arrivalNanos) ->
            shards.get(shard).uncommonFirstReads().add(chain.bins.getIndex(arrivalNanos)));
    uncommonReads.drainReads(this::classifyUncommonRead);
  }

  public void mergeSummary(SummaryMerger merger) {
    int binCount = chain.bins.count();
    for (int[] counts : List.of(readCounts, uncommonReadCounts, bookingCounts)) {
      merger.addCounts(counts, binCount);
    }
    for (ShardDemand shard : shards) {
      for (IntArrayList bins :
          List.of(shard.firstReads(), shard.uncommonFirstReads(), shard.bookings())) {
        for (long bin :
            merger.exchangeRows(() -> bins.intStream().asLongStream().toArray(), binCount - 1)) {
          bins.add((int) bin);
        }
      }
    }
    unreachableReads = merger.addCount(unreachableReads);
    unreachableUncommonReads = merger.addCount(unreachableUncommonReads);
    unreachableBookings = merger.addCount(unreachableBookings);
  }

  /**
   * Returns whether an uncooperative rider fails before any control can act: it waits out its
   * timeout at a silent gateway, or uses up its retries while every gateway is down.
   */
  private boolean isStranded(Attempt first) {
    if (chain.run.cooperativeRiders()) {
      return false;
    }
    long arrivalNanos = first.arrivalNanos();
    return first.outcome() == Outcome.CONNECTION_ERROR
        ? chain.routes.getFirstConnection(arrivalNanos) > arrivalNanos + chain.retrySpanNanos
        : first.outcome() == Outcome.TIMED_OUT
            && chain.routes.getFirstReply(first.gateway(), arrivalNanos)
                > arrivalNanos + timeoutNanos;
  }

  /** {@code firstRequest} is the value of {@code key} in {@link #firstRequests}. */
  private void classifyReads(long key, long firstRequest) {
    int shard = (int) (firstRequest % chain.shardCount);
    boolean isOpenRead = firstRequest / chain.shardCount % 2 == 0;
    long firstRequestNanos = firstRequest / chain.shardCount / 2;
    if (isOpenRead) {
      shards.get(shard).firstReads().add(chain.bins.getIndex(firstRequestNanos));
    }
    KeyArrivals keyArrivals = arrivalsByKey.get(key);
    if (keyArrivals == null) {
      return;
    }
    long firstAnswerNanos = chain.routes.getQueryEnd(shard, firstRequestNanos);
    for (long arrivalNanos : keyArrivals.blockedReads) {
      if (firstAnswerNanos > arrivalNanos + timeoutNanos) {
        unreachableReads++;
      } else {
        readCounts[chain.bins.getIndex(arrivalNanos)]++;
      }
    }
  }

  private void classifyBookings(KeyArrivals key) {
    unreachableBookings += key.strandedBookings.size();
    LongArrayList all = key.strandedBookings;
    all.addAll(key.bookings);
    all.addAll(key.dependentBookings);
    all.unstableSort(null);
    int seatCount = chain.run.seatCount();
    long firstConflictNanos = all.size() > seatCount ? all.getLong(seatCount) : NONE;
    for (long arrivalNanos : key.bookings) {
      long deadlineNanos = arrivalNanos + timeoutNanos;
      boolean needsStore = deadlineNanos < firstConflictNanos;
      if (chain.routes.getBookingEnd(key.shard, arrivalNanos, needsStore) > deadlineNanos) {
        unreachableBookings++;
        continue;
      }
      int bin = chain.bins.getIndex(arrivalNanos);
      bookingCounts[bin]++;
      if (needsStore) {
        shards.get(key.shard).bookings().add(bin);
      }
    }
  }
}
