package dev.marisol.testbed.up;

import java.util.Set;
import java.util.stream.Stream;

/**
 * The hosts that share one restore, under which a shard has already run. That restore may be a
 * drill on a copy, and a host that takes it voids its marks. So before any host serves, it counts
 * only with a quorum.
 *
 * @param hosts those that share the restore, without this host
 * @param activeHosts those that are not retired, as far as {@code hosts} know
 * @param hostCount the hosts of the chain, including this one
 */
record RestoreQuorum(Set<Integer> hosts, Set<Integer> activeHosts, int hostCount) {
  /** Returns whether a host with marks of its own gives them up. */
  boolean overridesMarks() {
    return 2 * hosts.size() > hostCount;
  }

  /**
   * Returns whether {@code localHost}, which has no marks, takes the restore. It does not count
   * among the hosts. Retired hosts may be stopped for good, so all active ones suffice too, unless
   * that is a single one.
   *
   * @param foreignHosts those that have replied with any history that {@code localHost} lacks
   */
  boolean admitsNewHost(int localHost, Set<Integer> foreignHosts) {
    return 2 * hosts.size() > hostCount - 1
        || (hosts.size() > 1
            && Stream.concat(activeHosts.stream(), foreignHosts.stream())
                .allMatch(host -> host == localHost || hosts.contains(host)));
  }
}
