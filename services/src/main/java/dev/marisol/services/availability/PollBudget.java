package dev.marisol.services.availability;

import dev.marisol.controls.NanoClock;
import dev.marisol.controls.Priority;
import dev.marisol.controls.RequestContext;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Topology;
import java.util.stream.IntStream;

/**
 * Keeps the polls that go before a shard's queries at their rate in the steady state. A lagging
 * feed's extra polls are background work, except as far as they replace those of a lost relay.
 */
public final class PollBudget {
  private final NanoClock clock;
  private final long windowNanos;
  private final long nanosPerPoll;

  /** The time up to which the budget is spent, at most one window from now. */
  private long spentUntilNanos;

  public PollBudget(Topology topology, long maxStalenessNanos, NanoClock clock) {
    this.clock = clock;
    this.windowNanos = FeedPlan.getRelayIntervalNanos(maxStalenessNanos);
    KeyRouter router = KeyRouter.createInitial(topology);
    int maxCellCount =
        IntStream.range(0, topology.storeShards())
            .map(router.getCells()::countCellsOfShard)
            .max()
            .orElse(1);
    this.nanosPerPoll = windowNanos / maxCellCount / FeedPlan.listRelays(router, 0).size();
    this.spentUntilNanos = clock.nanoTime();
  }

  /** Returns the context in which to serve a poll. */
  public RequestContext prioritizePoll(RequestContext context) {
    long nowNanos = clock.nanoTime();
    long debtNanos = spentUntilNanos - nowNanos;
    if (debtNanos > 0 && context.priority().equals(Priority.BACKGROUND)) {
      return context;
    }
    spentUntilNanos =
        nowNanos + Math.min(windowNanos, Math.max(-windowNanos, debtNanos) + nanosPerPoll);
    return context.withPriority(Priority.NORMAL);
  }
}
