package dev.marisol.services.store.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.controls.Timer;
import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.replication.ReplicationMessage.Append;
import dev.marisol.services.store.replication.ReplicationMessage.AppendRejection;
import dev.marisol.services.store.replication.ReplicationMessage.AppendSuccess;
import dev.marisol.services.store.replication.ReplicationMessage.Result;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotOffer;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotProgress;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.model.impl.message.DefaultAppendEntriesRequestOrBuilder;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's duties to its followers: heartbeats, retransmission and the quorum check.
 *
 * <p>Only the followers that complete a majority get each request at once. The others are standbys,
 * which get their entries in batches with the heartbeats and so rarely wake or sync. While a
 * response is overdue, there are no standbys, and new entries do not wait for it.
 *
 * <p>A heartbeat repeats the entries that are not acknowledged, but not while they may still be on
 * their way: the copies would fill a slow link. Responses arrive in order, so that of any later
 * request shows that they have arrived or are lost. A follower that lacks more committed entries
 * than its {@link CatchUpWindow} gets one window at a time.
 *
 * <p>Requests say whether a majority has responded lately. If not, the followers' timeouts keep
 * running, so a leader that cannot receive is replaced. It is then suspended: it does not serve,
 * but resumes its term if the responses were only delayed.
 */
final class Followers {
  private static final int RECENT_RESPONSE_TICKS = 3;

  /** By then the followers have had time to elect another leader. */
  private static final int QUORUM_TIMEOUT_TICKS = 13;

  private static final int QUORUM_LOSS_TICKS = 10;

  private static final long HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(5);
  private static final int HEDGE_DURATION_TICKS = 4;

  /** A standby that lacks this many entries is catching up, and gets them at once. */
  private static final int CATCH_UP_BATCH_SIZE = CatchUpWindow.MIN_SIZE;

  private static final class Follower {
    final Member member;
    final boolean standby;
    final CatchUpWindow window = new CatchUpWindow();

    /** The tick of the last response, plus the ticks that responses have lately taken. */
    long responseDueTick;

    long roundTripTicks;
    boolean sentSinceTick;
    boolean resending;
    long lastSentIndex;
    long requestCount;

    /** The number of the latest request with a large batch, or 0 once it has arrived or is lost. */
    long pendingBatchRequest;

    /** As {@code pendingBatchRequest}, for any number of entries. */
    long pendingEntriesRequest;

    /** The latest request when a rejection last made the leader send its entries again. */
    long lastRequestBeforeRewind;

    @Nullable Timer hedgeTimer;

    /** Of its last acknowledgement, unless another follower's has discarded that. */
    @Nullable IncarnationVector vector;

    /** Of its last response in this term. */
    @Nullable IncarnationVector latestVector;

    Follower(Member member, boolean standby) {
      this.member = member;
      this.standby = standby;
    }
  }

  private final RaftNodeImpl node;
  private final ReplicaContext context;
  private final RaftCalls calls;
  private final SnapshotTransfer snapshotTransfer;
  private final Map<Member, Follower> followers = new LinkedHashMap<>();
  private int hedgeTicks = HEDGE_DURATION_TICKS;
  private long tickCount;
  private boolean hasRecentQuorum = true;
  private long ticksWithoutQuorum;
  private boolean isPipelineScheduled;
  private boolean isBatching;

  /** Present while entries wait for the next batch. See {@link #holdEntries}. */
  private @Nullable Timer holdTimer;

  /** The log holds no entry up to this index in memory. */
  private long truncatedIndex;

  /** Whether MicroRaft takes some of those entries to be there. See {@link #recordTruncation}. */
  private boolean hasMissingEntries;

  Followers(
      RaftNodeImpl node,
      ReplicaContext context,
      RaftCalls calls,
      SnapshotTransfer snapshotTransfer) {
    this.node = node;
    this.context = context;
    this.calls = calls;
    this.snapshotTransfer = snapshotTransfer;
    this.truncatedIndex = node.state().log().snapshotIndex();
    // Standbys are those that would campaign last, since their logs are the shortest.
    for (Member member : context.members().getOthers()) {
      boolean standby = followers.size() + 1 >= context.identity().getMajority();
      followers.put(member, new Follower(member, standby));
    }
  }

  boolean isLeading() {
    return node.getStatus() == RaftNodeStatus.ACTIVE && node.state().role() == RaftRole.LEADER;
  }

  boolean isSuspended() {
    return ticksWithoutQuorum > context.timing().get().suspensionDelayTicks();
  }

  /** Returns whether the quorum has been silent so long that a successor may need this pre-vote. */
  boolean hasLostQuorum() {
    return ticksWithoutQuorum > QUORUM_LOSS_TICKS;
  }

