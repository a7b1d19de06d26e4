package dev.marisol.services.store.replication;

import dev.marisol.services.store.disk.ReplicaIdentity;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A leader's ReadIndex rounds, any number of which may overlap. A majority that has not left the
 * term since a round began proves that no later leader had committed anything by then. Every
 * response confirms all the rounds that began before its request, so heartbeats repair a loss.
 */
final class ReadIndexRounds {
  private record Round(long number, Runnable onConfirmed) {}

  private final ReplicaIdentity identity;
  private final long[] confirmedRounds;
  private final Queue<Round> pendingRounds = new ArrayDeque<>();

  ReadIndexRounds(ReplicaIdentity identity) {
    this.identity = identity;
    this.confirmedRounds = new long[identity.replicaCount()];
  }

  long getLastRound() {
    return confirmedRounds[identity.replica()];
  }

  void beginRound(Runnable onConfirmed) {
    pendingRounds.add(new Round(getLastRound() + 1, onConfirmed));
    confirmRound(identity.replica(), getLastRound() + 1);
  }

  void confirmRound(int replica, long round) {
    confirmedRounds[replica] = Math.max(confirmedRounds[replica], round);
    while (!pendingRounds.isEmpty() && hasMajority(pendingRounds.element().number())) {
      pendingRounds.remove().onConfirmed().run();
    }
  }

  void cancelRounds() {
    pendingRounds.clear();
  }

  private boolean hasMajority(long round) {
    int replicaCount = 0;
    for (long confirmedRound : confirmedRounds) {
      replicaCount += confirmedRound >= round ? 1 : 0;
    }
    return replicaCount >= identity.getMajority();
  }
}
