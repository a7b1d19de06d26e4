package dev.marisol.services.store;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.ConfirmTerm;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.replication.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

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
    List<Integer> confirmingFollowers = new ArrayList<>();
    for (int follower : asksAllFollowers ? otherReplicas.getReplicas() : fastestFollowers) {
      otherReplicas.call(
          follower,
          request.get(),
          reply -> {
            if (reply instanceof ConfirmTerm confirmation
                && confirmation.replica() == follower
                && hasCurrentSender(confirmation)) {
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
    Optional<ConfirmTerm> reply = createConfirmation(request.term());
    return reply.isPresent() && hasCurrentSender(request) ? reply.get() : Refusal.UNAVAILABLE;
  }

  /** A replaced machine must neither confirm a term nor have its own confirmed. */
  private boolean hasCurrentSender(ConfirmTerm message) {
    return replica.isCurrentIncarnation(message.replica(), message.incarnation());
  }

  private Optional<ConfirmTerm> createConfirmation(int term) {
    OptionalLong incarnation = replica.findIncarnationInTerm(term);
    return incarnation.isPresent()
        ? Optional.of(new ConfirmTerm(term, replica.getIndex(), incarnation.getAsLong()))
        : Optional.empty();
  }
}
