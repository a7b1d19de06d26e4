package dev.marisol.checker.traffic;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.history.Attempt;
import dev.marisol.checker.result.LossCause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The lost requests over time, by cause and by the nodes that their attempts were for. */
public final class LossTimeline {

  private final Map<LossCause, BinnedCounter> countsByCause = new EnumMap<>(LossCause.class);
  private final Map<RunDescription.Tier, List<BinnedCounter>> countsByTier =
      new EnumMap<>(RunDescription.Tier.class);

  /** Counts the lost request that {@code deciding} decided. */
  public void addLoss(Attempt deciding, boolean booking) {
    long timeNanos = deciding.arrivalNanos();
    getCounter(LossTally.getCause(deciding.outcome())).increment(timeNanos);
    getCounter(RunDescription.Tier.GATEWAY, deciding.gateway()).increment(timeNanos);
    getCounter(RunDescription.Tier.STORE, deciding.shard()).increment(timeNanos);
    if (!booking && deciding.cache() != Attempt.UNKNOWN_CACHE) {
      getCounter(RunDescription.Tier.CACHE, deciding.cache()).increment(timeNanos);
    }
  }

  public void addAll(LossTimeline other) {
    other.countsByCause.forEach((cause, counts) -> getCounter(cause).addAll(counts));
    other.countsByTier.forEach(
        (tier, groups) -> {
          for (int group = 0; group < groups.size(); group++) {
            getCounter(tier, group).addAll(groups.get(group));
          }
        });
  }

  public BinnedCounter getCounter(LossCause cause) {
    return countsByCause.computeIfAbsent(cause, unused -> new BinnedCounter());
  }

  /** Returns the losses of one gateway, cache node or shard. */
  public BinnedCounter getCounter(RunDescription.Tier tier, int group) {
    List<BinnedCounter> groups = countsByTier.computeIfAbsent(tier, unused -> new ArrayList<>());
    while (groups.size() <= group) {
      groups.add(new BinnedCounter());
    }
    return groups.get(group);
  }
}
