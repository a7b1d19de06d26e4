package dev.marisol.testbed.up;

import dev.marisol.testbed.fault.ClusterScaler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Chooses the nodes of a resized tier, by their indexes within it. For one use.
 *
 * <p>It keeps the present nodes on hosts that reply, those that serve first, and adds nodes only on
 * hosts with room. An added host gets its even share first, since it began without nodes. A node of
 * a silent host stays only if no other host can take its place.
 */
final class OwnerSelector {
  private final List<Integer> hostsBySlot;
  private final int originalHostCount;
  private final Map<Integer, Integer> freeCountsByHost;
  private final Set<Integer> owners = new TreeSet<>();

  /**
   * {@code freeCountsByHost} has each host that replies and is not retired, and how many further
   * nodes fit on it.
   */
  OwnerSelector(
      List<Integer> hostsBySlot, int originalHostCount, Map<Integer, Integer> freeCountsByHost) {
    this.hostsBySlot = hostsBySlot;
    this.originalHostCount = originalHostCount;
    this.freeCountsByHost = new HashMap<>(freeCountsByHost);
  }

  /** Returns {@code count} nodes, or as many as fit. A drained slot would stay stopped if added. */
  Set<Integer> selectOwners(
      Set<Integer> previousOwners, IntPredicate canServe, IntPredicate isDrained, int count) {
    List<Integer> rankedOwners = ClusterScaler.rankOwners(previousOwners, canServe);
    rankedOwners.stream()
        .filter(slot -> freeCountsByHost.containsKey(hostsBySlot.get(slot)))
        .limit(count)
        .forEach(owners::add);
    int evenShare = (int) Math.ceil((double) count / Math.max(1, freeCountsByHost.size()));
    addOwners(count, isDrained, host -> host >= originalHostCount && countOwners(host) < evenShare);
    addOwners(count, isDrained, host -> true);
    rankedOwners.stream()
        .filter(slot -> !owners.contains(slot))
        .limit(count - owners.size())
        .toList()
        .forEach(owners::add);
    return owners;
  }

  private void addOwners(int count, IntPredicate isDrained, IntPredicate isHostAllowed) {
    for (int slot = 0; slot < hostsBySlot.size() && owners.size() < count; slot++) {
      int host = hostsBySlot.get(slot);
      if (freeCountsByHost.getOrDefault(host, 0) > 0
          && !isDrained.test(slot)
          && isHostAllowed.test(host)
          && owners.add(slot)) {
        freeCountsByHost.merge(host, -1, Integer::sum);
      }
    }
  }

  private long countOwners(int host) {
    return owners.stream().filter(slot -> hostsBySlot.get(slot) == host).count();
  }
}
