package dev.marisol.services.store.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.marisol.services.store.disk.Generations;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures how long each other member has left this replica's Raft requests unanswered. A member is
 * silent whether its process has ended, its host is cut off, or it cannot pass its start-up gate.
 *
 * <p>Only a leader's request begins a silence. It outlasts this replica's terms, so that changes of
 * leader do not postpone a repair; meanwhile the replica probes the member to find its end. Only a
 * leader that has had a quorum for a second reports one: by then it has asked every member again,
 * and it is not the one that is cut off.
 */
final class SilenceDetector {
  private static final long MIN_SERVING_NANOS = SECONDS.toNanos(1);

  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** The rest of a longer time between two ticks is a pause of this replica, and no silence. */
  private static final long MAX_TICK_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final List<Member> members;
  private final Map<Member, Long> silentSinceNanos = new HashMap<>();
  private Generations generations = Generations.ORIGINAL;
  private long servingNanos;
  private long lastTickNanos;
  private long lastProbeNanos;
  private volatile Silence longestSilence = Silence.NONE;

  /** {@code members} are the other members of the shard. */
  SilenceDetector(Collection<Member> members) {
    this.members = List.copyOf(members);
  }

  void recordRequest(Member member, long nowNanos) {
    if (!silentSinceNanos.containsKey(member)) {
      silentSinceNanos.put(member, nowNanos);
    }
  }

  void recordResponse(Member member) {
    silentSinceNanos.remove(member);
  }

  /** A leader waits for a response, since a member may answer probes and refuse its requests. */
  void recordRecoveredProbeReply(Member member) {
    if (servingNanos == 0) {
      recordResponse(member);
    }
  }

  /** Returns the silent members that are due for a probe, since this replica no longer leads. */
  List<Member> takeMembersToProbe(long nowNanos) {
    if (servingNanos > 0 || silentSinceNanos.isEmpty()) {
      lastProbeNanos = nowNanos;
    }
    if (nowNanos - lastProbeNanos < PROBE_INTERVAL_NANOS) {
      return List.of();
    }
    lastProbeNanos = nowNanos;
    return members.stream().filter(silentSinceNanos::containsKey).toList();
  }

  /**
   * Ends the silence of each member that {@code committed} gives another machine. Counts ticks and
   * not the clock, so that a pause of this replica is no time of serving.
   */
  void onTick(boolean isServing, Generations committed, long nowNanos) {
    long pauseNanos = nowNanos - lastTickNanos - MAX_TICK_INTERVAL_NANOS;
    if (pauseNanos > 0) {
      silentSinceNanos.replaceAll((member, nanos) -> Math.min(nowNanos, nanos + pauseNanos));
    }
    lastTickNanos = nowNanos;
    if (committed.isAheadOf(generations)) {
      silentSinceNanos
          .keySet()
          .removeIf(
              member ->
                  committed.getGeneration(member.replica())
                      > generations.getGeneration(member.replica()));
      generations = committed;
    }
    servingNanos = isServing ? servingNanos + ReplicaTiming.TICK_NANOS : 0;
    longestSilence = servingNanos < MIN_SERVING_NANOS ? Silence.NONE : findLongestSilence(nowNanos);
  }

  /** Returns the silence that this replica reports as of its last tick. Thread-safe. */
  Silence getLongestSilence() {
    return longestSilence;
  }

  private Silence findLongestSilence(long nowNanos) {
    Silence longest = Silence.NONE;
    for (Member member : members) {
      long durationNanos = nowNanos - silentSinceNanos.getOrDefault(member, nowNanos);
      if (durationNanos >= longest.durationNanos()) {
        longest =
            new Silence(
                member.replica(), generations.getGeneration(member.replica()), durationNanos);
      }
    }
    return longest;
  }
}
