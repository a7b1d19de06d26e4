package dev.marisol.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.marisol.node.assembly.NodeAssembly;
import dev.marisol.node.assembly.RunningNode;
import dev.marisol.node.http.HttpServer;
import dev.marisol.node.http.RiderApi;
import dev.marisol.node.http.RiderHttp1Client;
import dev.marisol.node.http.RiderHttpClient;
import dev.marisol.node.http.ShadowTrains;
import dev.marisol.runtime.Connection;
import dev.marisol.runtime.ConnectionHandler;
import dev.marisol.runtime.Environment;
import dev.marisol.runtime.Transport;
import dev.marisol.runtime.fault.LinkConditions;
import dev.marisol.runtime.fault.NetworkFaults;
import dev.marisol.runtime.netty.NettyEventLoop;
import dev.marisol.runtime.netty.NettyTransport;
import dev.marisol.runtime.netty.PollSchedule;
import dev.marisol.runtime.rpc.Caller;
import dev.marisol.runtime.rpc.RpcClient;
import dev.marisol.runtime.rpc.RpcServer;
import dev.marisol.services.protocol.ProtocolCodec;
import dev.marisol.services.settings.ChainSettings;
import dev.marisol.services.settings.ControlSet;
import dev.marisol.services.settings.Tier;
import dev.marisol.services.settings.Topology;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;

/**
 * Loads, links and compiles a tier's request path before the node listens, so that its first real
 * requests do not stall. A temporary node serves synthetic requests over private loopback sockets,
 * with {@link SyntheticRemote} as all of its remote ends. No state carries over to the real node.
 */
final class SelfWarmUp {
  private static final Topology TOPOLOGY = new Topology(1, 2, 2, 1, 1);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** Long enough that the node takes its remote end for silent, and then for slow. */
  private static final LinkConditions SLOW_LINKS = LinkConditions.ofDelay(MILLISECONDS.toNanos(30));

  private static final long SHORT_CALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(40);

  private static final int BACKLOG_COUNT = 3000;
  private static final int HTTP1_BACKLOG_COUNT = 200;

  private final NettyEventLoop loop;
  private final NetworkFaults nodeFaults;
  private final ChainSettings settings;
  private final String token = UUID.randomUUID().toString();

  private SelfWarmUp(NettyEventLoop loop, ChainSettings settings) {
    this.loop = loop;
    this.settings = settings;
    nodeFaults = new NetworkFaults(loop);
  }

  /** Returns the number of synthetic requests that got a result. */
  static int run(ChainSettings settings, Tier tier, long maxTrafficNanos) {
    if (tier == Tier.STORE) {
      // A replica starts as a follower, and no request waits for it.
      return 0;
    }
    try (NettyEventLoop loop = NettyEventLoop.start("warm-up", PollSchedule.IMMEDIATE)) {
      return new SelfWarmUp(loop, replaceTopology(settings, settings.controls()))
          .runTraffic(tier, maxTrafficNanos, /* hasBacklog= */ false);
    }
  }

  /**
   * Runs the code that the chain's warm-up traffic does not reach: every control, a failing tier,
   * repeated stalls, delayed links, and the backlog after a stall. Its first use in an overload
   * would discard the compiled request path, and slow the node for a second; see journal/rescue.md.
   *
   * @return the number of synthetic requests that got a result
   */
  static int runOverload(ChainSettings settings, Tier tier, long maxTrafficNanos) {
    try (NettyEventLoop loop = NettyEventLoop.start("warm-up", PollSchedule.IMMEDIATE)) {
      return new SelfWarmUp(loop, replaceTopology(settings, ControlSet.ON))
          .runTraffic(tier, maxTrafficNanos, /* hasBacklog= */ true);
    }
  }

