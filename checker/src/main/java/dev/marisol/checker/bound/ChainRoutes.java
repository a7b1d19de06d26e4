package dev.marisol.checker.bound;

import static dev.marisol.checker.bound.FaultTimeline.RIDERS;

import dev.marisol.checker.events.RunDescription;
import dev.marisol.checker.events.RunDescription.Tier;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fastest paths through the chain, for controls that always pick the best node and leader, and
 * elect a leader in no time. Immutable.
 */
final class ChainRoutes {
  private static final List<Integer> RIDER_LIST = List.of(RIDERS);

  /**
   * The routes that involve one shard.
   *
   * @param query from a rider to the store and back, for a read
   * @param booking the same with a commit
   * @param proof from the sending of a poll of the change feed to an answer that it proves fresh
   */
  private record ShardRoutes(Route query, Route booking, Route proof) {}

  private final FaultTimeline faults;
  private final RunDescription run;
  private final List<Integer> gateways;
  private final List<Integer> bookingNodes;
  private final Route ridersToGateways;
  private final Route gatewaysToRiders;
  private final Route ridersToBookingNodes;
  private final Route bookingNodesToRiders;
  private final Route cachedRead;
  private final Route forwardedRead;
  private final List<Route> repliesByGateway;
  private final Route connection;
  private final List<ShardRoutes> shards;

  ChainRoutes(RunDescription run, FaultTimeline faults, boolean gatewayCaches) {
    this.faults = faults;
    this.run = run;
    gateways = run.findNodes(Tier.GATEWAY);
    bookingNodes = run.findNodes(Tier.BOOKING);
    ridersToGateways = sendRequest(RIDER_LIST, gateways);
    gatewaysToRiders = sendReply(gateways, RIDER_LIST);
    ridersToBookingNodes = ridersToGateways.append(sendRequest(gateways, bookingNodes));
    bookingNodesToRiders = sendReply(bookingNodes, gateways).append(gatewaysToRiders);
    forwardedRead = ridersToBookingNodes.append(bookingNodesToRiders);
    cachedRead = gatewayCaches ? ridersToGateways.append(gatewaysToRiders) : forwardedRead;
    repliesByGateway =
        gateways.stream().<Route>map(node -> faults.createLink(node, RIDERS)).toList();
    connection =
        Route.selectFastest(
            gateways.stream()
                .map(
                    node -> new Link(List.of(), List.of(), List.of(), faults.listDowntimes(node))));
    shards =
        IntStream.range(0, run.countGroups(Tier.STORE))
            .mapToObj(shard -> createShardRoutes(run.findReplicas(shard), gatewayCaches))
            .toList();
  }

  /** Returns the earliest answer to a read of a cached key, with its proof of freshness. */
  long getCachedReadEnd(int shard, long arrivalNanos) {
    return Math.max(
        cachedRead.getArrival(arrivalNanos),
        shards.get(shard).proof().getArrival(arrivalNanos - run.maxStalenessNanos()));
  }

  /** Returns the route from a rider to a booking node and back. */
  Route getForwardedRead() {
    return forwardedRead;
  }

  long getQueryEnd(int shard, long arrivalNanos) {
    return shards.get(shard).query().getArrival(arrivalNanos);
  }

  /** Returns the earliest answer to a booking, which needs no store if its key may be sold out. */
  long getBookingEnd(int shard, long arrivalNanos, boolean needsStore) {
    return needsStore
        ? shards.get(shard).booking().getArrival(arrivalNanos)
        : forwardedRead.getArrival(arrivalNanos);
  }

  /** Returns when a rider can first hear anything from the gateway at {@code tierIndex}. */
  long getFirstReply(int tierIndex, long sendNanos) {
    return repliesByGateway.get(tierIndex).getArrival(sendNanos);
  }

  /** Returns the first time from {@code timeNanos} on at which some gateway is up. */
  long getFirstConnection(long timeNanos) {
    return connection.getArrival(timeNanos);
  }

