package dev.marisol.services.gateway;

import static java.util.Objects.requireNonNull;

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
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A gateway's {@link LoadBalancer} over the booking nodes of its membership. */
final class BookingTierClient implements Client<Message, Message> {
  private final ChainSettings settings;
  private final EndpointFactory endpoints;
  private final EndpointSelector.Balancing balancing;

  /** The members, by their index within the tier. Some may get traffic only in the next version. */
  private final Map<Integer, BookingNode> nodes = new TreeMap<>();

  private KeyRouter router;
  private Client<Message, Message> balancer;

  BookingTierClient(ChainSettings settings, GatewayService.Controls controls) {
    this.settings = settings;
    endpoints = controls.calls().getEndpoints();
    balancing = controls.balancing();
    router = KeyRouter.createInitial(settings.topology());
    balancer = createBalancer();
  }

  void start() {
    nodes.values().forEach(node -> node.endpoint.keepAlive());
  }

  /** Connects to new members, and disconnects from former ones once their calls have ended. */
  void setMembership(KeyRouter newRouter) {
    List<Integer> previousNodes = router.listServingNodes(Tier.BOOKING);
    router = newRouter;
    if (!router.listServingNodes(Tier.BOOKING).equals(previousNodes)) {
      balancer = createBalancer();
    }
    Set<Integer> members = router.getMembership().bookingNodes().listMembers();
    for (int index : List.copyOf(nodes.keySet())) {
      if (!members.contains(index)) {
        Endpoint endpoint = requireNonNull(nodes.remove(index)).endpoint;
        endpoints.environment().loop().schedule(settings.riderTimeoutNanos(), endpoint::close);
      }
    }
    members.forEach(index -> getNode(index).endpoint.keepAlive());
  }

  @Override
  public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
    balancer.sendCall(call, listener);
  }

  @Override
  public Health getHealth() {
    return balancer.getHealth();
  }

  @Override
  public long getRoundTripNanos() {
    return balancer.getRoundTripNanos();
  }

  @Override
  public long getBacklogNanos() {
    return balancer.getBacklogNanos();
  }

  private BookingNode getNode(int tierIndex) {
    return nodes.computeIfAbsent(
        tierIndex, index -> new BookingNode(settings.topology().getNodeIndex(Tier.BOOKING, index)));
  }

  /** The balancer's indexes are those within the tier, so it has a gap for each drained node. */
  private Client<Message, Message> createBalancer() {
    EventLoop loop = endpoints.environment().loop();
    SortedSet<Integer> owners = router.getMembership().bookingNodes().ranges().listOwners();
    List<Replica> serving =
        IntStream.rangeClosed(0, owners.last())
            .<Replica>mapToObj(
                index -> owners.contains(index) ? getNode(index) : AbsentNode.INSTANCE)
            .toList();
    EndpointSelector selector =
        new EndpointSelector(
            serving,
            balancing,
            new FailoverTimes(settings.riderTimeoutNanos()).getBalancingScale(),
            loop,
            endpoints.environment().random());
    selector.setCountsFailures(endpoints.failover() != null);
    return new LoadBalancer<>(serving, selector, new KeyAffinity(), ChainProtocol.INSTANCE, loop);
  }

  private final class KeyAffinity implements LoadBalancer.Affinity<Message> {
    @Override
    public int getHomeIndex(Message request) {
      return router.getBookingNode(((RiderRequest) request).key());
    }

    @Override
    public int getSubstituteHash(Message request) {
      return Placement.getFallbackOffset(((RiderRequest) request).key(), Integer.MAX_VALUE);
    }
  }

  private interface Replica extends Client<Message, Message>, EndpointSelector.Candidate {
    @Override
    Health getHealth();

    @Override
    default long getRoundTripNanos() {
      return 0;
    }

    @Override
    default long getBacklogNanos() {
      return 0;
    }
  }

  private enum AbsentNode implements Replica {
    INSTANCE;

    @Override
    public Health getHealth() {
      return Health.DOWN;
    }

    @Override
    public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
      throw new IllegalStateException("the selector chose a node that is down");
    }
  }

  private final class BookingNode implements Replica {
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
