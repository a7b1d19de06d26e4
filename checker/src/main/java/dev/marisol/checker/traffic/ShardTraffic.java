package dev.marisol.checker.traffic;

import dev.marisol.checker.events.Interval;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.result.RunResult.LossShare;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The reads and the bookings of each shard over time. */
public final class ShardTraffic {
  /** Fewer lost requests than this can be chance. */
  public static final int MIN_LOST_COUNT = 5;

  public static final double COLLAPSED_GOODPUT = 0.5;

  /** The reads of shard n at index 2n, and its bookings at 2n + 1. */
  private final List<RequestCounts> counts;

  public ShardTraffic(int shardCount) {
    counts = Stream.generate(RequestCounts::new).limit(2L * shardCount).toList();
  }

  public int getShardCount() {
    return counts.size() / 2;
  }

  public RequestCounts getReads(int shard) {
    return counts.get(2 * shard);
  }

  public RequestCounts getBookings(int shard) {
    return counts.get(2 * shard + 1);
  }

  /** Counts the request that {@code deciding} decided. */
  public void addRequest(Attempt deciding, boolean booking, boolean answered) {
    (booking ? getBookings(deciding.shard()) : getReads(deciding.shard()))
        .addRequest(deciding.arrivalNanos(), answered);
  }

  public List<LossShare> listLossShares() {
    return IntStream.range(0, getShardCount()).mapToObj(this::measureLossShare).toList();
  }

  private LossShare measureLossShare(int shard) {
    long requestCount =
        getReads(shard).requests().sumAll() + getBookings(shard).requests().sumAll();
    long answeredCount =
        getReads(shard).answered().sumAll() + getBookings(shard).answered().sumAll();
    return new LossShare(requestCount, requestCount - answeredCount);
  }

  public void mergeSummary(SummaryMerger merger) {
    counts.forEach(each -> each.mergeSummary(merger));
  }

  /**
   * Returns whether {@code shard} lost most of its reads or of its bookings in {@code interval}.
   */
  public boolean isCollapsed(int shard, Interval interval) {
    return isCollapsed(getReads(shard), interval) || isCollapsed(getBookings(shard), interval);
  }

  /** The same for the reads or the bookings of one shard. */
  public static boolean isCollapsed(RequestCounts counts, Interval interval) {
    return counts.countLost(interval) >= MIN_LOST_COUNT
        && counts.getGoodput(interval) < COLLAPSED_GOODPUT;
  }
}
