package dev.marisol.services.gateway;

import dev.marisol.controls.RequestContext;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.HoldingDestination;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Routes a request to a booking node: the balancer's choice if it is healthy and has no backlog,
 * else another node of the key's cell, else any healthy node. A request that its node would shed is
 * shed here, where that is cheapest.
 */
final class BookingTierClient extends HoldingDestination {
  /** A booking node sends a lookup, a query and a reply. */
  private static final int HOP_COUNT = 3;

  private record BookingNode(Endpoint peer, SendWindow window) {
    boolean isHealthy() {
      return peer.getHealth() == Endpoint.Health.HEALTHY;
    }

    boolean isUnloaded() {
      return isHealthy() && !peer.hasBacklog() && !window.isFull();
    }

    boolean hasHeadroom(RequestContext context) {
      return peer.hasHeadroom(context) && (!window.isFull() || context.priority().isCritical());
    }
  }

  private final Topology topology;
  private final Balancer balancer;
  private final Metrics metrics;
  private final BookingNode[] nodes;
  private final int cellSize;
  private int retryOffset;

  BookingTierClient(
      Topology topology, EventLoop loop, GatewayService.Controls controls, Metrics metrics) {
    super(loop);
    this.topology = topology;
    this.balancer = controls.balancer();
    this.metrics = metrics;
    this.nodes = new BookingNode[topology.bookingNodes()];
    this.cellSize = Math.min(Balancer.CELL_SIZE, nodes.length);
    Arrays.setAll(
        nodes,
        index -> {
          Endpoint peer =
              controls
                  .failover()
                  .createEndpoint(topology.getFirstIndex(Tier.BOOKING) + index, HOP_COUNT);
          return new BookingNode(peer, controls.sendWindow().apply(peer));
        });
  }

  void start() {
    for (BookingNode node : nodes) {
      node.peer().keepAlive();
    }
  }

  @Override
  public boolean isReachable() {
    for (BookingNode node : nodes) {
      if (node.peer().getHealth() != Endpoint.Health.DOWN) {
        return true;
      }
    }
    return false;
  }

  @Override
  protected boolean trySend(
      Message request, RequestContext context, long timeoutNanos, ReplyHandler handler) {
    BookingNode node = chooseNode(((RiderRequest) request).key(), context.isRetry());
    if (node == null) {
      return false;
    }
    if (node.hasHeadroom(context)) {
      node.peer().call(request, context, timeoutNanos, node.window().trackCall(handler));
    } else {
      metrics.increment(Metric.SHED);
      loop.execute(() -> handler.onReply(Refusal.SHED));
    }
    return true;
  }

  private @Nullable BookingNode chooseNode(int key, boolean isRetry) {
    int homeNode = Placement.getBookingNode(key, topology);
    int cellStart = Math.min(homeNode - homeNode % cellSize, nodes.length - cellSize);
    int firstNode = balancer.chooseNode(homeNode, cellStart, cellSize);
    if (!isRetry && nodes[firstNode].isUnloaded()) {
      return nodes[firstNode];
    }
    // A key keeps one substitute, so that its requests still meet; retries try each in turn.
    int otherCount = cellSize - 1;
    retryOffset = isRetry ? (retryOffset + 1) % cellSize : retryOffset;
    int offset = isRetry ? retryOffset : Placement.getFallbackOffset(key, otherCount);
    for (int step = 0; step < otherCount; step++) {
      BookingNode node =
          nodes[cellStart + (firstNode - cellStart + 1 + (offset + step) % otherCount) % cellSize];
      if (node.isUnloaded()) {
        return node;
      }
    }
    for (int step = 0; step < nodes.length; step++) {
      BookingNode node = nodes[(firstNode + step) % nodes.length];
      if (node.isHealthy()) {
        return node;
      }
    }
    return null;
  }
}