  private int runTraffic(Tier tier, long maxTrafficNanos, boolean hasBacklog) {
    SyntheticRemote remote = new SyntheticRemote(loop, settings);
    NettyTransport remoteTransport = createTransport(ANY_PORT, new NetworkFaults(loop));
    loop.runAndWait(
        () -> new RpcServer(loop, remote, remote::getBacklogNanos).listen(remoteTransport));
    NettyTransport transport = createTransport(remoteTransport.waitUntilListening(), nodeFaults);
    Environment environment = createEnvironment(transport);
    RunningNode node =
        loop.callAndWait(
            () -> NodeAssembly.startNode(settings, TOPOLOGY.getFirstIndex(tier), environment));
    Caller caller =
        tier == Tier.GATEWAY
            ? createRiderClient(node)
            : new RpcClient(
                createEnvironment(
                    createTransport(transport.waitUntilListening(), new NetworkFaults(loop))),
                0);
    int resultCount =
        loop.callAndWait(() -> remote.sendRequests(caller, tier, maxTrafficNanos)).join();
    if (!hasBacklog) {
      return resultCount;
    }
    loop.runAndWait(() -> node.setControls(shortenTimeouts()));
    loop.callAndWait(() -> remote.sendFailingRequests(caller, tier)).join();
    loop.runAndWait(() -> nodeFaults.setConditions(SLOW_LINKS));
    // Each request of an HTTP/1.1 backlog takes two file descriptors.
    int backlogCount = caller instanceof RiderHttp1Client ? HTTP1_BACKLOG_COUNT : BACKLOG_COUNT;
    return loop.callAndWait(() -> remote.sendBacklog(caller, tier, backlogCount)).join();
  }

  private Caller createRiderClient(RunningNode node) {
    ShadowTrains shadowTrains = ShadowTrains.deriveFrom(token);
    RiderApi api = new RiderApi(settings.inventory(), shadowTrains, node);
    InetSocketAddress address = new HttpServer(loop, nodeFaults, api).listen(ANY_PORT).join();
    return settings.hasHttp1Riders()
        ? new RiderHttp1Client(loop, address, settings.inventory(), shadowTrains, () -> true)
        : new RiderHttpClient(loop, address, settings.inventory(), shadowTrains);
  }

  private NettyTransport createTransport(SocketAddress remoteAddress, NetworkFaults faults) {
    var transportSettings =
        new NettyTransport.Settings(0, 1, ANY_PORT, remote -> remoteAddress, token);
    return new NettyTransport(loop, new ProtocolCodec(), faults, transportSettings);
  }

  /** Returns an environment in which every node index names the transport's one remote end. */
  private Environment createEnvironment(NettyTransport transport) {
    Transport singleRemote =
        new Transport() {
          @Override
          public void listen(Function<Connection, ConnectionHandler> acceptor) {
            transport.listen(acceptor);
          }

          @Override
          public void connect(
              int nodeIndex, Function<Connection, ConnectionHandler> onOpen, Runnable onFailure) {
            transport.connect(0, onOpen, onFailure);
          }
        };
    return new Environment(loop, singleRemote, new SplittableRandom(), null);
  }

  private static ChainSettings replaceTopology(ChainSettings settings, ControlSet controls) {
    return copySettings(
        settings,
        controls,
        settings.riderTimeoutNanos(),
        settings.gatewayCalls(),
        settings.bookingCalls());
  }

  /** Returns settings in which every timeout, retry and hedge happens within a warm-up. */
  private ChainSettings shortenTimeouts() {
    var calls =
        new ChainSettings.Calls(SHORT_CALL_TIMEOUT_NANOS, 3, settings.gatewayCalls().backoff());
    return copySettings(
        settings, settings.controls(), SyntheticRemote.SHORT_TIMEOUT_NANOS, calls, calls);
  }

  private static ChainSettings copySettings(
      ChainSettings settings,
      ControlSet controls,
      long riderTimeoutNanos,
      ChainSettings.Calls gatewayCalls,
      ChainSettings.Calls bookingCalls) {
    return new ChainSettings(
        settings.seed(),
        TOPOLOGY,
        settings.inventory(),
        riderTimeoutNanos,
        gatewayCalls,
        bookingCalls,
        settings.gatewayStage(),
        settings.bookingStage(),
        settings.cacheStage(),
        settings.storeStage(),
        settings.cache(),
        controls,
        settings.controlParameters(),
        settings.hasHttp1Riders());
  }
}