  /** Returns whether the quorum would have timed out without the extra time of slow disks. */
  boolean isQuorumOverdue() {
    return !hasQuorumWithin(QUORUM_TIMEOUT_TICKS);
  }

  boolean isResponding(Member member) {
    return hasRespondedWithin(getFollower(member), QUORUM_TIMEOUT_TICKS)
        && !context.members().isDisconnected(member);
  }

  /** Returns whether {@code member} responds, and one request would bring it up to date. */
  boolean isCaughtUp(Member member) {
    return isResponding(member)
        && getLastIndex() - getState(getFollower(member)).matchIndex()
            < ReplicationCodec.MAX_BATCH_SIZE / 2;
  }

  /** Begins a term, whose first responses get {@code extraTicks} more time. */
  void beginTerm(int extraTicks) {
    for (Follower follower : followers.values()) {
      follower.responseDueTick = tickCount + extraTicks;
      follower.latestVector = null;
      follower.window.reset();
    }
  }

  void endTerm() {
    ticksWithoutQuorum = 0;
    hasRecentQuorum = true;
    followers.values().forEach(follower -> follower.pendingEntriesRequest = 0);
  }

  /**
   * Checks the quorum with {@code extraTicks} more time, and leaves no follower idle for over two
   * ticks.
   */
  void onTick(int extraTicks) {
    tickCount++;
    hedgeTicks = Math.max(0, hedgeTicks - 1);
    hasRecentQuorum = hasQuorumWithin(RECENT_RESPONSE_TICKS + extraTicks);
    ticksWithoutQuorum =
        hasQuorumWithin(QUORUM_TIMEOUT_TICKS + extraTicks) ? 0 : ticksWithoutQuorum + 1;
    for (Follower follower : followers.values()) {
      if (!hasRespondedWithin(follower, QUORUM_TIMEOUT_TICKS + extraTicks)) {
        follower.window.reset();
      }
      // Slow syncs make ticks rare.
      if (follower.sentSinceTick && extraTicks == 0) {
        follower.sentSinceTick = false;
      } else {
        resendEntries(follower);
      }
    }
  }

  /**
   * Called before MicroRaft drops the entries up to {@code index}. It keeps the last tenth of an
   * interval before each snapshot, even if the log began with a snapshot inside that tenth, as that
   * of a learner or a backup may. It would then fail to read those entries, so a follower that
   * needs one gets the snapshot.
   */
  void recordTruncation(long index) {
    hasMissingEntries = index < truncatedIndex;
    truncatedIndex = Math.max(truncatedIndex, index);
    if (isLeading()) {
      followers.values().forEach(this::skipMissingEntries);
    }
  }

  /** Sends MicroRaft's request, unless a later one can replace it. */
  void sendAppend(Member member, AppendEntriesRequest request) {
    Follower follower = getFollower(member);
    int entryCount = request.getLogEntries().size();
    // Without a flow control number, a request only announces the commit index.
    boolean awaited = request.getFlowControlSequenceNumber() != 0;
    if (follower.resending
        || (awaited && !isBatching && (isActive(follower) || entryCount >= CATCH_UP_BATCH_SIZE))) {
      int windowSize = follower.window.getSize();
      boolean isLagging = node.state().commitIndex() - request.getPreviousLogIndex() > windowSize;
      int sentCount = isLagging ? Math.min(entryCount, windowSize) : entryCount;
      // Without a quorum, the follower may have ignored the entries that are on their way.
      boolean isBlocked =
          request.getPreviousLogIndex() < follower.lastSentIndex
              ? follower.pendingEntriesRequest != 0
                  && (hasRecentQuorum || sentCount >= CATCH_UP_BATCH_SIZE)
              : isLagging && sentCount >= CATCH_UP_BATCH_SIZE && follower.pendingBatchRequest != 0;
      if (!isBlocked && (holdTimer == null || sentCount == 0)) {
        follower.lastSentIndex = request.getPreviousLogIndex() + sentCount;
        sendRequest(
            follower,
            new Append(limitEntries(request, sentCount), hasRecentQuorum),
            sentCount < CATCH_UP_BATCH_SIZE ? 0 : sentCount);
        if (sentCount > 0) {
          follower.pendingEntriesRequest = follower.requestCount;
        }
      } else if (follower.resending) {
        sendRequest(follower, new Append(limitEntries(request, 0), hasRecentQuorum), 0);
      }
    }
  }

  void sendSnapshot(Member member, InstallSnapshotRequest request) {
    Follower follower = getFollower(member);
    SnapshotOffer offer =
        snapshotTransfer.createOffer(
            member,
            request,
            hasRecentQuorum,
            follower.pendingBatchRequest == 0 ? follower.window.getSize() : 0);
    sendRequest(follower, offer, offer.bookings().size());
  }

