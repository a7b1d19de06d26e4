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
import dev.marisol.services.call.BalancedTier;
import dev.marisol.services.call.ChainProtocol;
import dev.marisol.services.call.Endpoint;
import dev.marisol.services.call.EndpointFactory;
import dev.marisol.services.call.FailoverTimes;
import dev.marisol.services.membership.KeyRouter;
import dev.marisol.services.protocol.RiderRequest;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.Placement;
import dev.marisol.services.settings.Tier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A gateway's {@link LoadBalancer} over the booking nodes of its membership. It keeps connections
 * only to those of the gateway's own cells, and connects to another when a call first needs it.
 */
final class BookingTierClient implements BalancedTier {
  private final ChainSettings settings;
  private final int nodeIndex;
  private final EndpointFactory endpoints;
  private final EndpointSelector.Balancing balancing;

  /** The members, by their index within the tier. Some may get traffic only in the next version. */
  private final Map<Integer, BookingNode> nodes = new TreeMap<>();

  private KeyRouter router;
  private ServingNodes serving;

  /** The serving nodes of this gateway's cells. The others may never have been measured. */
  private List<BookingNode> cellNodes;

  BookingTierClient(ChainSettings settings, int nodeIndex, GatewayService.Controls controls) {
    this.settings = settings;
    this.nodeIndex = nodeIndex;
    endpoints = controls.calls().getEndpoints();
    balancing = controls.balancing();
    router = KeyRouter.createInitial(settings.topology());
    serving = new ServingNodes();
    cellNodes = listNodes(router::listCellNodes);
  }

  void start() {
    List<BookingNode> members = listNodes(router::listCellMembers);
    for (BookingNode node : nodes.values()) {
      if (members.contains(node)) {
        node.endpoint.keepAlive();
      } else {
        node.endpoint.stopKeepAlive();
      }
    }
  }

  /** Connects to new members, and disconnects from former ones once their calls have ended. */
  void setMembership(KeyRouter newRouter) {
    List<Integer> previousNodes = router.listServingNodes(Tier.BOOKING);
    router = newRouter;
    if (!router.listServingNodes(Tier.BOOKING).equals(previousNodes)) {
      serving = new ServingNodes();
    }
    Set<Integer> members = router.getMembership().bookingNodes().listMembers();
    for (int index : List.copyOf(nodes.keySet())) {
      if (!members.contains(index)) {
        Endpoint endpoint = requireNonNull(nodes.remove(index)).endpoint;
        endpoints.environment().loop().schedule(settings.riderTimeoutNanos(), endpoint::close);
      }
    }
    cellNodes = listNodes(router::listCellNodes);
    start();
  }

  @Override
  public Members getMembers() {
    return serving;
  }

  @Override
  public void sendCall(Call<Message> call, ReplyListener<Message> listener) {
    serving.balancer.sendCall(call, listener);
  }

  @Override
  public Health getHealth() {
    return serving.balancer.getHealth();
  }

  @Override
  public long getRoundTripNanos() {
    return findMinimum(BookingNode::getRoundTripNanos);
  }

  @Override
  public long getBacklogNanos() {
    return findMinimum(BookingNode::getBacklogNanos);
  }

  private long findMinimum(ToLongFunction<BookingNode> measure) {
    return cellNodes.stream()
        .filter(node -> node.getHealth() == Health.HEALTHY)
        .mapToLong(measure)
        .min()
        .orElse(0);
  }

  /** Returns the booking nodes that {@code indexesOfCell} gives for this gateway's cells. */
  private List<BookingNode> listNodes(BiFunction<Tier, Integer, Set<Integer>> indexesOfCell) {
    return router.listCells(nodeIndex).stream()
        .flatMap(cell -> indexesOfCell.apply(Tier.BOOKING, cell).stream())
        .distinct()
        .sorted()
        .map(this::getNode)
        .toList();
  }

  private BookingNode getNode(int tierIndex) {
    return nodes.computeIfAbsent(
        tierIndex, index -> new BookingNode(settings.topology().getNodeIndex(Tier.BOOKING, index)));
  }

  /** The balancer's indexes are those within the tier, so it has a gap for each drained node. */
  private final class ServingNodes implements Members {
    private final Replica[] replicas;
    private final LoadBalancer<Message, Message> balancer;

    ServingNodes() {
      EventLoop loop = endpoints.environment().loop();
      SortedSet<Integer> owners = router.getMembership().bookingNodes().ranges().listOwners();
      replicas = new Replica[owners.last() + 1];
      Arrays.setAll(
          replicas, index -> owners.contains(index) ? getNode(index) : AbsentNode.INSTANCE);
      EndpointSelector selector =
          new EndpointSelector(
              List.of(replicas),
              balancing,
              new FailoverTimes(settings.riderTimeoutNanos()).getBalancingScale(),
              loop,
              endpoints.environment().random());
      // Added nodes join the last cell, and so does a single node that remains of a later one.
      selector.setPartitions(
          IntStream.range(0, settings.topology().cells())
              .mapToObj(router.getCells()::getFirstBookingNode)
              .filter(index -> index == 0 || index < owners.last())
              .toList());
      selector.setCountsFailures(endpoints.failover() != null);
      balancer =
          new LoadBalancer<>(
              List.of(replicas), selector, new KeyAffinity(), ChainProtocol.INSTANCE, loop);
    }

    @Override
    public LoadBalancer<Message, Message> getBalancer() {
      return balancer;
    }

    @Override
    public Endpoint getEndpoint(int replicaIndex) {
      return ((BookingNode) replicas[replicaIndex]).endpoint;
    }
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
