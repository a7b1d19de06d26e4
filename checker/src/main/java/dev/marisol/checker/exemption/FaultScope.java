package dev.marisol.checker.exemption;

import dev.marisol.checker.events.Fault;
import dev.marisol.checker.events.FaultType;
import dev.marisol.checker.exemption.ChainLayout.Ends;
import dev.marisol.checker.history.Attempt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The nodes and links on which one fault acts. Not thread-safe, since it remembers its results for
 * the few combinations of nodes that the attempts of one history have.
 */
final class FaultScope {
  /** The two ends of a call on an attempt's path. */
  record Link(int caller, int callee) {}

  /** A leader with the most affected messages of its links to a follower. */
  private record ImpairedLeader(int node, int messageCount) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Messages(int[] callCounts, List<ImpairedLeader> impairedLeaders) {}

  /** The caller of a gateway. */
  private static final int RIDER = -1;

  /** Bounds the memory of each map of results. */
  private static final int MAX_RESULT_COUNT = 4000;

  private final Map<Ends, Messages> messagesByEnds = new HashMap<>();
  private final Map<Ends, List<Link>> linksByEnds = new HashMap<>();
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
   * Counts the affected messages on the path of an attempt: from its gateway through a booking node
   * to its cache node and its shard's leader, and on to the followers.
   *
   * @param lacksQuorum whether all faults together leave a leader too few unimpaired followers
   * @return the count for each booking node, by its index within the tier; must not be changed
   */
  int[] countPathMessages(Attempt attempt, boolean booking, IntPredicate lacksQuorum) {
    Messages messages =
        getResult(messagesByEnds, layout.findEnds(attempt, booking), this::countAllMessages);
    int replicationCount = 0;
    for (ImpairedLeader leader : messages.impairedLeaders()) {
      if (leader.messageCount() > replicationCount && lacksQuorum.test(leader.node())) {
        replicationCount = leader.messageCount();
      }
    }
    if (replicationCount == 0) {
      return messages.callCounts();
    }
    int[] counts = messages.callCounts().clone();
    for (int index = 0; index < counts.length; index++) {
      counts[index] += replicationCount;
    }
    return counts;
  }

  private Messages countAllMessages(Ends ends) {
    List<ImpairedLeader> impairedLeaders = new ArrayList<>();
    for (int leader : ends.leaders) {
      int maxCount = 0;
      for (int follower : ends.replicas) {
        maxCount = Math.max(maxCount, countReplicationMessages(leader, follower));
      }
      if (maxCount > 0) {
        impairedLeaders.add(new ImpairedLeader(leader, maxCount));
      }
    }
    return new Messages(countCallMessages(ends), impairedLeaders);
  }

  private int[] countCallMessages(Ends ends) {
    List<Integer> bookingNodes = layout.getBookingNodes();
    int[] counts = new int[layout.countPaths()];
    Arrays.fill(counts, affectsLink(new Link(RIDER, ends.gateway)) ? 1 : 0);
    for (int index = 0; index < bookingNodes.size(); index++) {
      int node = bookingNodes.get(index);
      counts[index] +=
          countMessages(ends.gateway, node)
              + countMaxMessages(node, ends.caches)
              + countMaxMessages(node, ends.leaders);
    }
    return counts;
  }

  private static <T> T getResult(
      Map<Ends, T> resultsByEnds, Ends ends, Function<Ends, T> function) {
    T result = resultsByEnds.get(ends);
    if (result == null) {
      if (resultsByEnds.size() >= MAX_RESULT_COUNT) {
        resultsByEnds.clear();
      }
      result = function.apply(ends);
      resultsByEnds.put(ends, result);
    }
    return result;
  }

  /**
   * Returns the affected links of all paths of {@code attempt}, without those behind an affected
   * leader.
   */
  List<Link> listAffectedLinks(Attempt attempt, boolean booking) {
    return getResult(linksByEnds, layout.findEnds(attempt, booking), this::findAffectedLinks);
  }

  private List<Link> findAffectedLinks(Ends ends) {
    int gateway = ends.gateway;
    List<Integer> leaders = ends.leaders;
    List<Link> links = new ArrayList<>(List.of(new Link(RIDER, gateway)));
    for (int node : layout.getBookingNodes()) {
      links.add(new Link(gateway, node));
      ends.caches.forEach(cache -> links.add(new Link(node, cache)));
      leaders.forEach(leader -> links.add(new Link(node, leader)));
    }
    links.removeIf(link -> !affectsLink(link));
    for (int leader : leaders) {
      if (layout.getBookingNodes().stream().anyMatch(node -> countMessages(node, leader) == 0)) {
        ends.replicas.stream()
            .filter(follower -> impairsReplication(leader, follower))
            .forEach(follower -> links.add(new Link(leader, follower)));
      }
    }
    return List.copyOf(links);
  }

  boolean affectsLink(Link link) {
    if (link.caller() != RIDER) {
      return countMessages(link.caller(), link.callee()) > 0;
    }
    return fault.type() == FaultType.COMMAND
        || (isTarget(link.callee()) && fault.type() != FaultType.PARTITION && fromNodes.isEmpty());
  }

  private int countReplicationMessages(int leader, int follower) {
    // Replication does not pass the service-time stage, which is all that a slowdown affects.
    return leader == follower || fault.type() == FaultType.SLOWDOWN
        ? 0
        : countMessages(leader, follower);
  }

  private int countMaxMessages(int caller, List<Integer> callees) {
    int maxCount = 0;
    for (int callee : callees) {
      maxCount = Math.max(maxCount, countMessages(caller, callee));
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
