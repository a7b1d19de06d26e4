package dev.marisol.runtime.fault;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The delays, partitions and packet faults on the links from one node.
 *
 * @param delayNanos latency added to every message that the node sends
 * @param delayNanosByDestination latency added to that, by the receiver's node index
 * @param blockedDestinations nodes to which this node's messages are silently dropped
 */
public record LinkConditions(
    long delayNanos,
    Map<Integer, Long> delayNanosByDestination,
    Set<Integer> blockedDestinations,
    PacketConditions packets) {
  public static final LinkConditions HEALTHY = ofDelay(0);

  public LinkConditions {
    delayNanosByDestination = Map.copyOf(delayNanosByDestination);
    blockedDestinations = Set.copyOf(blockedDestinations);
  }

  /**
   * Returns whether no message is delayed or blocked. Unlike the first call of a record's {@code
   * equals}, this generates no classes at start-up.
   */
  boolean passesMessages() {
    return delayNanos == 0 && delayNanosByDestination.isEmpty() && blockedDestinations.isEmpty();
  }

  public static LinkConditions ofDelay(long delayNanos) {
    return new LinkConditions(delayNanos, Map.of(), Set.of(), PacketConditions.HEALTHY);
  }

  public static LinkConditions ofDelay(long delayNanos, Set<Integer> destinations) {
    return new LinkConditions(
        0,
        destinations.stream().collect(Collectors.toMap(node -> node, node -> delayNanos)),
        Set.of(),
        PacketConditions.HEALTHY);
  }

  public static LinkConditions ofPartition(Set<Integer> destinations) {
    return new LinkConditions(0, Map.of(), destinations, PacketConditions.HEALTHY);
  }

  public static LinkConditions ofPackets(PacketConditions packets) {
    return new LinkConditions(0, Map.of(), Set.of(), packets);
  }

  /** Returns both conditions in effect at once. Delays add up. */
  public LinkConditions combineWith(LinkConditions other) {
    Map<Integer, Long> delays = new HashMap<>(delayNanosByDestination);
    other.delayNanosByDestination.forEach((node, nanos) -> delays.merge(node, nanos, Long::sum));
    Set<Integer> blocked = new HashSet<>(blockedDestinations);
    blocked.addAll(other.blockedDestinations);
    return new LinkConditions(
        delayNanos + other.delayNanos, delays, blocked, packets.combineWith(other.packets));
  }

  long getDelayNanos(int destination) {
    return delayNanos + delayNanosByDestination.getOrDefault(destination, 0L);
  }
}
