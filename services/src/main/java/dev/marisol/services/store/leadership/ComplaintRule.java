package dev.marisol.services.store.leadership;

import java.util.HashMap;
import java.util.Map;

/**
 * Prefers a follower to which callers keep complaining that they cannot reach the leader. It counts
 * the leader's own ticks, so the complaints that arrive together after a stall count once.
 */
final class ComplaintRule implements TransferRule {
  private static final int REQUIRED_TICK_COUNT = 4;
  private static final int MAX_GAP_TICKS = 6;

  private record Streak(long lastTick, int tickCount) {}

  private final Map<Integer, Streak> streaks = new HashMap<>();
  private long tick;

  void recordComplaint(int follower) {
    streaks.merge(
        follower,
        new Streak(tick, 1),
        (streak, first) ->
            streak.lastTick() == tick ? streak : new Streak(tick, streak.tickCount() + 1));
  }

  @Override
  public void onTick() {
    tick++;
    streaks.values().removeIf(streak -> tick - streak.lastTick() > MAX_GAP_TICKS);
  }

  @Override
  public boolean prefersFollower(int follower) {
    Streak streak = streaks.get(follower);
    return streak != null && streak.tickCount() >= REQUIRED_TICK_COUNT;
  }
}
