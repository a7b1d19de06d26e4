package dev.marisol.services.store.replication;

import dev.marisol.services.store.replication.ReplicationMessage.Probe;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The incarnations that have lately probed this replica. A member can have two at once, as when a
 * replaced machine returns, and their alternating probes are not restarts.
 */
final class ProbeSenders {
  /** An evicted sender counts as one more restart, which is safe. */
  private static final int MAX_SENDER_COUNT = 64;

  private record Sender(int replica, long incarnation) {}

  private final Set<Sender> senders = new LinkedHashSet<>();

  /** Returns whether {@code probe} is the first of its incarnation. */
  boolean addSender(Probe probe) {
    boolean isNew = senders.add(new Sender(probe.sender(), probe.incarnation()));
    if (senders.size() > MAX_SENDER_COUNT) {
      senders.remove(senders.iterator().next());
    }
    return isNew;
  }
}
