package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Measures how long each other member has left this replica's Raft requests unanswered. A member is
 * silent whether its process has ended, its host is cut off, or it cannot pass its start-up gate.
 *
 * <p>A silence outlasts this replica's terms, so that changes of leader do not postpone a repair.
 * Only a leader that has had a quorum for a second reports one: by then it has asked every member
 * again, and it is not the one that is cut off.
 */
final class SilenceDetector {
  private static final long MIN_SERVING_NANOS = SECONDS.toNanos(1);

  private final Map<Member, Long> silentSinceNanos = new HashMap<>();
  private long servingNanos;

  void recordRequest(Member member, long nowNanos) {
    if (!silentSinceNanos.containsKey(member)) {
      silentSinceNanos.put(member, nowNanos);
    }
  }

  /** Called when {@code member} responds, and when another machine becomes that member. */
  void endSilence(Member member) {
    silentSinceNanos.remove(member);
  }

  /** Counts ticks and not the clock, so that a pause of this replica is no time of serving. */
  void onTick(boolean isServing) {
    servingNanos = isServing ? servingNanos + ReplicaTiming.TICK_NANOS : 0;
  }

  /** Returns the member that has been silent longest, if this replica may report it. */
  Optional<Silence> findLongestSilence(long nowNanos) {
    return silentSinceNanos.entrySet().stream()
        .filter(since -> servingNanos >= MIN_SERVING_NANOS)
        .map(since -> new Silence(since.getKey().replica(), nowNanos - since.getValue()))
        .max(Comparator.comparingLong(Silence::durationNanos));
  }
}
