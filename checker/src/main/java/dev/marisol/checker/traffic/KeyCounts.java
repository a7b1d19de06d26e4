package dev.marisol.checker.traffic;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.result.RunResult;
import dev.marisol.checker.summary.SummaryMerger;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts the requests and the lost requests of each key. The queries cover the added summaries. A
 * packed count has the requests in its high half and the lost ones in its low half.
 */
public final class KeyCounts {
  private static final double LEAST_POPULAR_SHARE = 0.1;
  private static final int DAY_COUNT = RiderHistoryFormat.MAX_DAY_COUNT;
  private static final long MAX_KEY = (Integer.MAX_VALUE + 1L) * DAY_COUNT - 1;
  private static final long LOST_MASK = 0xFFFF_FFFFL;

  /** The packed counts of one history, which has a sparse share of the keys. */
  private final KeyAccumulator ownCounts = new KeyAccumulator(Long::sum);

  /** The rows of the summary: the distance from the previous key, the requests, the lost ones. */
  private final LongArrayList ownRows = new LongArrayList();

  private long lastOwnKey;

  /** By train and day, the packed counts of the added summaries, which together are dense. */
  private final Int2ObjectOpenHashMap<long[]> totalsByTrain = new Int2ObjectOpenHashMap<>();

  private long sharedKeyCount;

  /** Counts the request that {@code deciding} decided. */
  public void addRequest(Attempt deciding, boolean answered) {
    ownCounts.addValue(
        (long) deciding.train() * DAY_COUNT + deciding.day(), (1L << 32) + (answered ? 0 : 1));
  }

  /** No request may be added after this. */
  public void mergeSummary(SummaryMerger merger) {
    ownCounts.drainEntries(this::addOwnRow);
    long[] rows = merger.exchangeRows(ownRows::toLongArray, MAX_KEY, Integer.MAX_VALUE, LOST_MASK);
    long key = 0;
    long train = -1;
    long[] days = LongArrays.EMPTY_ARRAY;
    for (int index = 0; index < rows.length; index += 3) {
      key = SummaryMerger.checkRange("key", key + rows[index], MAX_KEY);
      int day = (int) (key % DAY_COUNT);
      if (key / DAY_COUNT != train || day >= days.length) {
        train = key / DAY_COUNT;
        days = ensureDays((int) train, day + 1);
      }
      sharedKeyCount += days[day] != 0 ? 1 : 0;
      days[day] += rows[index + 1] << 32 | rows[index + 2];
    }
  }

  private void addOwnRow(long key, long packedCount) {
    ownRows.add(key - lastOwnKey);
    ownRows.add(packedCount >>> 32);
    ownRows.add(packedCount & LOST_MASK);
    lastOwnKey = key;
  }

  private long[] ensureDays(int train, int dayCount) {
    long[] days = totalsByTrain.getOrDefault(train, LongArrays.EMPTY_ARRAY);
    if (days.length < dayCount) {
      days = LongArrays.grow(days, dayCount);
      totalsByTrain.put(train, days);
    }
    return days;
  }

  /** Returns how many keys occurred in more than one of the added summaries. */
  public long getSharedKeyCount() {
    return sharedKeyCount;
  }

  /** Returns, for each number of requests, how many keys had that number. */
  public Map<Long, Long> countKeysByRequestCount() {
    Map<Long, Long> keyCounts = new TreeMap<>();
    countKeysByPackedCount()
        .forEach((packed, keyCount) -> keyCounts.merge(packed >>> 32, keyCount, Long::sum));
    return keyCounts;
  }

  /** Returns the loss of the least requested keys that together have a tenth of the requests. */
  public RunResult.LossShare measureLeastPopularKeys() {
    NavigableMap<Long, Long> keyCounts = countKeysByPackedCount();
    double targetCount =
        LEAST_POPULAR_SHARE
            * keyCounts.entrySet().stream()
                .mapToLong(entry -> (entry.getKey() >>> 32) * entry.getValue())
                .sum();
    long requestCount = 0;
    long lostCount = 0;
    long previousPopularity = 0;
    for (var entry : keyCounts.entrySet()) {
      long popularity = entry.getKey() >>> 32;
      // Keys of equal popularity are sorted by their loss, so they are all taken or none is.
      if (requestCount >= targetCount && popularity > previousPopularity) {
        break;
      }
      requestCount += popularity * entry.getValue();
      lostCount += (entry.getKey() & LOST_MASK) * entry.getValue();
      previousPopularity = popularity;
    }
    return new RunResult.LossShare(requestCount, lostCount);
  }

  private NavigableMap<Long, Long> countKeysByPackedCount() {
    Long2LongOpenHashMap keyCounts = new Long2LongOpenHashMap();
    for (long[] days : totalsByTrain.values()) {
      for (long packed : days) {
        if (packed != 0) {
          keyCounts.addTo(packed, 1);
        }
      }
    }
    return new TreeMap<>(keyCounts);
  }
}
