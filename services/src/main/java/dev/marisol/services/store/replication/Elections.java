package dev.marisol.services.store.replication;

import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.disk.RaftLogFile;
import dev.marisol.services.store.replication.ReplicationMessage.RequestVote;
import dev.marisol.services.store.replication.ReplicationMessage.TakeOver;
import dev.marisol.services.store.replication.ReplicationMessage.Vote;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one place that decides whether this replica campaigns, votes or leads. MicroRaft sees no
 * election message; it only stores the term, the vote and the role. {@link CampaignTimer} decides
 * when to campaign, which has no bearing on safety.
 *
 * <p>A candidacy needs a pre-vote during which the leader stayed silent. So an isolated replica
 * never raises its term, and latency that delays the leader's messages delays a pre-vote for
 * longer.
 */
final class Elections {
  /** Leaves at least one whole tick for the vote request that follows a pre-vote. */
  private static final int PRE_VOTE_HOLD_TICKS = 2;

  private final RaftNodeImpl node;
  private final RaftState state;
  private final RaftLogFile log;
  private final ReplicaContext context;
  private final RaftCalls calls;
  private final CampaignTimer timer;

  /** Asked only once a majority would elect this replica. */
  private final BooleanSupplier campaignCheck;

  private Quorum voters;
  private LogPosition requiredPosition;

  /** Counts the leader's requests and this replica's votes. Either cancels earlier pre-votes. */
  private long progressCount;

  private int remainingHoldTicks;

  /** Answers a request that arrived since the last message of the leader, which may be lost. */
  private @Nullable Runnable deferredPreVote;

  Elections(
      RaftNodeImpl node,
      RaftLogFile log,
      ReplicaContext context,
      RaftCalls calls,
      CampaignTimer timer,
      BooleanSupplier campaignCheck,
      LogPosition requiredPosition) {
    this.campaignCheck = campaignCheck;
    this.node = node;
    this.state = node.state();
    this.log = log;
    this.context = context;
    this.calls = calls;
    this.timer = timer;
    this.requiredPosition = requiredPosition;
    this.voters = createQuorum(context);
  }

  /** Returns whether the log has ever reached the position that the start-up gate requires. */
  boolean isRecovered() {
    return !log.getLastPosition().isBehind(requiredPosition);
  }

  /** Returns the last term of the log, or of the log that the start-up gate requires. */
  int getKnownTerm() {
    return Math.max(requiredPosition.term(), log.getLastPosition().term());
  }

  /** Adopts a later result of the start-up gate if it requires less. */
  void lowerRequiredPosition(LogPosition position) {
    if (position.isBehind(requiredPosition)) {
      requiredPosition = position;
    }
  }

  /** {@code extraTicks} lengthens the leader timeout. */
  void onTick(int extraTicks) {
    timer.onTick();
    remainingHoldTicks = Math.max(0, remainingHoldTicks - 1);
    if (state.leader() instanceof Member leader) {
      if (timer.isLeaderOverdue(extraTicks)) {
        suspectLeader(leader);
      }
    } else if (timer.countDown()) {
      requestPreVotes();
    }
  }

  /** Begins an election if {@code member} is the leader. */
  void suspectLeader(Member member) {
    if (!member.equals(state.leader())) {
      return;
    }
    state.leader(null);
    timer.waitForTurnAfter(member.replica());
    if (deferredPreVote != null) {
      deferredPreVote.run();
      deferredPreVote = null;
    }
    if (timer.isDue()) {
      requestPreVotes();
    }
  }

  /**
   * Returns whether the log must not grow by {@code request}. Just after a pre-vote, an entry from
   * a leader without a quorum would make this replica refuse the vote, and waste a term.
   */
  boolean shouldIgnoreEntries(RaftMessage request, boolean hasQuorum) {
    return !hasQuorum && remainingHoldTicks > 0 && request.getTerm() == state.term();
  }

  /** Handles an append or snapshot request. One without a quorum counts as silence. */
  void handleLeaderRequest(RaftMessage request, boolean hasQuorum) {
    if (isRecovered()) {
      // A leader may now truncate the required entry, but never a committed one.
      requiredPosition = LogPosition.EMPTY;
    }
    boolean hadLeader = state.leader() != null;
    node.handle(request);
    if (request.getTerm() != state.term()) {
      return;
    }
    if (hasQuorum) {
      progressCount++;
      deferredPreVote = null;
      timer.onLeaderHeard();
    } else if (!hadLeader) {
      state.leader(null);
    }
  }

