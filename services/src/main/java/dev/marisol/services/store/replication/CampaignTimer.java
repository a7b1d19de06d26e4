package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.ReplicaIdentity;
import java.util.random.RandomGenerator;

/**
 * Decides when a replica suspects its leader and when it campaigns. Timeouts count ticks, so a
 * stall of this replica counts as one tick and not as a silent leader.
 */
final class CampaignTimer {
  private static final int LEADER_TIMEOUT_TICKS = 8;
  private static final int MIN_VOTE_TIMEOUT_TICKS = 3;
  private static final int MAX_VOTE_TIMEOUT_TICKS = 128;

  /** The interval at which the followers of a lost leader begin to campaign, one after another. */
  private static final int TURN_TICKS = 2;

  /** How long a replica yields to a better candidate, which may be unable to reach a majority. */
  private static final int MAX_YIELD_TICKS = 80;

  /** The head start of replica {@code shard % replicaCount}, which spreads leaders over hosts. */
  private static final int START_DELAY_TICKS = 40;

  private final ReplicaIdentity identity;
  private final RandomGenerator random;
  private int silentTicks;
  private int delayTicks;
  private int voteTimeoutTicks = MIN_VOTE_TIMEOUT_TICKS;

  CampaignTimer(ReplicaIdentity identity, RandomGenerator random) {
    this.identity = identity;
    this.random = random;
    this.delayTicks = countTurnsAfter(identity.shard() - 1) == 0 ? 0 : START_DELAY_TICKS;
  }

  /** Returns the ticks since the last message from a leader or the last vote. */
  int getSilentTicks() {
    return silentTicks;
  }

  void onTick() {
    silentTicks++;
  }

  boolean isLeaderOverdue(int extraTicks) {
    return silentTicks > LEADER_TIMEOUT_TICKS + extraTicks;
  }

  boolean isDue() {
    return delayTicks == 0;
  }

  /** Counts one tick without a leader, and returns whether a campaign was due already. */
  boolean countDown() {
    boolean wasDue = isDue();
    delayTicks = Math.max(0, delayTicks - 1);
    return wasDue;
  }

  /** Taking turns avoids split votes. */
  void waitForTurnAfter(int lostLeader) {
    delayTicks = TURN_TICKS * countTurnsAfter(lostLeader);
  }

  void yieldTurn() {
    if (silentTicks < MAX_YIELD_TICKS) {
      delayTicks = Math.max(delayTicks, TURN_TICKS);
    }
  }

  void onLeaderHeard() {
    silentTicks = 0;
    delayTicks = 0;
    voteTimeoutTicks = MIN_VOTE_TIMEOUT_TICKS;
  }

  /** Makes this new leader let others campaign first if it is deposed, as it may be cut off. */
  void onElected() {
    onLeaderHeard();
    delayTicks = LEADER_TIMEOUT_TICKS;
  }

  /** Gives a new candidacy time to finish, and twice as much if the previous one did not. */
  void onVoted() {
    silentTicks = 0;
    delayTicks = voteTimeoutTicks + random.nextInt(voteTimeoutTicks);
    voteTimeoutTicks = Math.min(2 * voteTimeoutTicks, MAX_VOTE_TIMEOUT_TICKS);
  }

  /** Returns how many replicas lie between {@code replica} and this one, in cyclic order. */
  private int countTurnsAfter(int replica) {
    return Math.floorMod(identity.replica() - replica - 1, identity.replicaCount());
  }
}
