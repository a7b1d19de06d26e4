package dev.marisol.checker.traffic;

import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.SummaryMerger;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A {@code long} for each (train, day), initially 0. A train's days are adjacent in memory, so the
 * popular keys share few cache lines; a hash map of all keys misses the CPU cache on most lookups.
 */
final class KeyTable {
  private static final int BATCH_SIZE = 256;

  private final Int2ObjectOpenHashMap<long[]> daysByTrain = new Int2ObjectOpenHashMap<>();

  /** Additions wait here, since the cache misses of a short loop overlap. */
  private final int[] pendingTrains = new int[BATCH_SIZE];

  private final int[] pendingDays = new int[BATCH_SIZE];
  private final long[] pendingAmounts = new long[BATCH_SIZE];
  private int pendingCount;

  KeyTable() {
    daysByTrain.defaultReturnValue(LongArrays.EMPTY_ARRAY);
  }

  void addValue(int train, int day, long amount) {
    pendingTrains[pendingCount] = train;
    pendingDays[pendingCount] = day;
    pendingAmounts[pendingCount++] = amount;
    if (pendingCount == BATCH_SIZE) {
      applyPendingAdditions();
    }
  }

  private void applyPendingAdditions() {
    for (int index = 0; index < pendingCount; index++) {
      int day = pendingDays[index];
      ensureDays(pendingTrains[index], day + 1)[day] += pendingAmounts[index];
    }
    pendingCount = 0;
  }

  /** Adds each value of the summary, and returns how many keys were nonzero on both sides. */
  long mergeSummary(SummaryMerger merger) {
    applyPendingAdditions();
    LongArrayList ownRows = new LongArrayList();
    for (var entry : daysByTrain.int2ObjectEntrySet()) {
      long[] days = entry.getValue();
      for (int day = 0; day < days.length; day++) {
        if (days[day] != 0) {
          ownRows.addElements(ownRows.size(), new long[] {entry.getIntKey(), day, days[day]});
        }
      }
    }
    long[] rows =
        merger.exchangeRows(
            ownRows.toLongArray(),
            Integer.MAX_VALUE,
            RiderHistoryFormat.MAX_DAY_COUNT - 1,
            Long.MAX_VALUE);
    long sharedKeyCount = 0;
    for (int index = 0; index < rows.length; index += 3) {
      int day = (int) rows[index + 1];
      long[] days = ensureDays((int) rows[index], day + 1);
      sharedKeyCount += days[day] != 0 ? 1 : 0;
      days[day] += rows[index + 2];
    }
    return sharedKeyCount;
  }

  LongStream streamNonzeroValues() {
    applyPendingAdditions();
    return daysByTrain.values().stream().flatMapToLong(Arrays::stream).filter(value -> value != 0);
  }

  private long[] ensureDays(int train, int dayCount) {
    long[] days = daysByTrain.get(train);
    if (days.length < dayCount) {
      days = LongArrays.grow(days, dayCount);
      daysByTrain.put(train, days);
    }
    return days;
  }
}
