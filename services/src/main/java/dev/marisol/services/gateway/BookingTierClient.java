package dev.marisol.services.gateway;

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
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.util.ArrayList;
import java.util.List;

/** A gateway's {@link LoadBalancer} over the booking nodes. */
final class BookingTierClient {
  private final EndpointFactory endpoints;
  private final List<BookingNode> nodes = new ArrayList<>();
  private final Client<Message, Message> balancer;

  BookingTierClient(ChainSettings settings, GatewayService.Controls controls) {
    Topology topology = settings.topology();
    endpoints = controls.calls().getEndpoints();
    EventLoop loop = endpoints.environment().loop();
    for (int index = 0; index < topology.bookingNodes(); index++) {
      nodes.add(new BookingNode(topology.getFirstIndex(Tier.BOOKING) + index));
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

  private final class BookingNode implements Client<Message, Message>, EndpointSelector.Candidate {
    private final Endpoint endpoint;

    BookingNode(int nodeIndex) {
      endpoint = endpoints.createEndpoint(nodeIndex, new Endpoint.Observer() {});
    }

    @Override
    public Health getHealth() {
      return endpoint.getHealth();
    }

    @Override
    public boolean isSilent() {
      return endpoint.isSilent();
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
    public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
      endpoint.sendCall(call, listener);
    }
  }
}
