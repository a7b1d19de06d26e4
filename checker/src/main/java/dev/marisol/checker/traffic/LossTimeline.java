package dev.marisol.checker.traffic;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.result.LossCause;
import dev.marisol.checker.summary.SummaryMerger;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Over time, the lost requests by cause, and the failed first attempts by the nodes on their path.
 */
public final class LossTimeline {

  private final BinnedCounter failures = new BinnedCounter();
  private final Map<LossCause, BinnedCounter> countsByCause = new EnumMap<>(LossCause.class);
  private final Map<RunDescription.Tier, List<BinnedCounter>> countsByTier =
      new EnumMap<>(RunDescription.Tier.class);

  /** Counts the lost request that {@code deciding} decided. */
  public void addLoss(Attempt deciding) {
    getCounter(LossCounts.getCause(deciding.outcome())).increment(deciding.arrivalNanos());
  }

  /** Counts a failed first attempt. A retry says less, since it turns to another gateway. */
  public void addFailure(Attempt first, boolean booking) {
    long timeNanos = first.arrivalNanos();
    failures.increment(timeNanos);
    getCounter(RunDescription.Tier.GATEWAY, first.gateway()).increment(timeNanos);
    getCounter(RunDescription.Tier.STORE, first.shard()).increment(timeNanos);
    if (!booking && first.cache() != Attempt.UNKNOWN_NODE) {
      getCounter(RunDescription.Tier.CACHE, first.cache()).increment(timeNanos);
    }
  }

  public void mergeSummary(SummaryMerger merger) {
    failures.mergeSummary(merger);
    for (LossCause cause : LossCause.values()) {
      getCounter(cause).mergeSummary(merger);
    }
    for (RunDescription.Tier tier : RunDescription.Tier.values()) {
      int groupCount =
          merger.exchangeSize(
              countsByTier.getOrDefault(tier, List.of()).size(), RunDescription.MAX_PROCESS_COUNT);
      for (int group = 0; group < groupCount; group++) {
        getCounter(tier, group).mergeSummary(merger);
      }
    }
  }

  public BinnedCounter getCounter(LossCause cause) {
    return countsByCause.computeIfAbsent(cause, unused -> new BinnedCounter());
  }

  /** Returns all failed first attempts. */
  public BinnedCounter getFailures() {
    return failures;
  }

  /** Returns the failed first attempts of one gateway, cache node or shard. */
  public BinnedCounter getCounter(RunDescription.Tier tier, int group) {
    List<BinnedCounter> groups = countsByTier.computeIfAbsent(tier, unused -> new ArrayList<>());
    while (groups.size() <= group) {
      groups.add(new BinnedCounter());
    }
    return groups.get(group);
  }
}
