package dev.marisol.services.store.replication;

import dev.marisol.services.protocol.IncarnationVector;
import dev.marisol.services.store.disk.History;
import dev.marisol.services.store.disk.LogPosition;
import dev.marisol.services.store.replication.ReplicationMessage.ProbeReply;
import java.util.List;

/**
 * Decides which replicas hold a history that is not the shard's. Histories of one shard never
 * contradict each other, so a history is foreign if it contradicts that of a recovered replica, or
 * those of a majority, of which one is undamaged.
 *
 * <p>Terms of format version 1 have no id. For those, replicas compare the bookings of terms with
 * the same number, and those that are known to be committed. That version has no commit index, so a
 * term's bookings count as committed only once a later term has one or a snapshot covers them.
 *
 * @param states of the starting replica and of the members that have replied to it
 */
record HistoryComparison(List<ProbeReply> states, int majority) {
  List<ProbeReply> listRecovered() {
    return states.stream().filter(ProbeReply::recovered).toList();
  }

  /** Returns whether the recovered states hold every entry that the shard has committed. */
  boolean hasRecoveredMajority() {
    return Quorum.existsAmong(listRecovered().stream().map(ProbeReply::sender).toList(), majority)
        || states.stream().anyMatch(ProbeReply::isSoleWitness);
  }

  /** Returns whether the members that have passed their gates all accept each other. */
  boolean hasAgreeingMembers() {
    List<IncarnationVector> senders =
        states.stream().filter(state -> !state.isInGate()).map(ProbeReply::sender).toList();
    return Quorum.existsAmong(senders, senders.size());
  }

  /** Returns the states that are not proven foreign. */
  List<ProbeReply> listAccepted() {
    return states.stream().filter(state -> !isForeign(state)).toList();
  }

  /** Returns whether the accepted states are a majority and can all be of one shard. */
  boolean isDecided() {
    List<ProbeReply> accepted = listAccepted();
    return accepted.size() >= majority && accepted.stream().noneMatch(this::isDisputed);
  }

  DirectoryConflict findConflict(ProbeReply state) {
    if (isForeign(state)) {
      return states.stream().anyMatch(other -> state.history().hasOtherOrigin(other.history()))
          ? DirectoryConflict.OTHER_CHAIN
          : DirectoryConflict.DIVERGED;
    }
    if (isDisputed(state)) {
      return DirectoryConflict.UNDECIDED;
    }
    return listPossibleForks(state).isEmpty()
        ? DirectoryConflict.NONE
        : DirectoryConflict.SKIPPED_ENTRIES;
  }

  private boolean isForeign(ProbeReply state) {
    if (state.recovered()) {
      return false;
    }
    List<ProbeReply> opponents = listOpponents(state);
    return opponents.size() >= majority
        || opponents.stream().anyMatch(ProbeReply::recovered)
        || hasUnknownCommit(state.history());
  }

  private boolean hasUnknownCommit(History history) {
    List<History> recovered = listRecovered().stream().map(ProbeReply::history).toList();
    return hasRecoveredMajority()
        && (recovered.stream().allMatch(other -> other.lacksEntry(history.committed()))
            || recovered.stream()
                .allMatch(other -> other.position().index() < history.appliedIndex()));
  }

  private boolean isDisputed(ProbeReply state) {
    return listOpponents(state).stream().anyMatch(opponent -> !isForeign(opponent))
        || skipsEntryOfMajority(state.history())
        || states.stream()
            .anyMatch(other -> listPossibleForks(other).contains(state) && !isForeign(other));
  }

  /**
   * Returns the states that may have forked from {@code original}, once every member has replied. A
   * majority, or one replica that has passed its gate, with a later term proves that they have not.
   * A recovered majority needs no such proof, because a starting replica drops the terms that it
   * lacks.
   */
  private List<ProbeReply> listPossibleForks(ProbeReply original) {
    if (states.size() < 2 * majority - 1 || hasRecoveredMajority()) {
      return List.of();
    }
    History history = original.history();
    List<ProbeReply> laterStates =
        states.stream()
            .filter(state -> state.history().position().term() > history.position().term())
            .filter(state -> !isForeign(state))
            .toList();
    if (laterStates.size() >= majority
        || laterStates.stream().anyMatch(state -> !state.isInGate())) {
      return List.of();
    }
    return laterStates.stream()
        .filter(state -> state.history().mayHaveForkedFrom(history))
        .toList();
  }

  /**
   * An entry that a majority holds, still in its term, may have been acknowledged although no
   * replica has recorded its commit.
   */
  private boolean skipsEntryOfMajority(History history) {
    List<LogPosition> skipped =
        states.stream()
            .filter(state -> state.term() == state.history().position().term())
            .map(state -> state.history().position())
            .filter(history::skipsEntry)
            .toList();
    return skipped.stream()
        .anyMatch(
            entry ->
                skipped.stream().filter(other -> other.term() == entry.term()).count() >= majority);
  }

  private List<ProbeReply> listOpponents(ProbeReply state) {
    return states.stream().filter(other -> state.history().contradicts(other.history())).toList();
  }
}
