package dev.marisol.services.store.replication;

import static java.util.Objects.requireNonNull;

import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.Responder;
import dev.marisol.services.store.replication.ReplicationMessage.Append;
import dev.marisol.services.store.replication.ReplicationMessage.AppendRejection;
import dev.marisol.services.store.replication.ReplicationMessage.AppendSuccess;
import dev.marisol.services.store.replication.ReplicationMessage.RequestVote;
import dev.marisol.services.store.replication.ReplicationMessage.Result;
import dev.marisol.services.store.replication.ReplicationMessage.SnapshotOffer;
import dev.marisol.services.store.replication.ReplicationMessage.StepDown;
import dev.marisol.services.store.replication.ReplicationMessage.TakeOver;
import dev.marisol.services.store.replication.ReplicationMessage.Vote;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Dispatches the requests of other members, and the messages that MicroRaft sends. */
final class MessageRouter {
  private final RaftState state;
  private final RaftCalls calls;
  private final Elections elections;
  private final Followers followers;
  private final SnapshotTransfer snapshotTransfer;
  private final RaftStoreAdapter store;
  private final Runnable flushScheduler;
  private final List<Runnable> unsyncedResponses = new ArrayList<>();

  /** Present while MicroRaft handles a leader's request, which is when it responds. */
  private @Nullable Responder leaderResponder;

  MessageRouter(
      RaftState state,
      RaftCalls calls,
      Elections elections,
      Followers followers,
      SnapshotTransfer snapshotTransfer,
      RaftStoreAdapter store,
      Runnable flushScheduler) {
    this.store = store;
    this.flushScheduler = flushScheduler;
    this.state = state;
    this.calls = calls;
    this.elections = elections;
    this.followers = followers;
    this.snapshotTransfer = snapshotTransfer;
  }

  void sendMessage(Member member, RaftMessage message) {
    if (message instanceof AppendEntriesRequest request) {
      followers.sendAppend(member, request);
    } else if (message instanceof InstallSnapshotRequest request) {
      followers.sendSnapshot(member, request);
    } else if (message instanceof AppendEntriesSuccessResponse response) {
      respondToLeader(new AppendSuccess(response));
    } else if (message instanceof AppendEntriesFailureResponse response) {
      respondToLeader(new AppendRejection(response, state.commitIndex()));
    } else if (message instanceof InstallSnapshotResponse response) {
      respondToLeader(snapshotTransfer.createProgress(response));
    } else {
      throw new IllegalArgumentException("MicroRaft must not send " + message);
    }
  }

  void receiveRequest(Message request, Responder responder) throws IOException {
    if (request instanceof Append append) {
      handleLeaderRequest(append.request(), append.hasQuorum(), responder);
    } else if (request instanceof SnapshotOffer offer) {
      handleLeaderRequest(
          snapshotTransfer.acceptOffer(offer, state.commitIndex()), offer.hasQuorum(), responder);
    } else if (request instanceof RequestVote voteRequest) {
      elections.handleVoteRequest(
          voteRequest,
          state.leader() != null && !followers.hasLostQuorum(),
          vote -> calls.sendResponse(responder, vote));
    } else if (request instanceof TakeOver takeOver) {
      elections.handleTakeOver(takeOver);
    } else if (request instanceof StepDown stepDown && stepDown.term() == state.term()) {
      elections.suspectLeader(new Member(stepDown.sender()));
    }
  }

  /** Runs {@code response} after the next flush, so that all queued requests share one sync. */
  void respondAfterFlush(Runnable response) {
    unsyncedResponses.add(response);
    if (unsyncedResponses.size() == 1) {
      flushScheduler.run();
    }
  }

  void onLogFlushed() {
    unsyncedResponses.forEach(Runnable::run);
    unsyncedResponses.clear();
  }

  private void handleLeaderRequest(RaftMessage request, boolean hasQuorum, Responder responder) {
    if (elections.shouldIgnoreEntries(request, hasQuorum)) {
      calls.sendResponse(responder, Vote.NONE);
      return;
    }
    leaderResponder = responder;
    if (elections.isRecovered()) {
      store.runWithoutFlush(() -> elections.handleLeaderRequest(request, hasQuorum));
    } else {
      // A replica counts as repaired once it has recovered, so that must be durable.
      elections.handleLeaderRequest(request, hasQuorum);
    }
    leaderResponder = null;
  }

  private void respondToLeader(Result result) {
    Responder responder = requireNonNull(leaderResponder);
    respondAfterFlush(() -> calls.sendResponse(responder, result));
  }
}
