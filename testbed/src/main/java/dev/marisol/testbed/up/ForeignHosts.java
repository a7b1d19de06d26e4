package dev.marisol.testbed.up;

import dev.marisol.testbed.up.ReportFilter.Foreign;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The hosts whose marks are of another history, and whether this host is the one that must exit or
 * give way. That does not depend on the order in which they start. Confined to the event loop.
 */
final class ForeignHosts {
  private record Contradiction(Foreign decision, boolean isServing) {}

  private final int localHost;
  private final Map<Integer, Contradiction> contradictionsByHost = new TreeMap<>();

  ForeignHosts(int localHost) {
    this.localHost = localHost;
  }

  void addHost(int host, Foreign decision, boolean isServing) {
    contradictionsByHost.put(host, new Contradiction(decision, isServing));
  }

  /** Called for a report that is not foreign. If this host takes its restore, none of those is. */
  void removeHost(int host) {
    Contradiction removed = contradictionsByHost.remove(host);
    if (removed != null && removed.decision().hasLaterRestore()) {
      contradictionsByHost.values().removeIf(other -> other.decision().hasLaterRestore());
    }
  }

  /**
   * Returns whether more hosts have run since a later restore than agree with this one, once every
   * host with a replica has replied.
   *
   * @param ownHosts the other hosts whose reports have been of this history
   * @param replicaHosts the other hosts that have a replica
   */
  boolean isOutnumberedByRestore(Set<Integer> ownHosts, Set<Integer> replicaHosts) {
    return hasHeardFrom(replicaHosts, ownHosts) && countLaterRestores() > countOwnHosts(ownHosts);
  }

  /**
   * Returns why this host must exit: the other history serves, or has at least as many hosts. See
   * {@link #isOutnumberedByRestore} for the parameters.
   */
  Optional<String> findRefusal(Set<Integer> ownHosts, Set<Integer> replicaHosts) {
    boolean isOutnumbered =
        hasHeardFrom(replicaHosts, ownHosts)
            && contradictionsByHost.size() >= countOwnHosts(ownHosts)
            && !isOutnumberedByRestore(ownHosts, replicaHosts);
    return contradictionsByHost.entrySet().stream()
        .filter(entry -> isOutnumbered || entry.getValue().isServing())
        .findFirst()
        .map(
            entry ->
                ("host %d and host %d have directories of different chains: their marks of store-%d"
                        + " contradict, or one ran apart after a restore. Give the host with the wrong one its own directory, or an"
                        + " empty --output")
                    .formatted(localHost, entry.getKey(), entry.getValue().decision().shard()));
  }

  private long countLaterRestores() {
    return contradictionsByHost.values().stream()
        .filter(other -> other.decision().hasLaterRestore())
        .count();
  }

  private boolean hasHeardFrom(Set<Integer> hosts, Set<Integer> ownHosts) {
    return hosts.stream()
        .allMatch(host -> ownHosts.contains(host) || contradictionsByHost.containsKey(host));
  }

  private long countOwnHosts(Set<Integer> ownHosts) {
    return 1 + ownHosts.stream().filter(host -> !contradictionsByHost.containsKey(host)).count();
  }
}
