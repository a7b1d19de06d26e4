package dev.marisol.services.store;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.ConfirmTerm;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.replication.Quorum;
import dev.marisol.services.store.replication.Replica;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * ReadIndex rounds. A majority that has not left the leader's term since a round began proves that
 * no later leader had committed anything by then. They run between the query loops, so no sync
 * delays them and no replication loop wakes for them.
 */
final class TermConfirmation {
  private final Replica replica;
  private final ReplicaClients otherReplicas;
  private final int requiredCount;

  /** The followers that completed the last majority. */
  private Collection<Integer> fastestFollowers;

  TermConfirmation(Replica replica, ReplicaClients otherReplicas, int majority) {
    this.replica = replica;
    this.otherReplicas = otherReplicas;
    this.requiredCount = majority - 1;
    this.fastestFollowers = otherReplicas.getReplicas();
  }

  /** Runs {@code onConfirmed} if a majority has not left {@code term}. It is not repeated. */
  void confirmTerm(int term, boolean asksAllFollowers, Runnable onConfirmed) {
    Optional<ConfirmTerm> request = createConfirmation(term);
    if (request.isEmpty()) {
      return;
    }
    if (requiredCount == 0) {
      onConfirmed.run();
    }
    Quorum quorum = new Quorum(requiredCount);
    AtomicBoolean isConfirmed = new AtomicBoolean();
    for (int follower : asksAllFollowers ? otherReplicas.getReplicas() : fastestFollowers) {
      otherReplicas.call(
          follower,
          request.get(),
          reply -> {
            if (reply instanceof ConfirmTerm confirmation
                && confirmation.sender().replica() == follower
                && hasCurrentSender(confirmation)) {
              Optional<List<Integer>> followers = quorum.addSender(confirmation.sender());
              if (followers.isPresent() && !isConfirmed.getAndSet(true)) {
                fastestFollowers = followers.get();
                onConfirmed.run();
              }
            }
          });
    }
  }

  Message answerRequest(ConfirmTerm request) {
    Optional<ConfirmTerm> reply = createConfirmation(request.term());
    return reply.isPresent() && hasCurrentSender(request) ? reply.get() : Refusal.UNAVAILABLE;
  }

  /** A replaced machine must neither confirm a term nor have its own confirmed. */
  private boolean hasCurrentSender(ConfirmTerm message) {
    return replica.isCurrentIncarnation(message.sender().replica(), message.sender().getOwnId());
  }

  private Optional<ConfirmTerm> createConfirmation(int term) {
    return replica.findIncarnationInTerm(term).map(vector -> new ConfirmTerm(term, vector));
  }
}
