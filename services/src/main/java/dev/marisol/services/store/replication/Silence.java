package dev.marisol.services.store.replication;

/** The member {@code replica} has left its leader's requests unanswered for this long. */
public record Silence(int replica, long durationNanos) {
  static final Silence NONE = new Silence(-1, 0);
}
