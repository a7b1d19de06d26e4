package dev.marisol.testbed.up;

import java.util.Set;

/**
 * The hosts that share one restore, under which a shard has already run. That restore may be a
 * drill on a copy, and a host that takes it voids its marks. So before any host serves, it counts
 * only with a quorum.
 *
 * @param hosts those that share the restore, without this host
 * @param hostCount the hosts of the chain, including this one
 */
record RestoreQuorum(Set<Integer> hosts, int hostCount) {
  /** Returns whether a host with marks of its own gives them up. */
  boolean overridesMarks() {
    return 2 * hosts.size() > hostCount;
  }

  /**
   * Returns whether a host without marks takes the restore. It does not count among the hosts.
   * Retired hosts do, since a copy cannot know that the chain has undone a retirement.
   */
  boolean admitsNewHost() {
    return 2 * hosts.size() > hostCount - 1;
  }
}
