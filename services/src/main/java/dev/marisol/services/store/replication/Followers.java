package dev.marisol.services.store.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.runtime.EventLoop;
import dev.marisol.services.store.disk.ReplicaIdentity;
import dev.marisol.services.store.replication.ReplicationMessage.AppendRejection;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's duties to its followers: heartbeats, retransmission and the quorum check.
 *
 * <p>Only the followers that complete a majority get each request at once. The others are standbys,
 * which get their entries in batches with the heartbeats and so rarely wake or sync. While a
 * response is overdue, there are no standbys.
 *
 * <p>A leader without a quorum is suspended before it steps down: it sends nothing, so that the
 * followers can elect another, and resumes its term if their responses were only delayed.
 */
final class Followers {
  /** Longer than a follower's timeout, because a response needs a round trip and a sync. */
  private static final int QUORUM_TIMEOUT_TICKS = 13;

  private static final int MAX_SUSPENSION_TICKS = 10;

  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(5);
  private static final int HEDGE_DURATION_TICKS = 4;

  /** A standby that lacks this many entries is catching up, and gets them at once. */
  private static final int CATCH_UP_BATCH_SIZE = 64;

  private static final class Follower {
    final Member member;
    final boolean standby;
    int silentTicks;
    boolean sentSinceTick;
    boolean resending;
    @Nullable Timer hedgeTimer;

    Follower(Member member, boolean standby) {
      this.member = member;
      this.standby = standby;
    }
  }

  private final RaftNodeImpl node;
  private final EventLoop loop;
  private final int majority;
  private final Map<RaftEndpoint, Follower> followers = new LinkedHashMap<>();
  private final Runnable onSuspended;
  private int hedgeTicks = HEDGE_DURATION_TICKS;
  private int suspendedTicks;

  Followers(RaftNodeImpl node, EventLoop loop, ReplicaIdentity identity, Runnable onSuspended) {
    this.onSuspended = onSuspended;
    this.node = node;
    this.loop = loop;
    this.majority = identity.getMajority();
    // Standbys are those that would campaign last, since their logs are the shortest.
    for (int offset = 1; offset < identity.replicaCount(); offset++) {
      Member member = new Member((identity.replica() + offset) % identity.replicaCount());
      followers.put(member, new Follower(member, offset >= majority));
    }
  }

  /** Ends any suspension, and gives the next responses {@code extraTicks} more time. */
  void reset(int extraTicks) {
    suspendedTicks = 0;
    followers.values().forEach(follower -> follower.silentTicks = -extraTicks);
  }

  /** Checks the quorum, and with one leaves no follower idle for over two ticks. */
  void onTick() {
    hedgeTicks = Math.max(0, hedgeTicks - 1);
    int responsiveCount = 1;
    for (Follower follower : followers.values()) {
      if (follower.silentTicks < QUORUM_TIMEOUT_TICKS) {
        follower.silentTicks++;
        responsiveCount++;
      }
    }
    if (responsiveCount < majority) {
      suspendOrStepDown();
      return;
    }
    if (isSuspended()) {
      reset(suspendedTicks);
    }
    for (Follower follower : followers.values()) {
      if (follower.sentSinceTick) {
        follower.sentSinceTick = false;
      } else {
        resendEntries(follower);
      }
    }
  }

  private void suspendOrStepDown() {
    if (!isSuspended()) {
      // Equal logs let the first follower win, instead of each that is behind wasting its turn.
      followers.values().forEach(this::resendEntries);
    }
    suspendedTicks++;
    if (suspendedTicks == 1) {
      followers.values().forEach(follower -> follower.sentSinceTick = false);
      onSuspended.run();
    } else if (suspendedTicks > MAX_SUSPENSION_TICKS) {
      node.toFollower(node.state().term());
    }
  }

  boolean isSuspended() {
    return suspendedTicks > 0;
  }

  /** Returns whether to send an append or snapshot request now. A later request replaces it. */
  boolean admitRequest(RaftEndpoint peer, RaftMessage request) {
    if (isSuspended()) {
      return false;
    }
    Follower follower = getFollower(peer);
    if (request instanceof AppendEntriesRequest append) {
      // Without a flow control number, a request only announces the commit index.
      boolean awaited = append.getFlowControlSequenceNumber() != 0;
      boolean deferrable =
          follower.standby
              && hedgeTicks == 0
              && append.getLogEntries().size() < CATCH_UP_BATCH_SIZE;
      if (!follower.resending && (!awaited || deferrable)) {
        return false;
      }
    }
    if (!follower.standby && follower.hedgeTimer == null) {
      follower.hedgeTimer = loop.schedule(HEDGE_DELAY_NANOS, () -> activateStandbys(follower));
    }
    follower.sentSinceTick = true;
    return true;
  }

  /** Handles a successful append or the progress of a snapshot. */
  void handleResponse(RaftMessage response) {
    if (!isCurrent(response)) {
      return;
    }
    RaftEndpoint peer = response.getSender();
    // A follower that is still catching up cannot complete a majority.
    recordResponse(
        getFollower(peer),
        response instanceof AppendEntriesSuccessResponse success
            && success.getLastLogIndex() >= node.state().commitIndex());
    node.handle(response);
    // MicroRaft would hold entries appended during a ReadIndex round until the next heartbeat.
    if (isCurrent(response)
        && getState(peer).nextIndex() <= node.state().log().lastLogOrSnapshotIndex()) {
      node.sendAppendEntriesRequest(peer);
    }
  }

  /**
   * Resumes from the follower's commit index. MicroRaft alone would step back one entry per round
   * trip, and never below a match index that the follower has lost with its disk.
   */
  void handleRejection(AppendRejection rejection) {
    AppendEntriesFailureResponse response = rejection.response();
    if (!isCurrent(response)) {
      node.handle(response);
      return;
    }
    Follower follower = getFollower(response.getSender());
    recordResponse(follower, false);
    FollowerState state = getState(follower.member);
    if (response.getExpectedNextIndex() == state.nextIndex()) {
      state.matchIndex(rejection.commitIndex());
      state.nextIndex(rejection.commitIndex() + 1);
      resendEntries(follower);
    }
  }

  private static void recordResponse(Follower follower, boolean upToDate) {
    follower.silentTicks = 0;
    if (upToDate && follower.hedgeTimer != null) {
      follower.hedgeTimer.cancel();
      follower.hedgeTimer = null;
    }
  }

  private void activateStandbys(Follower overdue) {
    overdue.hedgeTimer = null;
    boolean wereActive = hedgeTicks > 0;
    hedgeTicks = HEDGE_DURATION_TICKS;
    if (!wereActive && isLeading()) {
      followers.values().stream().filter(follower -> follower.standby).forEach(this::resendEntries);
    }
  }

  private void resendEntries(Follower follower) {
    getState(follower.member).resetRequestBackoff();
    follower.resending = true;
    node.sendAppendEntriesRequest(follower.member);
    follower.resending = false;
  }

  boolean isLeading() {
    return node.getStatus() == RaftNodeStatus.ACTIVE && node.state().role() == RaftRole.LEADER;
  }

  private boolean isCurrent(RaftMessage response) {
    return isLeading() && response.getTerm() == node.state().term();
  }

  private Follower getFollower(RaftEndpoint peer) {
    return requireNonNull(followers.get(peer));
  }

  private FollowerState getState(RaftEndpoint peer) {
    return node.state().leaderState().getFollowerState(peer);
  }
}
