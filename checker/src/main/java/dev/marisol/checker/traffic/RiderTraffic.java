package dev.marisol.checker.traffic;

import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.summary.SummaryMerger;

/** The traffic of a set of riders, as a whole and by shard. */
public record RiderTraffic(Traffic total, ShardTraffic shards) {
  public RiderTraffic(int shardCount) {
    this(new Traffic(), new ShardTraffic(shardCount));
  }

  /** Counts the request that {@code deciding} decided. */
  public void addRequest(Attempt deciding, boolean booking, boolean answered) {
    total.addRequest(deciding, booking, answered);
    shards.addRequest(deciding, booking, answered);
  }

  public void mergeSummary(SummaryMerger merger) {
    total.mergeSummary(merger);
    shards.mergeSummary(merger);
  }
}
