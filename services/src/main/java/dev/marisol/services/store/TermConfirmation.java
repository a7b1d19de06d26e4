package dev.marisol.services.store;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.ConfirmTerm;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.replication.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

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
    if (!replica.isInTerm(term)) {
      return;
    }
    if (requiredCount == 0) {
      onConfirmed.run();
    }
    ConfirmTerm request = new ConfirmTerm(term);
    List<Integer> confirmingFollowers = new ArrayList<>();
    for (int follower : asksAllFollowers ? otherReplicas.getReplicas() : fastestFollowers) {
      otherReplicas.call(
          follower,
          request,
          reply -> {
            if (reply.equals(request)) {
              confirmingFollowers.add(follower);
              if (confirmingFollowers.size() == requiredCount) {
                fastestFollowers = List.copyOf(confirmingFollowers);
                onConfirmed.run();
              }
            }
          });
    }
  }

  Message answerRequest(ConfirmTerm request) {
    return replica.isInTerm(request.term()) ? request : Refusal.UNAVAILABLE;
  }
}