  /** MicroRaft holds a new entry until the previous request is answered, however slow the link. */
  void onEntryAppended() {
    if (!isPipelineScheduled && followers.values().stream().anyMatch(this::hasHeldEntries)) {
      isPipelineScheduled = true;
      context.loop().schedule(HEDGE_DELAY_NANOS, this::sendHeldEntries);
    }
  }

  /**
   * Sends no entries until the next batch, or for {@code maxNanos}. After a slow sync, a follower
   * that began to sync a few earlier entries would finish that batch one whole sync after the
   * leader, and every later batch too.
   */
  void holdEntries(long maxNanos) {
    endHold();
    holdTimer =
        context
            .loop()
            .schedule(
                maxNanos,
                () -> {
                  holdTimer = null;
                  sendHeldEntries();
                });
  }

  /** Sends each follower all the entries that {@code appends} adds in one request. */
  void sendAsOneRequest(Runnable appends, boolean includesStandbys) {
    endHold();
    isBatching = true;
    appends.run();
    isBatching = false;
    if (isLeading()) {
      for (Follower follower : followers.values()) {
        if (includesStandbys || isActive(follower)) {
          sendNewEntries(follower.member);
        }
      }
    }
  }

  /** Sends {@code member} the entries after those that are already on their way to it. */
  void sendNewEntries(Member member) {
    Follower follower = getFollower(member);
    FollowerState state = getState(follower);
    long nextIndex = state.nextIndex();
    boolean sentSinceTick = follower.sentSinceTick;
    state.nextIndex(Math.max(nextIndex, Math.min(follower.lastSentIndex, getLastIndex()) + 1));
    resendEntries(follower);
    // The next heartbeat must still repeat every entry that is not acknowledged.
    state.nextIndex(nextIndex);
    follower.sentSinceTick = sentSinceTick;
  }

  /** Asks again for the acknowledgement of every entry that is not committed. */
  void discardAcknowledgements() {
    if (isLeading()) {
      for (Follower follower : followers.values()) {
        discardAcknowledgement(follower);
        follower.pendingEntriesRequest = 0;
        resendEntries(follower);
      }
    }
  }

  private void endHold() {
    if (holdTimer != null) {
      holdTimer.cancel();
      holdTimer = null;
    }
  }

  private void discardAcknowledgement(Follower follower) {
    FollowerState state = getState(follower);
    state.matchIndex(Math.min(state.matchIndex(), node.state().commitIndex()));
  }

  /**
   * MicroRaft commits with any followers, so those with an acknowledgement past the commit index
   * must all accept each other (see {@link Quorum}). The latest acknowledgement is kept.
   */
  private void discardDisagreeingAcknowledgements(Follower follower, IncarnationVector vector) {
    follower.vector = vector;
    for (Follower other : followers.values()) {
      if (!other.member.equals(follower.member)
          && other.vector != null
          && !other.vector.agreesWith(vector)) {
        other.vector = null;
        discardAcknowledgement(other);
        context.members().requestProbe(other.member);
        context.members().requestProbe(follower.member);
        hedgeTicks = HEDGE_DURATION_TICKS;
      }
    }
  }

  private static AppendEntriesRequest limitEntries(AppendEntriesRequest request, int entryCount) {
    if (entryCount == request.getLogEntries().size()) {
      return request;
    }
    return new DefaultAppendEntriesRequestOrBuilder()
        .setGroupId(request.getGroupId())
        .setSender(request.getSender())
        .setTerm(request.getTerm())
        .setPreviousLogTerm(request.getPreviousLogTerm())
        .setPreviousLogIndex(request.getPreviousLogIndex())
        .setCommitIndex(request.getCommitIndex())
        .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
        .setLogEntries(List.copyOf(request.getLogEntries().subList(0, entryCount)))
        .build();
  }

  /** {@code batchSize} is 0 unless {@code request} is a large batch. */
  private void sendRequest(Follower follower, ReplicationMessage request, int batchSize) {
    long requestNumber = ++follower.requestCount;
    follower.sentSinceTick = true;
    if (batchSize > 0) {
      follower.pendingBatchRequest = requestNumber;
    }
    if (!follower.standby && follower.hedgeTimer == null) {
      follower.hedgeTimer =
          context.loop().schedule(HEDGE_DELAY_NANOS, () -> activateStandbys(follower));
    }
    long sentTick = tickCount;
    long sentNanos = context.loop().nanoTime();
    long sentCommitIndex = node.state().commitIndex();
    calls.sendRequest(
        follower.member,
        request,
        (result, sender, isCountable) -> {
          updatePendingRequests(follower, requestNumber, result instanceof AppendRejection);
          if (result instanceof AppendRejection) {
            follower.window.reset();
          } else {
            follower.window.recordRoundTrip(
                batchSize,
                context.loop().nanoTime() - sentNanos,
                node.state().commitIndex() - sentCommitIndex);
          }
          follower.roundTripTicks = Math.max(tickCount - sentTick, follower.roundTripTicks * 3 / 4);
          follower.responseDueTick = tickCount + follower.roundTripTicks;
          follower.latestVector = sender;
          if (isCountable) {
            applyResult(follower, sender, result);
          }
          if (isLeading()) {
            cancelHedge(follower);
          }
        });
  }

