package dev.marisol.services.store;

import dev.marisol.runtime.Message;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.StoreMessage.ConfirmTerm;
import dev.marisol.services.store.leadership.ReplicaClients;
import dev.marisol.services.store.replication.Replica;
import java.util.HashSet;
import java.util.Set;

/** A ReadIndex round between the replicas' query loops, which no sync can delay. */
record TermConfirmation(Replica replica, ReplicaClients otherReplicas, int majority) {
  /** Runs {@code onConfirmed} if a majority has not left {@code term}. It is not repeated. */
  void confirmTerm(int term, Runnable onConfirmed) {
    if (!replica.isInTerm(term)) {
      return;
    }
    ConfirmTerm request = new ConfirmTerm(term);
    Set<Integer> confirmingReplicas = new HashSet<>();
    for (int other : otherReplicas.getReplicas()) {
      otherReplicas.call(
          other,
          request,
          reply -> {
            if (reply.equals(request)) {
              confirmingReplicas.add(other);
              if (confirmingReplicas.size() + 1 == majority) {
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
