package dev.marisol.services.gateway;

import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.QueueDelayLimit;
import dev.marisol.controls.admission.SendWindow;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.FailureRates;
import dev.marisol.controls.routing.Health;
import dev.marisol.controls.routing.OutlierDetector;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.runtime.rpc.CallFailure;
import dev.marisol.runtime.rpc.ReplyHandler;
import dev.marisol.services.call.Call;
import dev.marisol.services.call.CallStacks;
import dev.marisol.services.call.Destination;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.EndpointFactory;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.call.ForwardingHandler;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import dev.marisol.services.tier.Metrics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends each attempt to the booking node that an {@link EndpointSelector} chooses. One that its
 * node would shed is shed here, where that is cheapest.
 */
final class BookingTierClient implements Destination {
  private static final long MAX_PROMPT_NANOS = QueueDelayLimit.DEFAULT.promptShedTime().toNanos();

  private record BookingNode(Endpoint endpoint, @Nullable SendWindow window)
      implements EndpointSelector.Candidate {
    @Override
    public Health getHealth() {
      return endpoint.getHealth();
    }

    @Override
    public boolean hasBacklog() {
      return endpoint.hasBacklog() || isWindowFull();
    }

    @Override
    public boolean hasHeadroom(RequestContext context) {
      return endpoint.hasHeadroom(context) && (!isWindowFull() || context.priority().isCritical());
    }

    private boolean isWindowFull() {
      return window != null && window.isFull();
    }
  }

  private final Topology topology;
  private final EventLoop loop;
  private final Metrics metrics;
  private final BookingNode[] nodes;
  private final EndpointSelector selector;

  private final FailureRates shedRates;
  private final CallStacks calls;

  BookingTierClient(Topology topology, GatewayService.Controls controls) {

    EndpointFactory endpoints = controls.calls().getEndpoints();
    this.topology = topology;
    this.loop = endpoints.environment().loop();
    this.metrics = endpoints.metrics();
    this.nodes = new BookingNode[topology.bookingNodes()];
    OutlierDetector outliers = endpoints.createOutlierDetector(nodes.length, Tier.BOOKING);
    for (int index = 0; index < nodes.length; index++) {
      int tierIndex = index;
      Endpoint endpoint =
          endpoints.createTierEndpoint(
              topology.getFirstIndex(Tier.BOOKING) + index,
              index,
              outliers,
              () -> limitSilence(tierIndex, endpoints.failover()));
      nodes[index] =
          new BookingNode(
              endpoint,
              controls.hasSendWindows() ? new SendWindow(loop, endpoint::getBacklogNanos) : null);
    }
    this.shedRates = new FailureRates(nodes.length, CallStacks.MIN_EXCESS_SHED_RATE);
    this.calls = controls.calls();
    this.selector = new EndpointSelector(List.of(nodes), controls.balancing(), outliers);
  }

  void start() {
    for (BookingNode node : nodes) {
      node.endpoint().keepAlive();
    }
  }

  @Override
  public Health getHealth() {
    Health health = Health.DOWN;
    for (BookingNode node : nodes) {
      if (node.endpoint().isResponsive()) {
        return Health.HEALTHY;
      }
      health = node.getHealth() == Health.DOWN ? health : Health.SUSPECT;
    }
    return health;
  }

  @Override
  public boolean isSlow() {
    return areAllLinksSlowerThan(FailoverTimes.SLOW_LINK_NANOS);
  }

  @Override
  public boolean hasOnlySlowLinks() {
    return areAllLinksSlowerThan(MAX_PROMPT_NANOS);
  }

  private boolean areAllLinksSlowerThan(long roundTripNanos) {
    for (BookingNode node : nodes) {
      if (node.getHealth() == Health.HEALTHY
          && node.endpoint().getRoundTripNanos() <= roundTripNanos) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void sendCall(Call call, ReplyHandler handler) {
    int key = ((RiderRequest) call.request()).key();
    int index =
        selector.selectEndpoint(
            Placement.getBookingNode(key, topology),
            Placement.getFallbackOffset(key, Integer.MAX_VALUE),
            call.context(),
            call.route());

    // A suspect node is chosen only if all are silent, which is then why a marked call is repeated.
    if (index == EndpointSelector.NO_ENDPOINT
        || (call.context().isRetry() && nodes[index].getHealth() == Health.SUSPECT)) {
      handler.failLater(loop, CallFailure.NOT_SENT);
    } else if (nodes[index].hasHeadroom(call.context())) {
      sendToNode(index, call, handler);
    } else {
      metrics.increment(Metric.SHED);
      calls.recordUnforwardedRequest(call.context());
      handler.replyLater(loop, Refusal.SHED);
    }
  }

  /**
   * Ends the calls to a node that stays silent for a hedge delay while its siblings answer. Those
   * whose hedge was refused would otherwise wait out the hold time.
   */
  private void limitSilence(int index, @Nullable FailoverTimes failover) {
    if (failover == null || !calls.hasRetries() || getHealth() != Health.HEALTHY) {
      return;
    }
    Endpoint endpoint = nodes[index].endpoint();
    long delayNanos = failover.getMinHedgeDelay(Tier.BOOKING).toNanos();
    loop.schedule(
        delayNanos,
        () -> {
          if (endpoint.getSilenceNanos() >= delayNanos && getHealth() == Health.HEALTHY) {
            endpoint.abandonPendingCalls();
          }
        });
  }

  /** Compares a node with the next one, as a sample of its siblings. */
  private boolean hasBacklogAlone(int index) {
    BookingNode sibling = nodes[(index + 1) % nodes.length];
    return nodes[index].hasBacklog()
        && sibling.getHealth() == Health.HEALTHY
        && !sibling.hasBacklog();
  }

  private void sendToNode(int index, Call call, ReplyHandler handler) {
    SendWindow window = nodes[index].window();
    long callNumber = window == null ? 0 : window.recordCall();
    nodes[index]
        .endpoint()
        .call(
            call.request(),
            call.context(),
            call.timeoutNanos(),
            new ForwardingHandler(handler) {
              @Override
              public void onReply(Message reply) {
                if (window != null) {
                  window.recordReply(callNumber);
                }
                if (!(reply instanceof Refusal)) {
                  selector.recordAnswer(index, call.route());
                  shedRates.recordSuccess(index);
                } else if (reply == Refusal.NOT_FORWARDED
                    && (!calls.hasRetries()
                        || call.context().deadline().getElapsedNanos() > MAX_PROMPT_NANOS)) {
                  // No retry may follow to show that a sibling does better.
                  selector.recordFailure(index);
                }
                boolean isOverloadedAlone =
                    reply == Refusal.SHED
                        && nodes[index].endpoint().getBacklogNanos() > 0
                        && (shedRates.recordFailure(index) || hasBacklogAlone(index));
                if (reply == Refusal.SHED) {
                  call.route().recordShed();
                }
                super.onReply(isOverloadedAlone ? Refusal.UNAVAILABLE : reply);
              }
            });
  }
}