  /** A gap makes a follower reject every request behind it, and only the first rejection counts. */
  private static void updatePendingRequests(
      Follower follower, long answeredRequest, boolean isRejected) {
    boolean isRewound = isRejected && answeredRequest > follower.lastRequestBeforeRewind;
    if (isRewound) {
      follower.lastRequestBeforeRewind = follower.requestCount;
      follower.lastSentIndex = 0;
    }
    if (isRewound || answeredRequest >= follower.pendingBatchRequest) {
      follower.pendingBatchRequest = 0;
    }
    if (answeredRequest >= follower.pendingEntriesRequest) {
      follower.pendingEntriesRequest = 0;
    }
  }

  private void applyResult(Follower follower, IncarnationVector sender, Result result) {
    if (result instanceof AppendSuccess success) {
      if (isMissingEntry(success.response().getLastLogIndex())) {
        return;
      }
      // With three replicas, each follower completes a majority by itself.
      if (isLeading() && context.identity().getMajority() > 2) {
        discardDisagreeingAcknowledgements(follower, sender);
      }
      node.handle(success.response());
      // MicroRaft sends nothing after a response that repeats the match index.
      if (isLeading() && getState(follower).nextIndex() <= getLastIndex()) {
        node.sendAppendEntriesRequest(follower.member);
      }
    } else if (result instanceof AppendRejection rejection) {
      applyRejection(follower, rejection);
    } else if (result instanceof SnapshotProgress progress) {
      snapshotTransfer.recordProgress(progress);
      node.handle(progress.response());
    }
  }

  /**
   * Resumes from the follower's commit index. MicroRaft alone would step back one entry per round
   * trip, and never below a match index that the follower has lost with its disk.
   */
  private void applyRejection(Follower follower, AppendRejection rejection) {
    FollowerState state = getState(follower);
    if (rejection.response().getExpectedNextIndex() == state.nextIndex()) {
      state.matchIndex(rejection.commitIndex());
      state.nextIndex(rejection.commitIndex() + 1);
      resendEntries(follower);
    }
  }

  private void cancelHedge(Follower follower) {
    // A follower that is still catching up cannot complete a majority.
    if (follower.hedgeTimer != null
        && getState(follower).matchIndex() >= node.state().commitIndex()) {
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

  private void sendHeldEntries() {
    isPipelineScheduled = false;
    for (Follower follower : followers.values()) {
      if (isLeading() && hasHeldEntries(follower)) {
        sendNewEntries(follower.member);
      }
    }
  }

  private boolean hasHeldEntries(Follower follower) {
    return isActive(follower) && follower.lastSentIndex < getLastIndex();
  }

  /** A follower whose first response of the term is not due yet counts as accepting the others. */
  private boolean hasQuorumWithin(int timeoutTicks) {
    int requiredCount = context.identity().getMajority() - 1;
    List<IncarnationVector> vectors = new ArrayList<>();
    for (Follower follower : followers.values()) {
      if (hasRespondedWithin(follower, timeoutTicks)) {
        if (follower.latestVector == null) {
          requiredCount--;
        } else {
          vectors.add(follower.latestVector);
        }
      }
    }
    return Quorum.existsAmong(vectors, requiredCount);
  }

  private boolean hasRespondedWithin(Follower follower, int timeoutTicks) {
    return tickCount - follower.responseDueTick <= timeoutTicks;
  }

  private boolean isActive(Follower follower) {
    return !follower.standby || hedgeTicks > 0;
  }

  private boolean isMissingEntry(long index) {
    return hasMissingEntries && index <= truncatedIndex;
  }

  private void skipMissingEntries(Follower follower) {
    FollowerState state = getState(follower);
    if (isMissingEntry(state.nextIndex() - 1)) {
      state.nextIndex(RaftLog.FIRST_VALID_LOG_INDEX);
    }
  }

  private void resendEntries(Follower follower) {
    skipMissingEntries(follower);
    getState(follower).resetRequestBackoff();
    follower.resending = true;
    node.sendAppendEntriesRequest(follower.member);
    follower.resending = false;
  }

  private long getLastIndex() {
    return node.state().log().lastLogOrSnapshotIndex();
  }

  private Follower getFollower(Member member) {
    return requireNonNull(followers.get(member));
  }

  private FollowerState getState(Follower follower) {
    return node.state().leaderState().getFollowerState(follower.member);
  }
}
