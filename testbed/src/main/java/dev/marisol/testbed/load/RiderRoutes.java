package dev.marisol.testbed.load;

import dev.marisol.runtime.rpc.Caller;
import dev.marisol.services.membership.ChainMembership;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.membership.RangeTable;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The membership as one loop of a generator knows it. It stands for the weighted DNS records from
 * which riders pick a gateway, and so says nothing about a gateway's health. Gateways are named by
 * their index within the tier. Confined to one loop.
 */
final class RiderRoutes {
  private final Topology topology;

  /** For each gateway of the initial topology, and then for the end, the first hash. */
  private final long[] initialStarts;

  private KeyRouter router;
  private RangeTable gateways;

  /** The gateways that get traffic, in ascending order. */
  private int[] servingGateways;

  /** By gateway, the result of a binary search for it in {@link #servingGateways}. */
  private int[] positions;

  RiderRoutes(Topology topology) {
    this.topology = topology;
    initialStarts = new long[topology.gateways() + 1];
    Arrays.setAll(initialStarts, index -> Placement.getFirstHash(Tier.GATEWAY, index, topology));
    applyMembership(ChainMembership.createInitial(topology));
  }

  /** Adopts {@code membership}, unless that version or a later one is known. */
  void setMembership(ChainMembership membership) {
    if (membership.version() > router.getMembership().version()) {
      applyMembership(membership);
    }
  }

  KeyRouter getRouter() {
    return router;
  }

  int countGateways() {
    return servingGateways.length;
  }

  /** Returns the gateway of an arrival, which is the one that it drew until the tier changes. */
  int selectFirstGateway(Arrival arrival) {
    long start = initialStarts[arrival.gateway()];
    long size = initialStarts[arrival.gateway() + 1] - start;
    long fraction = HashCommon.mix(arrival.requestId()) >>> 33;
    return gateways.getOwner(start + ((fraction * size) >>> 31));
  }

  /**
   * Returns the gateway that follows {@code gateway}. A rider visits the others in turn, from a
   * seeded one, so that a failed gateway's riders spread evenly and none is tried twice before all
   * have been.
   */
  int selectNextGateway(Arrival arrival, int gateway) {
    int count = servingGateways.length;
    int first = positions[selectFirstGateway(arrival)];
    int current = positions[gateway];
    if (count == 1 || current < 0) {
      return servingGateways[first];
    }
    int offset =
        current == first
            ? Math.floorMod(HashCommon.murmurHash3(arrival.requestId()), count - 1)
            : Math.floorMod(current - first, count) % (count - 1);
    return servingGateways[(first + 1 + offset) % count];
  }

  /** Returns {@code gateway} if it gets traffic, and otherwise one that does. */
  int findServingGateway(int gateway) {
    int position = positions[gateway];
    return position >= 0 ? gateway : servingGateways[(-position - 1) % servingGateways.length];
  }

  /** Returns {@code clients}, of which each calls another gateway while its own is no member. */
  List<Caller> redirectClients(List<? extends Caller> clients) {
    return IntStream.range(0, clients.size())
        .<Caller>mapToObj(
            gateway ->
                (request, context, timeoutNanos, handler) ->
                    clients
                        .get(findServingGateway(gateway))
                        .call(request, context, timeoutNanos, handler))
        .toList();
  }

  private void applyMembership(ChainMembership membership) {
    router = new KeyRouter(topology, membership);
    gateways = new RangeTable(membership.gateways().ranges());
    servingGateways =
        membership.gateways().ranges().listOwners().stream().mapToInt(index -> index).toArray();
    positions =
        IntStream.range(0, topology.countSlots(Tier.GATEWAY))
            .map(gateway -> Arrays.binarySearch(servingGateways, gateway))
            .toArray();
  }
}
