package dev.marisol.services.gateway;

import dev.marisol.controls.Ab;
import dev.marisol.controls.RequestContext;
import dev.marisol.controls.admission.SendWindow;
import dev.marisol.controls.client.Call;
import dev.marisol.controls.client.Client;
import dev.marisol.controls.client.LoadBalancer;
import dev.marisol.controls.client.ReplyListener;
import dev.marisol.controls.routing.EndpointSelector;
import dev.marisol.controls.routing.Health;
import dev.marisol.runtime.EventLoop;
import dev.marisol.runtime.Message;
import dev.marisol.services.call.ChainProtocol;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.EndpointFactory;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.protocol.Refusal;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import dev.marisol.services.tier.Metric;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A gateway's {@link LoadBalancer} over the booking nodes. */
final class BookingTierClient {
  private final EndpointFactory endpoints;
  private final EventLoop loop;
  private final boolean hasRetries;
  private final List<BookingNode> nodes = new ArrayList<>();
  private final Client<Message, Message> balancer;

  BookingTierClient(ChainSettings settings, GatewayService.Controls controls) {
    Topology topology = settings.topology();
    endpoints = controls.calls().getEndpoints();
    loop = endpoints.environment().loop();
    hasRetries = controls.calls().hasRetries();
    for (int index = 0; index < topology.bookingNodes(); index++) {
      nodes.add(
          new BookingNode(topology.getFirstIndex(Tier.BOOKING) + index, controls.hasSendWindows()));
    }
    EndpointSelector selector =
        new EndpointSelector(
            nodes,
            controls.balancing(),
            new FailoverTimes(settings.riderTimeoutNanos()).getBalancingScale(),
            loop,
            endpoints.environment().random());
    selector.setCountsFailures(endpoints.failover() != null);
    balancer =
        new LoadBalancer<>(
            nodes, selector, new KeyAffinity(topology), ChainProtocol.INSTANCE, loop);
  }

  void start() {
    nodes.forEach(node -> node.endpoint.keepAlive());
  }

  Client<Message, Message> getBalancer() {
    return balancer;
  }

  private record KeyAffinity(Topology topology) implements LoadBalancer.Affinity<Message> {
    @Override
    public int getHomeIndex(Message request) {
      return Placement.getBookingNode(((RiderRequest) request).key(), topology);
    }

    @Override
    public int getSubstituteHash(Message request) {
      return Placement.getFallbackOffset(((RiderRequest) request).key(), Integer.MAX_VALUE);
    }
  }

  /** Sheds a call that its node would shed, since that is cheapest here. */
  private final class BookingNode
      implements Client<Message, Message>, EndpointSelector.Candidate, Endpoint.Observer {
    private final Endpoint endpoint;
    private final @Nullable SendWindow window;

    BookingNode(int nodeIndex, boolean hasWindow) {
      endpoint = endpoints.createEndpoint(nodeIndex, this);
      window =
          hasWindow && Ab.on("window") ? new SendWindow(loop, endpoint::getBacklogNanos) : null;
    }

    @Override
    public Health getHealth() {
      return endpoint.getHealth();
    }

    @Override
    public long getRoundTripNanos() {
      return endpoint.getRoundTripNanos();
    }

    @Override
    public long getBacklogNanos() {
      return endpoint.getBacklogNanos();
    }

    @Override
    public boolean hasHeadroom(RequestContext context) {
      long backlogNanos = getBacklogNanos();
      return (backlogNanos == 0
              || !Ab.on("headroom")
              || backlogNanos
                  <= endpoints.limit().getMaxWaitNanos(context.priority(), context.deadline()))
          && (window == null || !window.isFull() || context.priority().isCritical());
    }

    @Override
    public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
      SendWindow sendWindow = window;
      if (!hasHeadroom(call.context())) {
        endpoints.metrics().increment(Metric.SHED);
        loop.execute(() -> listener.onReply(Refusal.SHED));
      } else if (sendWindow == null) {
        endpoint.sendCall(call, listener);
      } else {
        long callNumber = sendWindow.recordCall();
        endpoint.sendCall(
            call,
            listener.interceptReply(
                reply -> {
                  sendWindow.recordReply(callNumber);
                  listener.onReply(reply);
                }));
      }
    }

    /**
     * Ends the calls to this node if it stays silent for a hedge delay while its siblings answer.
     * Those whose hedge was refused would otherwise wait out the hold time.
     */
    @Override
    public void onUnhealthy() {
      FailoverTimes failover = endpoints.failover();
      if (failover == null || !hasRetries || !Ab.on("limitSilence")) {
        return;
      }
      long delayNanos = failover.getMinHedgeDelay(Tier.BOOKING).toNanos();
      if (nodes.stream().anyMatch(node -> node.endpoint.isResponsive())) {
        loop.schedule(
            delayNanos,
            () -> {
              if (endpoint.getSilenceNanos() >= delayNanos
                  && balancer.getHealth() == Health.HEALTHY) {
                endpoint.abandonPendingCalls();
              }
            });
      }
    }
  }
}
