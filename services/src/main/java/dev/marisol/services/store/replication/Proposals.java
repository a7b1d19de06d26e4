package dev.marisol.services.store.replication;

import dev.marisol.controls.Timer;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.NotLeader;
import io.microraft.impl.RaftNodeImpl;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends a leader's operations to its log. It holds them during a leadership transfer, and briefly
 * after a slow sync. The responses that are about to arrive are then not blocked by the next sync,
 * and the batch travels in one request, so that all replicas sync it at the same time.
 */
final class Proposals {
  private static final int SYNC_TO_PAUSE_RATIO = 32;

  /** A sync that hung for an hour says nothing about the next one. */
  private static final long MAX_PAUSE_NANOS = 10 * ReplicaTiming.TICK_NANOS;

  /** {@code onResult} gets the operation's result, {@link NotLeader} or an unknown outcome. */
  record Proposal(Object operation, Consumer<Object> onResult) {}

  private final RaftNodeImpl node;
  private final ReplicaContext context;
  private final RaftStoreAdapter store;
  private final Followers followers;
  private final LeadershipTransfer transfer;
  private final CommitResults results;
  private final Executor sessionExecutor;
  private final List<Proposal> heldProposals = new ArrayList<>();
  private @Nullable Timer batchTimer;

  Proposals(
      RaftNodeImpl node,
      ReplicaContext context,
      RaftStoreAdapter store,
      Followers followers,
      LeadershipTransfer transfer,
      CommitResults results,
      Executor sessionExecutor) {
    this.results = results;
    this.node = node;
    this.context = context;
    this.store = store;
    this.followers = followers;
    this.transfer = transfer;
    this.sessionExecutor = sessionExecutor;
  }

  void proposeOperation(Object operation, Consumer<Object> onResult) {
    proposeBatch(List.of(new Proposal(operation, onResult)));
  }

  /** Appends {@code batch} with one sync, and one request to each follower. */
  void proposeBatch(List<Proposal> batch) {
    if (!heldProposals.isEmpty()) {
      heldProposals.addAll(batch);
    } else if (transfer.isInProgress() || context.countTicks(store.getLastSyncNanos()) > 0) {
      heldProposals.addAll(batch);
      scheduleBatch(getPauseNanos());
    } else if (batch.size() == 1) {
      appendProposal(batch.get(0));
      followers.onEntryAppended();
    } else {
      followers.sendAsOneRequest(
          () -> batch.forEach(this::appendProposal), /* includesStandbys= */ false);
    }
  }

  /** Called when a leader has synced its log. */
  void onLogSynced() {
    if (context.countTicks(store.getLastSyncNanos()) > 0) {
      long pauseNanos = getPauseNanos();
      followers.holdEntries(2 * pauseNanos);
      // The pause of proposals that arrived just before the sync has passed during it.
      if (!heldProposals.isEmpty()) {
        scheduleBatch(pauseNanos);
      }
    }
  }

  /** Must be called when the replica stops serving. */
  void refuseProposals(NotLeader redirect) {
    heldProposals.forEach(proposal -> proposal.onResult().accept(redirect));
    heldProposals.clear();
  }

  private long getPauseNanos() {
    return Math.min(MAX_PAUSE_NANOS, store.getLastSyncNanos() / SYNC_TO_PAUSE_RATIO);
  }

  private void scheduleBatch(long delayNanos) {
    if (batchTimer != null) {
      batchTimer.cancel();
    }
    batchTimer =
        context.loop().schedule(delayNanos, () -> sessionExecutor.execute(this::appendBatch));
  }

  private void appendBatch() {
    if (transfer.isInProgress()) {
      scheduleBatch(ReplicaTiming.TICK_NANOS);
    } else if (!heldProposals.isEmpty()) {
      List<Proposal> batch = List.copyOf(heldProposals);
      heldProposals.clear();
      followers.sendAsOneRequest(
          () -> batch.forEach(this::appendProposal), /* includesStandbys= */ true);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the failure.
  private void appendProposal(Proposal proposal) {
    node.replicate(proposal.operation())
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                results.addCallback(() -> proposal.onResult().accept(result.getResult()));
              } else {
                proposal.onResult().accept(Refusal.OUTCOME_UNKNOWN);
              }
            });
  }
}
