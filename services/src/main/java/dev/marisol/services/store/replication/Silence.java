package dev.marisol.services.store.replication;

/**
 * The member {@code replica} has left its leader's requests unanswered for this long.
 *
 * @param generation the one that the shard has committed for that member
 */
public record Silence(int replica, int generation, long durationNanos) {
  static final Silence NONE = new Silence(-1, 0, 0);
}
