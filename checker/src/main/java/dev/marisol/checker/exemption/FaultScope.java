package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.history.Attempt;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** The nodes and links on which one fault acts. Immutable. */
final class FaultScope {
  /**
   * How a fault lies on the path of one attempt.
   *
   * @param commonCount the affected messages that do not depend on the booking node
   * @param bookingCount the affected messages to or from a booking node
   * @param bookingNodes the booking nodes for which {@code bookingCount} applies
   */
  record Exposure(int commonCount, int bookingCount, BitSet bookingNodes) {
    int countMessages() {
      return commonCount + bookingCount;
    }
  }

  private final Fault fault;
  private final ChainLayout layout;
  private final BitSet targets = new BitSet();
  private final BitSet fromNodes = new BitSet();

  FaultScope(Fault fault, ChainLayout layout) {
    this.fault = fault;
    this.layout = layout;
    fault.nodes().forEach(targets::set);
    fault.fromNodes().forEach(fromNodes::set);
  }

  boolean isTarget(int node) {
    return targets.get(node);
  }

  /** Returns whether the fault keeps {@code follower} from acknowledging an entry promptly. */
  boolean impairsReplication(int leader, int follower) {
    return countReplicationMessages(leader, follower) > 0;
  }

  /**
   * Follows an attempt from its gateway through a booking node to its cache node and its shard's
   * leader, and on to the followers.
   *
   * @param lacksQuorum whether all faults together leave a leader too few unimpaired followers
   */
  Exposure findExposure(Attempt attempt, boolean booking, IntPredicate lacksQuorum) {
    BitSet bookingNodes = new BitSet();
    if (fault.type() == FaultType.COMMAND) {
      return new Exposure(1, 0, bookingNodes);
    }
    int gateway = layout.getGateway(attempt);
    int cacheCount = 0;
    for (int cache : layout.getCacheNodes(attempt, booking)) {
      cacheCount = Math.max(cacheCount, countBookingMessages(cache, bookingNodes));
    }
    int queryCount = 0;
    int replicationCount = 0;
    for (int leader : layout.findLeaders(attempt)) {
      queryCount = Math.max(queryCount, countBookingMessages(leader, bookingNodes));
      for (int follower : layout.getReplicas(attempt)) {
        int count = countReplicationMessages(leader, follower);
        if (count > replicationCount && lacksQuorum.test(leader)) {
          replicationCount = count;
        }
      }
    }
    boolean affectsRider =
        isTarget(gateway) && fault.type() != FaultType.PARTITION && fromNodes.isEmpty();
    return new Exposure(
        (affectsRider ? 1 : 0) + replicationCount,
        countBookingMessages(gateway, bookingNodes) + cacheCount + queryCount,
        bookingNodes);
  }

  private int countReplicationMessages(int leader, int follower) {
    // Replication does not pass the service-time stage, which is all that a slowdown affects.
    return leader == follower || fault.type() == FaultType.SLOWDOWN
        ? 0
        : countMessages(leader, follower);
  }

  /** Counts for the worst booking node, and adds each affected one to {@code bookingNodes}. */
  private int countBookingMessages(int node, BitSet bookingNodes) {
    int maxCount = 0;
    for (int bookingNode : layout.getBookingNodes()) {
      int count = countMessages(bookingNode, node);
      if (count > 0) {
        bookingNodes.set(bookingNode);
        maxCount = Math.max(maxCount, count);
      }
    }
    return maxCount;
  }

  /** Returns how many of a request and its reply between two nodes are affected. */
  private int countMessages(int first, int second) {
    return (affectsMessage(first, second) ? 1 : 0) + (affectsMessage(second, first) ? 1 : 0);
  }

  boolean affectsMessage(int sender, int receiver) {
    if (!fromNodes.isEmpty()) {
      return (isTarget(sender) && fromNodes.get(receiver))
          || (fault.type() != FaultType.DELAY && isTarget(receiver) && fromNodes.get(sender));
    }
    return fault.type() == FaultType.PARTITION
        ? isTarget(sender) != isTarget(receiver)
        : isTarget(sender);
  }
}
