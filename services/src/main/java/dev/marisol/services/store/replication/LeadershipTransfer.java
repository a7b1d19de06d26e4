package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.replication.ReplicationMessage.TakeOver;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to a follower. The leader stops appending, sends the rest of its log and tells
 * the follower to campaign, which is an ordinary election. The leader appends again if none
 * follows.
 */
final class LeadershipTransfer {
  private static final int TIMEOUT_TICKS = 8;

  private final Members members;
  private final Followers followers;
  private final RaftLogFile log;
  private @Nullable Member successor;
  private int remainingTicks;
  private boolean isAnnounced;

  LeadershipTransfer(Members members, Followers followers, RaftLogFile log) {
    this.members = members;
    this.followers = followers;
    this.log = log;
  }

  boolean isInProgress() {
    return successor != null;
  }

  void beginTransfer(Member member) {
    if (followers.isCaughtUp(member)) {
      successor = member;
      remainingTicks = TIMEOUT_TICKS;
      isAnnounced = false;
      members.getOthers().forEach(followers::sendNewEntries);
    }
  }

  /** Tells the successor to campaign once no appended booking lacks its answer. */
  void advanceTransfer(long commitIndex) {
    if (successor != null && !isAnnounced && commitIndex == log.getLastPosition().index()) {
      isAnnounced = true;
      members.send(successor, new TakeOver(log.getTerm(), log.getLastPosition()));
    }
  }

  void onTick() {
    isAnnounced = false;
    if (successor != null && --remainingTicks == 0) {
      endTransfer();
    }
  }

  void endTransfer() {
    successor = null;
  }
}
