package dev.marisol.services.store.replication;

import dev.marisol.services.protocol.IncarnationVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Collects replies until enough of their senders all accept each other.
 *
 * <p>It is not enough that the receiver accepts each sender. With five replicas, a replaced machine
 * and a leader that has not heard of the replacement need one more replica for a majority. Only
 * that one was a witness of the new machine's gate, so its view must count.
 */
public final class Quorum {
  private final int size;
  private final List<IncarnationVector> senders = new ArrayList<>();

  /** {@code size} is the number of senders that are required. */
  public Quorum(int size) {
    this.size = size;
  }

  /** Returns the replica indexes of a quorum that includes {@code sender}, if there is one. */
  public Optional<List<Integer>> addSender(IncarnationVector sender) {
    Optional<List<Integer>> replicas = completeQuorum(List.of(sender), 0);
    senders.add(sender);
    return replicas;
  }

  /** Returns whether {@code size} of {@code senders} all accept each other. */
  static boolean existsAmong(List<IncarnationVector> senders, int size) {
    Quorum quorum = new Quorum(size);
    quorum.senders.addAll(senders);
    return quorum.completeQuorum(List.of(), 0).isPresent();
  }

  private Optional<List<Integer>> completeQuorum(List<IncarnationVector> chosen, int firstIndex) {
    if (chosen.size() >= size) {
      return Optional.of(chosen.stream().map(IncarnationVector::replica).toList());
    }
    for (int index = firstIndex; index < senders.size(); index++) {
      IncarnationVector candidate = senders.get(index);
      if (chosen.stream().allMatch(candidate::agreesWith)) {
        List<IncarnationVector> extended = new ArrayList<>(chosen);
        extended.add(candidate);
        Optional<List<Integer>> replicas = completeQuorum(extended, index + 1);
        if (replicas.isPresent()) {
          return replicas;
        }
      }
    }
    return Optional.empty();
  }
}
