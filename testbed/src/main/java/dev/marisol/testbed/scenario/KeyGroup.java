package dev.marisol.testbed.scenario;

import dev.marisol.services.settings.Inventory;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of a range of trains on a range of days. Each group has its own seeded arrivals, and is
 * the unit in which keys are assigned to load generators. See journal/arrival-streams.md.
 */
public record KeyGroup(Range trains, Range days) {
  /** The trains, and also the days, are divided into at least this many ranges. */
  private static final int MIN_RANGE_COUNT = 32;

  /** With few days the trains are divided more finely, and the reverse, to reach this count. */
  private static final int MIN_GROUP_COUNT = 1024;

  /** The ranks from {@code start} up to, but not including, {@code end}. */
  public record Range(int start, int end) {}

  public int countKeys() {
    return (trains.end() - trains.start()) * (days.end() - days.start());
  }

  /**
   * Divides all keys into at most about 2,000 groups. They depend only on the size of {@code
   * inventory}. The most popular trains and days have a range each, so that under any skew no group
   * has much more load than one key or than an even share.
   */
  public static List<KeyGroup> listGroups(Inventory inventory) {
    List<Range> dayRanges = listRanges(inventory.days(), inventory.trains());
    List<KeyGroup> groups = new ArrayList<>();
    for (Range trains : listRanges(inventory.trains(), inventory.days())) {
      dayRanges.forEach(days -> groups.add(new KeyGroup(trains, days)));
    }
    return groups;
  }

  /** The ranges grow geometrically from one rank to {@code rankCount / minRangeCount} ranks. */
  private static List<Range> listRanges(int rankCount, int otherRankCount) {
    int minRangeCount = Math.max(MIN_RANGE_COUNT, MIN_GROUP_COUNT / otherRankCount);
    List<Range> ranges = new ArrayList<>();
    for (int start = 0; start < rankCount; ) {
      int length = (int) Math.max(1, Math.min(8L * start, rankCount) / minRangeCount);
      int end = Math.min(start + length, rankCount);
      ranges.add(new Range(start, end));
      start = end;
    }
    return ranges;
  }
}
