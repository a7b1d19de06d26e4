package dev.marisol.checker.events;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A union of closed intervals, searched in logarithmic time. Immutable. */
public final class IntervalSet {
  private final long[] starts;

  /** For each start, the latest end of the intervals that start no later. */
  private final long[] latestEnds;

  public IntervalSet(List<Interval> intervals) {
    List<Interval> sorted =
        intervals.stream().sorted(Comparator.comparingLong(Interval::startNanos)).toList();
    starts = sorted.stream().mapToLong(Interval::startNanos).toArray();
    latestEnds = sorted.stream().mapToLong(Interval::endNanos).toArray();
    for (int index = 1; index < latestEnds.length; index++) {
      latestEnds[index] = Math.max(latestEnds[index], latestEnds[index - 1]);
    }
  }

  public boolean overlaps(long fromNanos, long toNanos) {
    int found = Arrays.binarySearch(starts, toNanos);
    int startedCount = -found - 1;
    return found >= 0 || (startedCount > 0 && latestEnds[startedCount - 1] >= fromNanos);
  }
}
