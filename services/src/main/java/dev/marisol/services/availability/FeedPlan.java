package dev.marisol.services.availability;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which nodes poll the shards of one cell, and how often one node polls. With a 2 s staleness bound
 * a shard gets 16 polls a second from each of its cells, and at most 107 while feeds lag, at any
 * size. See journal/feed-relays.md.
 *
 * @param mayPollStore false for a gateway, which forwards the reads that its feed cannot prove
 * @param otherRelays the node indexes of the other relays and of one spare, in the order to try
 *     them
 * @param intervalNanos the time between polls while every feed is on time
 * @param lagIntervalNanos the time between polls otherwise
 * @param maxLagNanos the age that a feed on time does not exceed
 * @param directIntervalNanos the time between the chances of a node that is no relay to poll the
 *     store
 */
record FeedPlan(
    boolean isRelay,
    boolean mayPollStore,
    List<Integer> otherRelays,
    long intervalNanos,
    long lagIntervalNanos,
    long maxLagNanos,
    long directIntervalNanos) {
  /** Lengthens the interval of a large tier, whose polls would take much of the relays' CPU. */
  private static final long INTERVAL_NANOS_PER_NODE = MICROSECONDS.toNanos(800);

  /** Bounds the direct polls of a tier to 25 a second for each shard. */
  private static final long DIRECT_INTERVAL_NANOS_PER_NODE = MILLISECONDS.toNanos(40);

  static FeedPlan of(KeyRouter router, int cell, int nodeIndex, long maxStalenessNanos) {
    List<Integer> relays = listRelays(router, cell);
    List<Integer> bookingNodes = listNodes(router, cell, Tier.BOOKING, Comparator.naturalOrder());
    boolean isRelay = relays.remove(Integer.valueOf(nodeIndex));
    Collections.rotate(relays, nodeIndex);
    if (bookingNodes.size() > 2) {
      // If no relay reaches the store, the other booking nodes do so in their own time slots.
      relays.add(bookingNodes.get(2 + nodeIndex % (bookingNodes.size() - 2)));
      relays.remove(Integer.valueOf(nodeIndex));
    }
    int tierSize = router.listCellNodes(router.getTopology().getTier(nodeIndex), cell).size();
    long relayIntervalNanos = getRelayIntervalNanos(maxStalenessNanos);
    long intervalNanos =
        isRelay
            ? relayIntervalNanos
            : Math.min(
                2 * relayIntervalNanos,
                Math.max(relayIntervalNanos, INTERVAL_NANOS_PER_NODE * tierSize));
    long lagIntervalNanos = relayIntervalNanos / 2;
    return new FeedPlan(
        isRelay,
        router.getTopology().getTier(nodeIndex) != Tier.GATEWAY,
        relays,
        intervalNanos,
        lagIntervalNanos,
        intervalNanos + (isRelay ? 0 : relayIntervalNanos) + lagIntervalNanos,
        DIRECT_INTERVAL_NANOS_PER_NODE * tierSize);
  }

  /**
   * Returns how many polls of a lagging node try each of its sources: every relay, and the store in
   * one of its time slots.
   */
  long countPollsPerRound() {
    return otherRelays.size() + (mayPollStore ? directIntervalNanos / lagIntervalNanos + 1 : 0);
  }

  static long getRelayIntervalNanos(long maxStalenessNanos) {
    return maxStalenessNanos / 8;
  }

  /**
   * Two booking nodes and two cache nodes, in turns, so that the loss of a tier costs one attempt.
   * They are at opposite ends of the cell, which puts them on different hosts.
   */
  static List<Integer> listRelays(KeyRouter router, int cell) {
    List<Integer> bookingNodes = listNodes(router, cell, Tier.BOOKING, Comparator.naturalOrder());
    List<Integer> cacheNodes = listNodes(router, cell, Tier.CACHE, Comparator.reverseOrder());
    List<Integer> relays = new ArrayList<>(List.of(bookingNodes.get(0), cacheNodes.get(0)));
    if (bookingNodes.size() > 1) {
      relays.add(bookingNodes.get(1));
    }
    if (cacheNodes.size() > 1) {
      relays.add(cacheNodes.get(1));
    }
    return relays;
  }

  /**
   * Returns the node indexes of a cell's nodes. Those that it started with come first, in {@code
   * order}, so another is a relay only if too few of them remain.
   */
  private static List<Integer> listNodes(
      KeyRouter router, int cell, Tier tier, Comparator<Integer> order) {
    Topology topology = router.getTopology();
    Predicate<Integer> isOriginal =
        index ->
            index < topology.countNodes(tier)
                && router.getCells().listInitialCells(tier, index).anyMatch(other -> other == cell);
    Set<Integer> indexes = router.listCellNodes(tier, cell);
    return Stream.concat(
            indexes.stream().filter(isOriginal).sorted(order),
            indexes.stream().filter(isOriginal.negate()))
        .map(index -> topology.getNodeIndex(tier, index))
        .toList();
  }
}