  /** Returns the route of a request from its rider to one of {@code nodes} of {@code tier}. */
  Route createInboundRoute(Tier tier, List<Integer> nodes) {
    return switch (tier) {
      case GATEWAY -> sendRequest(RIDER_LIST, nodes);
      case BOOKING -> ridersToGateways.append(sendRequest(gateways, nodes));
      case CACHE, STORE -> ridersToBookingNodes.append(sendRequest(bookingNodes, nodes));
    };
  }

  /** Returns the route of an answer from one of {@code nodes} of {@code tier} to its rider. */
  Route createOutboundRoute(Tier tier, List<Integer> nodes) {
    return switch (tier) {
      case GATEWAY -> sendReply(nodes, RIDER_LIST);
      case BOOKING -> sendReply(nodes, gateways).append(gatewaysToRiders);
      case CACHE, STORE -> sendReply(nodes, bookingNodes).append(bookingNodesToRiders);
    };
  }

  /** Returns the route of a call from one of {@code callers} to a booking node, and back. */
  Route createBookingCall(List<Integer> callers) {
    return sendRequest(callers, bookingNodes).append(sendReply(bookingNodes, callers));
  }

  private ShardRoutes createShardRoutes(List<Integer> replicas, boolean gatewayCaches) {
    List<Integer> cacheNodes = run.findNodes(Tier.CACHE);
    Function<Integer, Route> noSync = replica -> Route.INSTANT;
    Route bookingPoll = callShard(bookingNodes, replicas, noSync);
    Route cachePoll = callShard(cacheNodes, replicas, noSync);
    Route proof =
        gatewayCaches
            ? Route.selectFastest(
                Stream.of(bookingPoll, cachePoll, callShard(gateways, replicas, noSync)))
            : Route.selectFastest(
                    Stream.of(bookingPoll, cachePoll.append(sendReply(cacheNodes, bookingNodes))))
                .append(bookingNodesToRiders);
    return new ShardRoutes(
        ridersToBookingNodes.append(bookingPoll).append(bookingNodesToRiders),
        ridersToBookingNodes
            .append(callShard(bookingNodes, replicas, faults::createSync))
            .append(bookingNodesToRiders),
        proof);
  }

  /** Returns the route to a leader, from it to a majority and back, and back to a caller. */
  private Route callShard(
      List<Integer> callers, List<Integer> replicas, Function<Integer, Route> syncOfReplica) {
    return Route.selectFastest(
        replicas.stream()
            .map(
                leader ->
                    sendRequest(callers, List.of(leader))
                        .append(reachMajority(leader, replicas, syncOfReplica))
                        .append(sendReply(List.of(leader), callers))));
  }

  private Route reachMajority(
      int leader, List<Integer> replicas, Function<Integer, Route> syncOfReplica) {
    return Route.awaitMajority(
        replicas.stream()
            .map(
                replica ->
                    replica == leader
                        ? syncOfReplica.apply(replica)
                        : faults
                            .createLink(leader, replica)
                            .append(syncOfReplica.apply(replica))
                            .append(faults.createLink(replica, leader)))
            .toList());
  }

  private Route sendRequest(List<Integer> senders, List<Integer> receivers) {
    return selectLink(senders, receivers, faults::createRequestLink);
  }

  private Route sendReply(List<Integer> senders, List<Integer> receivers) {
    return selectLink(senders, receivers, faults::createLink);
  }

  private static Route selectLink(
      List<Integer> senders, List<Integer> receivers, BiFunction<Integer, Integer, Link> factory) {
    int receiverCount = receivers.size();
    return Route.selectFastest(
        IntStream.range(0, senders.size() * receiverCount)
            .mapToObj(
                pair ->
                    factory.apply(
                        senders.get(pair / receiverCount), receivers.get(pair % receiverCount))));
  }
}
