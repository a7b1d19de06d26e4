package dev.marisol.services.membership;

import java.util.SortedSet;

/**
 * The nodes of one tier, by their index within it.
 *
 * @param ranges the node to which callers send each key
 * @param nextRanges those of the next version, for which nodes open connections and copy entries.
 *     They equal {@code ranges} unless keys are being moved in steps
 */
public record TierMembers(HashRanges ranges, HashRanges nextRanges) {
  /** Returns the members of a tier in which no key is about to move. */
  public static TierMembers of(HashRanges ranges) {
    return new TierMembers(ranges, ranges);
  }

  /** Returns the nodes that own a key now, or will in the next version. */
  public SortedSet<Integer> listMembers() {
    SortedSet<Integer> members = ranges.listOwners();
    members.addAll(nextRanges.listOwners());
    return members;
  }
}
