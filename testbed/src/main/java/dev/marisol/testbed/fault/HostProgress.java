package dev.marisol.testbed.fault;

import static java.util.Objects.requireNonNull;

import dev.marisol.testbed.load.LoadCounts;

/**
 * The live figures of one host, or the sum of several. No verdict depends on them.
 *
 * @param second the end of the second that the other figures cover, from time zero
 * @param totals the counts since time zero
 * @param counts the counts in that second
 * @param storeBusySeconds the busy share of that second, summed over the shards
 */
public record HostProgress(
    long second,
    LoadCounts totals,
    LoadCounts counts,
    double hitCount,
    double missCount,
    double storeBusySeconds) {
  public static final HostProgress NONE =
      new HostProgress(0, LoadCounts.NONE, LoadCounts.NONE, 0, 0, 0);

  /** The figures of another host may be this many seconds late, and still count. */
  private static final long MAX_DELAY_SECONDS = 2;

  public HostProgress {
    requireNonNull(totals, "totals");
    requireNonNull(counts, "counts");
  }

  public boolean isRecentAt(long currentSecond) {
    return second >= currentSecond - MAX_DELAY_SECONDS;
  }

  /** Adds {@code other}, or only its totals if it has stopped reporting. */
  public HostProgress add(HostProgress other) {
    HostProgress recent = other.isRecentAt(second) ? other : NONE;
    return new HostProgress(
        second,
        totals.add(other.totals),
        counts.add(recent.counts),
        hitCount + recent.hitCount,
        missCount + recent.missCount,
        storeBusySeconds + recent.storeBusySeconds);
  }
}
