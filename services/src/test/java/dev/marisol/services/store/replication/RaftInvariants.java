package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.LogEntryFormat.Marker;
import dev.marisol.services.store.disk.LogEntryFormat.NewTerm;
import dev.marisol.services.store.disk.LogPosition;
import io.microraft.RaftRole;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Checks Raft's invariants on the memory of a simulated shard's replicas, after every event. */
public final class RaftInvariants {
  /** What the invariants depend on. They are checked again only when it changes. */
  private record View(
      RaftSession session,
      int term,
      RaftRole role,
      boolean recovered,
      long commitIndex,
      BaseLogEntry lastEntry) {
    static View of(RaftSession session) {
      RaftState state = session.getState();
      return new View(
          session,
          state.term(),
          state.role(),
          session.isRecovered(),
          state.commitIndex(),
          state.log().lastLogOrSnapshotEntry());
    }

    boolean hasEntry(LogPosition position) {
      RaftLog log = session.getState().log();
      return position.index() <= log.snapshotIndex()
          || (log.containsLogEntry(position.index())
              && log.getLogEntry(position.index()).getTerm() == position.term());
    }
  }

  private final IntFunction<Replica> runningReplicas;
  private final View[] views;
  private final Map<Integer, RaftSession> leadersByTerm = new HashMap<>();
  private final Map<Long, BaseLogEntry> committedEntries = new HashMap<>();

  /** For each term, the last entry that a replica in that term knew to be committed. */
  private final NavigableMap<Integer, LogPosition> commitsByTerm = new TreeMap<>();

  private LogPosition lastCommit = LogPosition.EMPTY;
  private int lastConvertedTerm;
  private int transitionCount;

  /** {@code runningReplicas} returns null for a replica that has no process. */
  public RaftInvariants(int replicaCount, IntFunction<Replica> runningReplicas) {
    this.runningReplicas = runningReplicas;
    this.views = new View[replicaCount];
    commitsByTerm.put(0, LogPosition.EMPTY);
  }

  /** Returns whether {@code replica} has passed its start-up gate and caught up. */
  public boolean isRecovered(int replica) {
    return views[replica] != null && views[replica].recovered();
  }

  /** Returns how often a gate has opened, a replica has recovered or a role has changed. */
  public int countTransitions() {
    return transitionCount;
  }

  public long getCommitIndex() {
    return lastCommit.index();
  }

  /** Returns whether a replica has been seen to commit the entry at {@code position}. */
  public boolean isCommitted(LogPosition position) {
    BaseLogEntry entry = committedEntries.get(position.index());
    return entry != null && entry.getTerm() == position.term();
  }

  /** Throws an {@link AssertionError} that names the violated invariant, if there is one. */
  public void verifyInvariants() {
    boolean hasChanged = false;
    for (int replica = 0; replica < views.length; replica++) {
      hasChanged |= updateView(replica);
    }
    // A single replica commits inside the task that syncs, which a simulated kill can still undo.
    if (hasChanged && views.length > 1) {
      verifyViews();
    }
  }

  private boolean updateView(int replica) {
    Replica process = runningReplicas.apply(replica);
    RaftSession session = process == null ? null : process.getSession();
    View previous = views[replica];
    View view = session == null ? null : View.of(session);
    views[replica] = view;
    if (view == null || view.equals(previous)) {
      return false;
    }
    boolean isNew = previous == null || !previous.session().equals(session);
    if (isNew || previous.role() != view.role() || previous.recovered() != view.recovered()) {
      transitionCount++;
    }
    if (views.length > 1) {
      recordCommits(view, isNew ? view.commitIndex() : previous.commitIndex());
    }
    return true;
  }

  private void recordCommits(View view, long previousIndex) {
    RaftLog log = view.session().getState().log();
    for (long index = previousIndex + 1; index <= view.commitIndex(); index++) {
      if (log.containsLogEntry(index)) {
        BaseLogEntry entry = log.getLogEntry(index);
        BaseLogEntry first = committedEntries.computeIfAbsent(index, unused -> entry);
        requireInvariant(
            first.getTerm() == entry.getTerm() && hasSameOperation(first, entry),
            "two entries are committed at one index");
      }
    }
    if (view.commitIndex() > lastCommit.index()) {
      long index = view.commitIndex();
      BaseLogEntry entry =
          index == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(index);
      lastCommit = new LogPosition(entry.getTerm(), index);
      commitsByTerm.tailMap(view.term()).clear();
      commitsByTerm.put(view.term(), lastCommit);
    }
  }

  private void verifyViews() {
    int incompleteVoterCount = 0;
    for (View view : views) {
      if (view == null) {
        continue;
      }
      requireInvariant(
          view.recovered() || view.role() == RaftRole.FOLLOWER,
          "a replica campaigns or leads before it has recovered");
      if (view.role() == RaftRole.LEADER) {
        requireInvariant(
            leadersByTerm
                .computeIfAbsent(view.term(), term -> view.session())
                .equals(view.session()),
            "a term has two leaders");
        requireInvariant(
            view.hasEntry(commitsByTerm.floorEntry(view.term()).getValue()),
            "a leader lacks a committed entry");
      }
      if (view.recovered() && !view.hasEntry(lastCommit)) {
        incompleteVoterCount++;
      }
    }
    // Such a majority could elect a leader without the entry, whether or not this schedule lets it.
    requireInvariant(
        incompleteVoterCount <= views.length / 2,
        "a majority has recovered without a committed entry");
  }

  /** Records a conversion to format version 1, which removes the id of each term so far. */
  public void recordConversionToVersion1() {
    lastConvertedTerm = leadersByTerm.keySet().stream().reduce(0, Math::max);
  }

  private boolean hasSameOperation(BaseLogEntry first, BaseLogEntry later) {
    return first.getOperation().equals(later.getOperation())
        || (first.getTerm() <= lastConvertedTerm
            && first.getOperation() instanceof NewTerm
            && later.getOperation() == Marker.EMPTY);
  }

  private static void requireInvariant(boolean holds, String violation) {
    if (!holds) {
      throw new AssertionError(violation);
    }
  }
}
