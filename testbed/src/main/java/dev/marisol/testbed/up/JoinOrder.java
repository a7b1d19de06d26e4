package dev.marisol.testbed.up;

import dev.marisol.testbed.hosts.HostList;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides to whom a host that joins names itself. Until a report lists it, that is only the first
 * host that replies, and the others hear of it from there. So one host chooses between two machines
 * that claim the same index, and the other machine reads that choice and exits. Not thread-safe.
 */
final class JoinOrder {
  /** A host that has not replied by then is taken to be down. */
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(3);

  /** This host's position among the added hosts; negative for an original host. */
  private final int addedIndex;

  private final long startNanos;
  private boolean hasJoined;

  JoinOrder(HostList hosts, long startNanos) {
    this.startNanos = startNanos;
    addedIndex = hosts.localIndex() - hosts.originalCount();
    hasJoined = addedIndex < 0;
  }

  boolean hasJoined() {
    return hasJoined;
  }

  /** Records the added hosts of a report that does not contradict this host's. */
  void recordReport(List<String> addedEntries) {
    hasJoined |= addedEntries.size() > addedIndex;
  }

  /** Returns those of {@code addedEntries} that a request to {@code receiver} may name. */
  List<String> selectEntries(
      List<String> addedEntries, int receiver, IntPredicate isReplying, long nowNanos) {
    boolean isFirstHost =
        receiver == 0
            || (nowNanos - startNanos >= DISCOVERY_TIMEOUT.toNanos()
                && IntStream.range(0, receiver).noneMatch(isReplying));
    return hasJoined || isFirstHost ? addedEntries : addedEntries.subList(0, addedIndex);
  }
}