  /** {@code hasLeader} is false on a leader that has no quorum, whose successor may need it. */
  void handleVoteRequest(RequestVote request, boolean hasLeader, Consumer<Vote> onVote) {
    boolean isNewTerm = request.term() > state.term();
    if (isNewTerm) {
      node.toFollower(request.term());
    }
    if (!request.isPreVote()) {
      onVote.accept(castVote(request));
    } else if (hasLeader && request.term() == state.term() && !isNewTerm) {
      deferredPreVote = () -> onVote.accept(castPreVote(request));
    } else {
      onVote.accept(castPreVote(request));
    }
  }

  /** Campaigns without a pre-vote, since the leader has stopped appending for that purpose. */
  void handleTakeOver(TakeOver request) {
    if (request.term() == state.term() && request.position().equals(log.getLastPosition())) {
      becomeCandidate();
    }
  }

  /** Discards the votes of a candidacy, if there is one, and asks every member for its vote. */
  void requestVotes() {
    voters = createQuorum(context);
    if (state.role() != RaftRole.CANDIDATE) {
      return;
    }
    for (Member member : context.members().getOthers()) {
      calls.sendRequest(
          member,
          createRequest(false),
          (result, sender, isCountable) -> {
            if (isCountable
                && result == Vote.GRANTED
                && state.role() == RaftRole.CANDIDATE
                && !isRetiring(sender)
                && voters.addSender(sender).isPresent()) {
              node.toLeader();
            }
          });
    }
  }

  /** Returns whether the log replaces the machine of {@code voter}. See {@link Replacements}. */
  private boolean isRetiring(IncarnationVector voter) {
    return log.findLoggedGenerations().getGeneration(voter.replica())
        > new Incarnation(new Member(voter.replica()), voter.getOwnId()).getGeneration();
  }

  private boolean mayCampaign() {
    return isRecovered();
  }

  private boolean mayVoteFor(RequestVote request) {
    return request.term() == state.term()
        && !request.position().isBehind(requiredPosition)
        && !request.position().isBehind(log.getLastPosition());
  }

  /** Checks the log for a repeated vote too, as the candidate may have restarted with less. */
  private Vote castVote(RequestVote request) {
    if (!mayVoteFor(request)) {
      return Vote.NONE;
    }
    Member candidate = new Member(request.sender());
    if (state.votedEndpoint() == null) {
      state.grantVote(request.term(), candidate);
      recordVote();
    }
    return candidate.equals(state.votedEndpoint()) ? Vote.GRANTED : Vote.NONE;
  }

  private Vote castPreVote(RequestVote request) {
    if (!mayVoteFor(request)) {
      return Vote.NONE;
    }
    // Breaks the tie when round trips are longer than turns, so that campaigns overlap.
    if (!request.position().equals(log.getLastPosition())
        || request.sender() < context.identity().replica()) {
      timer.yieldTurn();
    }
    remainingHoldTicks = PRE_VOTE_HOLD_TICKS;
    return Vote.GRANTED;
  }

  /** A candidate stays one meanwhile, since its votes may only be slow. */
  private void requestPreVotes() {
    if (!mayCampaign()) {
      return;
    }
    long initialProgressCount = progressCount;
    Quorum preVoters = createQuorum(context);
    for (Member member : context.members().getOthers()) {
      calls.sendRequest(
          member,
          createRequest(true),
          // A pre-vote promises nothing, so a restart cannot invalidate it.
          (result, sender, isCountable) -> {
            if (result == Vote.GRANTED
                && progressCount == initialProgressCount
                && timer.isDue()
                && !isRetiring(sender)
                && preVoters.addSender(sender).isPresent()
                && campaignCheck.getAsBoolean()) {
              becomeCandidate();
            }
          });
    }
  }

  private void becomeCandidate() {
    if (mayCampaign()) {
      state.toCandidate();
      recordVote();
      requestVotes();
    }
  }

  private void recordVote() {
    progressCount++;
    timer.onVoted();
  }

  private static Quorum createQuorum(ReplicaContext context) {
    return new Quorum(context.identity().getMajority() - 1);
  }

  private RequestVote createRequest(boolean isPreVote) {
    return new RequestVote(
        context.identity().replica(), state.term(), log.getLastPosition(), isPreVote);
  }
}
