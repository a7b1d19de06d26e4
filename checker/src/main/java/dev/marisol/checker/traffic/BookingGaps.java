package dev.marisol.checker.traffic;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.history.Nanos;
import dev.marisol.checker.history.RiderHistoryFormat;
import dev.marisol.checker.summary.SummaryMerger;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds how long each shard went without answering a booking. */
public final class BookingGaps {
  private final List<LongArrayList> answerTimesByShard;

  public BookingGaps(int shardCount) {
    answerTimesByShard = Stream.generate(LongArrayList::new).limit(shardCount).toList();
  }

  public void addBooking(Attempt attempt) {
    if (attempt.outcome().isAnswer()) {
      answerTimesByShard.get(attempt.shard()).add(attempt.endNanos());
    }
  }

  public void mergeSummary(SummaryMerger merger) {
    for (LongArrayList times : answerTimesByShard) {
      times.addElements(
          times.size(), merger.exchangeRows(times::toLongArray, RiderHistoryFormat.MAX_TIME_NANOS));
    }
  }

  /** Returns each shard's longest gap up to {@code endNanos}; NaN if it answered no booking. */
  public List<Double> measureLongestGapsMillis(long endNanos) {
    return answerTimesByShard.stream()
        .map(times -> measureLongestGapMillis(times, endNanos))
        .toList();
  }

  private static double measureLongestGapMillis(LongArrayList times, long endNanos) {
    long longestNanos = 0;
    long previousNanos = 0;
    for (long timeNanos : times.longStream().filter(time -> time < endNanos).sorted().toArray()) {
      longestNanos = Math.max(longestNanos, timeNanos - previousNanos);
      previousNanos = timeNanos;
    }
    return times.isEmpty()
        ? Double.NaN
        : Nanos.toMillis((double) Math.max(longestNanos, endNanos - previousNanos));
  }
}
